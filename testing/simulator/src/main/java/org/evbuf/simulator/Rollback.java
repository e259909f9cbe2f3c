package org.evbuf.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.SimDisk;
import org.evbuf.simulator.world.Timeline;

/**
 * Gives one node an older copy of its disk, while other faults go on. At its worst, some nodes have
 * missed what the copy lacks, and those that know better lose power with it and return late.
 */
final class Rollback {
  /** With the fastest clock, and time to compare, this is just within a replica's wait. */
  private static final int LATEST_WITNESS_MS = 52_000;

  private static final int CHECK_MS = 500;
  private static final int CLEAN_CHECKS = 3;

  private final Simulation simulation;
  private final Timeline timeline;
  private final Cluster cluster;
  private final SeededRandom random;
  private final SimNode node;
  private final BooleanSupplier calledOff;
  private final List<SimNode> behind = new ArrayList<>();

  /** The nodes that this fault has yet to start. */
  private final List<SimNode> down = new ArrayList<>();

  private boolean over;

  /** Starts at once. The disk is left alone if {@code calledOff} holds by the time it is due. */
  Rollback(Simulation simulation, SeededRandom random, SimNode node, BooleanSupplier calledOff) {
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
    timeline.afterMs(
        random.between(0, 1_000),
        () -> {
          SimDisk.Backup backup = node.disk().backUp();
          timeline.afterMs(random.spread(20, 4_000), () -> restore(backup));
        });
  }

  /** Whether the cluster has made good what the disk lost. */
  boolean over() {
    return over;
  }

  /** Starts every node that is still late. */
  void hurry() {
    List.copyOf(down).forEach(this::start);
  }

  private void restore(SimDisk.Backup backup) {
    if (calledOff.getAsBoolean()) {
      hurry();
      return;
    }
    stop(node);
    simulation.rollBack(node, backup);
    timeline.trace("%s has an older disk", node);
    if (!behind.isEmpty()) {
      cluster.upNodes().forEach(this::stop);
    }
    int lateMs =
        random.chance(0.5) ? random.spread(1, LATEST_WITNESS_MS) : random.between(1, 6_000);
    for (SimNode each : List.copyOf(down)) {
      boolean witness = each != node && !behind.contains(each);
      timeline.afterMs(witness ? lateMs : random.spread(1, 500), () -> start(each));
    }
    endAfter(CLEAN_CHECKS);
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
      boolean clean = down.isEmpty() && cluster.degradedGroups().isEmpty();
      timeline.afterMs(CHECK_MS, () -> endAfter(clean ? cleanChecks - 1 : CLEAN_CHECKS));
    }
  }
}
