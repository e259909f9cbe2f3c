package org.evbuf.server.controller;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.RunSettings;

/**
 * Chooses a run's {@link Judges}, so that the nodes whose loss stops one of a slot's three groups
 * stop neither of the others. It mends a shuffle by swaps. The same groups always get the same
 * judges, so runs share their record.
 */
final class JudgeChoice {
  /** With fewer, a slot's groups overlap too much to help each other. */
  private static final int LEAST_NODES = 7;

  private static final int MOST_PASSES = 400;

  /** Bounds the controller's turn where the zones leave flaws that no swap can mend. */
  private static final int MOST_TRIES = 20_000;

  /** Swaps that gain nothing lead out of dead ends, but each lengthens the record. */
  private static final int PASSES_THAT_MUST_GAIN = 100;

  private static final int SAME_GROUP = 1000;
  private static final int STOP_TOGETHER = 4;

  /** By slot. */
  private final List<List<Long>> members;

  private final Judges.Table table;
  private final Random random = new Random(0);

  private JudgeChoice(ClusterMap map, int[] groups) {
    members = Arrays.stream(groups).mapToObj(group -> map.groups().get(group).target()).toList();
    table = Judges.shuffled(groups.length);
    for (int group : groups) {
      long generation = map.groups().get(group).members().generation();
      if (generation != 0) {
        table.generations().put(group, generation);
      }
    }
  }

  static boolean areWanted(RunSettings.StandIns wish, ClusterMap map, int[] groups) {
    long nodes =
        Arrays.stream(groups)
            .boxed()
            .flatMap(group -> map.groups().get(group).target().stream())
            .distinct()
            .count();
    return wish != RunSettings.StandIns.NEVER
        && map.shape().replicas() > 1
        && (wish == RunSettings.StandIns.ALWAYS || nodes >= LEAST_NODES);
  }

  static Judges choose(ClusterMap map, int[] groups) {
    JudgeChoice choice = new JudgeChoice(map, groups);
    return Arrays.stream(choice.mend()).anyMatch(slot -> choice.flawOf(slot) >= SAME_GROUP)
        ? Judges.NONE
        : choice.table.pack();
  }

  /** 0 if no two of a slot's groups share a majority, and home and stand-in share no node. */
  private static int flawOf(List<Long> home, List<Long> standIn, List<Long> referee) {
    return shared(home, standIn)
        + STOP_TOGETHER
            * (beyondMinority(home, standIn)
                + beyondMinority(home, referee)
                + beyondMinority(standIn, referee));
  }

  private int flawOf(int slot) {
    int standIn = table.standIns()[slot];
    int referee = table.referees()[slot];
    return slot == standIn || slot == referee || standIn == referee
        ? SAME_GROUP
        : flawOf(members.get(slot), members.get(standIn), members.get(referee));
  }

  static int beyondMinority(List<Long> one, List<Long> other) {
    return Math.max(0, shared(one, other) - one.size() / 2);
  }

  private static int shared(List<Long> one, List<Long> other) {
    int nodes = 0;
    for (Long node : one) {
      nodes += other.contains(node) ? 1 : 0;
    }
    return nodes;
  }

  /** Returns the slots that are left with a flaw. */
  private int[] mend() {
    BitSet flawed = new BitSet();
    flawed.set(0, members.size());
    for (int pass = 0, tries = 0; pass < MOST_PASSES && tries < MOST_TRIES; pass++) {
      tries += flawed.cardinality();
      for (int slot : flawed.stream().toArray()) {
        if (flawOf(slot) == 0) {
          flawed.clear(slot);
        } else {
          int other = random.nextInt(members.size());
          if (trySwap(slot, other, pass < PASSES_THAT_MUST_GAIN ? 1 : 0)) {
            flawed.set(other);
          }
        }
      }
    }
    return flawed.stream().toArray();
  }

  private boolean trySwap(int slot, int other, int leastGain) {
    int[] judges = random.nextBoolean() ? table.standIns() : table.referees();
    int before = flawOf(slot) + flawOf(other);
    IntArrays.swap(judges, slot, other);
    boolean stays = before - flawOf(slot) - flawOf(other) >= leastGain;
    if (!stays) {
      IntArrays.swap(judges, slot, other);
    }
    return stays;
  }
}
