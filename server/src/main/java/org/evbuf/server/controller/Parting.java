package org.evbuf.server.controller;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.server.controller.Assignment.Load;

/**
 * Parts {@link Partners} that repairs have left with a majority in common. Two groups exchange a
 * member each, so every node keeps its count. On few nodes most exchanges bring other partners
 * together, so it looks for short chains of them, at random.
 */
final class Parting {
  private static final int MAX_MOVES = 16;
  private static final int MAX_EXCHANGES = 4;
  private static final int TRIES_PER_CHAIN = 500;

  /** A search that finds nothing takes about a tenth of a second. */
  private static final int CHAINS = 20;

  private final Assignment assignment;
  private final List<Assignment.Tier> tiers;
  private final Partners partners;
  private final SplittableRandom random;
  private final BitSet movable = new BitSet();

  /** The chain that is being tried: each changed group's target. */
  private final Map<Integer, List<Long>> trial = new TreeMap<>();

  Parting(ClusterMap map, Assignment assignment) {
    this.assignment = assignment;
    tiers = assignment.tiers();
    partners = new Partners(map);
    random = new SplittableRandom(map.version());
  }

  /** Makes the chains of moves that it finds, each of which leaves fewer partners too close. */
  void plan() {
    List<Integer> close = new ArrayList<>();
    for (int id = 1; id < assignment.groupCount(); id++) {
      movable.set(id, hasRoomToMove(id));
      if (tooClose(id) > 0 && movable.get(id)) {
        close.add(id);
      }
    }
    for (int chain = 0;
        chain < CHAINS && !close.isEmpty() && assignment.changed().size() < MAX_MOVES;
        chain++) {
      if (findChain(anyOf(close))) {
        trial.forEach((id, target) -> assignment.retarget(assignment.group(id), target));
        trial.keySet().forEach(movable::clear);
        close.removeIf(id -> !movable.get(id) || tooClose(id) == 0);
      }
      trial.clear();
    }
  }

  private boolean findChain(int first) {
    int id = first;
    int exchanges = 0;
    for (int tries = 0; tries < TRIES_PER_CHAIN && exchanges < MAX_EXCHANGES; tries++) {
      Load taker = anyOf(assignment.usable);
      int other = taker.groups.isEmpty() ? id : anyOf(taker.groups);
      long leaver = anyOf(targetOf(id));
      if (!shareATier(id, other)
          || !fits(id, leaver, taker.node.id())
          || !fits(other, taker.node.id(), leaver)) {
        continue;
      }
      int before = tooClose(id, other);
      List<Long> own = targetOf(id);
      List<Long> others = targetOf(other);
      trial.put(id, Assignment.afterMove(own, leaver, taker.node.id()));
      trial.put(other, Assignment.afterMove(others, taker.node.id(), leaver));
      int after = tooClose(id, other);
      if (after < before) {
        return true;
      } else if (after > before) {
        trial.remove(id);
        trial.remove(other);
      } else {
        // The trouble may have passed to a partner that is easier to move.
        int moved = tooClose(id) > 0 ? id : other;
        id = anyOf(partners.of(moved).stream().filter(each -> areClose(moved, each)).toList());
        exchanges++;
      }
    }
    return false;
  }

  /** Each tier is balanced by itself, so the balancer would undo any other exchange. */
  private boolean shareATier(int one, int other) {
    return tiers.stream()
        .anyMatch(tier -> tier.has(assignment.group(one)) && tier.has(assignment.group(other)));
  }

  /** A group moves once in a chain, so that it changes only one member. */
  private boolean fits(int id, long leaver, long taker) {
    Group group = assignment.group(id);
    return !trial.containsKey(id)
        && !group.target().contains(taker)
        && movable.get(id)
        && assignment.fits(group, leaver, assignment.loadOf(taker))
        && !assignment.loadOf(leaver).keepsDamaged(group);
  }

  /** A move needs room for a time, which a nearly full buffer has better uses for. */
  private boolean hasRoomToMove(int id) {
    return assignment.group(id).target().stream()
        .map(assignment::loadOf)
        .allMatch(load -> load.usable && !load.needsRelief && load.room.ample());
  }

  /** The pairs of partners that are too close, and have either group in them. */
  private int tooClose(int one, int other) {
    long between = partners.of(one).stream().filter(each -> each == other).count();
    return tooClose(one) + tooClose(other) - (areClose(one, other) ? (int) between : 0);
  }

  private int tooClose(int id) {
    int close = 0;
    for (int partner : partners.of(id)) {
      close += areClose(id, partner) ? 1 : 0;
    }
    return close;
  }

  private boolean areClose(int one, int other) {
    return JudgeChoice.beyondMinority(targetOf(one), targetOf(other)) > 0;
  }

  private List<Long> targetOf(int id) {
    return trial.getOrDefault(id, assignment.group(id).target());
  }

  private <T> T anyOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
