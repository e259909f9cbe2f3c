package org.evbuf.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.SeededRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the disks that have lost synced bytes, and have not been made good since, to a minority of
 * every group. With one replica there is no such minority, and one disk may be harmed for good.
 */
final class DiskHarm {
  private final Simulation simulation;
  private final Cluster cluster;
  private final int replicas;
  private final List<SimNode> harmed = new ArrayList<>();
  private final List<Rollback> rollbacks = new ArrayList<>();

  /** A cluster that is still forming has groups with a single copy. */
  private boolean formed;

  private @Nullable Runnable endExcuse;

  DiskHarm(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.cluster();
    replicas = cluster.layout().shape().replicas();
    forgetIfRepaired();
  }

  boolean formed() {
    return formed;
  }

  List<SimNode> harmed() {
    return List.copyOf(harmed);
  }

  /** Whether what the promises allow has been lost: the only copy of something. */
  boolean lostTheOnlyCopy() {
    return replicas == 1 && !harmed.isEmpty();
  }

  void forgetIfRepaired() {
    rollbacks.removeIf(Rollback::over);
    if (rollbacks.isEmpty()
        && !lostTheOnlyCopy()
        && harmed.stream().allMatch(node -> node.up() && !node.disk().rotten() && knownAsItIs(node))
        && cluster.degradedGroups().isEmpty()) {
      formed = true;
      harmed.clear();
      onFaultsOver();
    }
  }

  /** Until then, a new group may yet be laid out on an identity that the node has lost. */
  private boolean knownAsItIs(SimNode node) {
    return cluster.map().nodes().stream()
        .filter(known -> known.address().equals(node.host().address()))
        .map(ClusterMap.Node::id)
        .toList()
        .equals(List.of(node.report().id()));
  }

  /** Every intact copy is in reach again. */
  void onFaultsOver() {
    if (endExcuse != null && !lostTheOnlyCopy()) {
      endExcuse.run();
      endExcuse = null;
    }
  }

  /** The node, if one more may be harmed, or else one that is harmed already. */
  SimNode victimFor(SimNode node, SeededRandom random) {
    return harmed.contains(node) || mayHarmAnother() ? node : random.pick(harmed);
  }

  /** Counts the node as harmed, unless that is too many or a rollback has it in hand. */
  boolean admit(SimNode node) {
    if (harmed.contains(node)) {
      return rollbacks.stream().noneMatch(rollback -> rollback.node() == node);
    }
    if (!mayHarmAnother()) {
      return false;
    }
    if (endExcuse == null) {
      endExcuse = simulation.checker().refusals().copiesOutOfReach.lastsUntil(() -> {});
    }
    return harmed.add(node);
  }

  private boolean mayHarmAnother() {
    return harmed.size() < Math.max(1, replicas / 2)
        && rollbacks.stream().noneMatch(Rollback::outlastsTheWait);
  }

  /** Nobody could tell that the only replica has been rolled back, so that one never is. */
  void rollBack(SimNode node, SeededRandom random, BooleanSupplier calledOff) {
    if (replicas > 1 && !harmed.contains(node) && admit(node)) {
      rollbacks.add(new Rollback(simulation, random, node, harmed.size() == 1, calledOff));
    }
  }

  /** Whether a rollback still keeps nodes down or apart. */
  boolean holdsNodesBack() {
    return rollbacks.stream().anyMatch(Rollback::holdsNodesBack);
  }

  void hurry() {
    rollbacks.forEach(Rollback::hurry);
  }
}
