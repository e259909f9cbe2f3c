package org.evbuf.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.SimDisk;
import org.evbuf.simulator.world.Timeline;

/**
 * Gives one node an older copy of its disk, while other faults go on. At its worst, some nodes have
 * missed what the copy lacks, and those that know better lose power with it and return late, or
 * can't be reached for over a minute.
 */
final class Rollback {
  private static final int LATEST_WITNESS_MS = 52_000;

  private static final int CHECK_MS = 500;
  private static final int CLEAN_CHECKS = 3;

  /** How those that know better are kept from the node. None of these excuses a loss. */
  private enum Witnesses {
    RETURN_WITHIN_A_MINUTE,
    RETURN_LATER,
    /** All nodes start, and the network comes up over a minute later. */
    ARE_WITHOUT_NETWORK,
    /** Only the nodes that are behind hear them, for over a minute. */
    ARE_CUT_OFF_FROM_IT,
    /** Of five replicas, one returns over a minute late. */
    LACK_ONE
  }

  private final Simulation simulation;
  private final Timeline timeline;
  private final Cluster cluster;
  private final SeededRandom random;
  private final SimNode node;
  private final BooleanSupplier calledOff;
  private final List<SimNode> behind = new ArrayList<>();

  /** The nodes that this fault has yet to start. */
  private final List<SimNode> down = new ArrayList<>();

  private final Witnesses witnesses;
  private Runnable healNetwork = () -> {};
  private boolean cut;
  private boolean over;

  /**
   * Starts at once. The disk is left alone if {@code calledOff} holds by the time it is due.
   *
   * @param alone no other disk is harmed, so the witnesses may be kept away for longer
   */
  Rollback(
      Simulation simulation,
      SeededRandom random,
      SimNode node,
      boolean alone,
      BooleanSupplier calledOff) {
    this.simulation = simulation;
    timeline = simulation.timeline();
    cluster = simulation.cluster();
    this.random = random;
    this.node = node;
    this.calledOff = calledOff;
    int mostBehind = random.chance(0.7) ? cluster.layout().shape().replicas() / 2 : 0;
    for (int i = 0; i < mostBehind; i++) {
      SimNode other = random.pick(cluster.nodes());
      if (other != node) {
        behind.add(other);
        stop(other);
      }
    }
    witnesses =
        alone && !behind.isEmpty() && random.chance(0.5)
            ? drawLateWitnesses()
            : Witnesses.RETURN_WITHIN_A_MINUTE;
    timeline.afterMs(
        random.between(0, 1_000),
        () -> {
          SimDisk.Backup backup = node.disk().backUp();
          timeline.afterMs(random.spread(10, 4_000), () -> restore(backup));
        });
  }

  private Witnesses drawLateWitnesses() {
    if (cluster.layout().shape().replicas() == 5 && random.chance(0.6)) {
      return Witnesses.LACK_ONE;
    }
    if (random.chance(0.25)) {
      return Witnesses.RETURN_LATER;
    }
    return random.chance(0.4) ? Witnesses.ARE_WITHOUT_NETWORK : Witnesses.ARE_CUT_OFF_FROM_IT;
  }

  SimNode node() {
    return node;
  }

  boolean outlastsTheWait() {
    return witnesses != Witnesses.RETURN_WITHIN_A_MINUTE;
  }

  boolean holdsNodesBack() {
    return !down.isEmpty() || cut;
  }

  /** Whether the cluster has made good what the disk lost. */
  boolean over() {
    return over;
  }

  /** Starts every node that is still late, and mends the network. */
  void hurry() {
    heal();
    List.copyOf(down).forEach(this::start);
  }

  private void restore(SimDisk.Backup backup) {
    if (calledOff.getAsBoolean()) {
      hurry();
      return;
    }
    if (random.chance(0.3)) {
      // The folder is put back without a reboot, so the marker stays.
      node.kill();
      down.add(node);
    } else {
      stop(node);
    }
    simulation.rollBack(node, backup);
    timeline.trace("%s has an older disk, and its witnesses %s", node, witnesses);
    if (!behind.isEmpty()) {
      cluster.upNodes().forEach(this::stop);
    }
    int overAMinuteMs =
        random.chance(0.8) ? random.between(61_000, 70_000) : random.between(70_000, 130_000);
    int lateMs =
        !outlastsTheWait() && random.chance(0.5)
            ? random.spread(1, LATEST_WITNESS_MS)
            : random.between(1, 6_000);
    List<SimNode> knowing =
        down.stream().filter(each -> each != node && !behind.contains(each)).toList();
    for (SimNode each : List.copyOf(down)) {
      int delayMs = knowing.contains(each) ? lateMs : random.spread(1, 500);
      boolean last =
          (witnesses == Witnesses.LACK_ONE && knowing.indexOf(each) == 0)
              || (witnesses == Witnesses.RETURN_LATER && knowing.contains(each));
      timeline.afterMs(last ? overAMinuteMs : delayMs, () -> start(each));
    }
    List<Host> theirs = knowing.stream().map(SimNode::host).toList();
    if (witnesses == Witnesses.ARE_WITHOUT_NETWORK) {
      cutFor(overAMinuteMs, (from, to) -> true);
    } else if (witnesses == Witnesses.ARE_CUT_OFF_FROM_IT) {
      cutFor(
          overAMinuteMs,
          (from, to) ->
              (from == node.host() && theirs.contains(to))
                  || (to == node.host() && theirs.contains(from)));
    }
    endAfter(CLEAN_CHECKS);
  }

  private void cutFor(int durationMs, BiPredicate<Host, Host> pairs) {
    cut = true;
    healNetwork = simulation.network().cut(pairs);
    timeline.afterMs(durationMs, this::heal);
  }

  private void heal() {
    if (cut) {
      cut = false;
      healNetwork.run();
    }
  }

  private void stop(SimNode victim) {
    victim.cutPower();
    down.add(victim);
  }

  private void start(SimNode victim) {
    if (down.remove(victim)) {
      victim.start();
    }
  }

  private void endAfter(int cleanChecks) {
    over = cleanChecks == 0;
    if (!over && !calledOff.getAsBoolean()) {
      boolean clean = !holdsNodesBack() && cluster.degradedGroups().isEmpty();
      timeline.afterMs(CHECK_MS, () -> endAfter(clean ? cleanChecks - 1 : CLEAN_CHECKS));
    }
  }
}
