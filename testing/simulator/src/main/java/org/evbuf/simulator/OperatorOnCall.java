package org.evbuf.simulator;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.evbuf.protocol.AwaitedNodes;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Role;
import org.evbuf.server.controller.GroupLosses;
import org.evbuf.server.inspect.StoredGroups;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.store.UnusableDiskException;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;

/**
 * The repairs that take a person. A node that was rebooted, or whose disk was harmed, waits for one
 * that is gone for good. Once the status has named the same nodes for a while, this declares them
 * lost, as the status says, and first stops any that is half dead. It helps no node whose process
 * merely restarted. It also empties a disk that is kept because it can't tell what it has of a
 * group that has given a witness up.
 */
final class OperatorOnCall {
  private static final int LOOK_MS = 10_000;

  private final Simulation simulation;
  private final Cluster cluster;
  private final Set<Long> declared = new HashSet<>();
  private List<Long> named = List.of();
  private List<SimNode> unreadable = List.of();

  /** Call once the faults have ended, so that whatever is down stays so. */
  OperatorOnCall(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.cluster();
    look();
  }

  /** A node that was declared lost can come back only on an empty folder. */
  void startAll() {
    for (SimNode node : cluster.nodes()) {
      node.heal();
      node.start();
      // Only now is its identity known: a power cut may have undone its change to a new one.
      if (declared.contains(node.report().id())) {
        startEmpty(node);
      }
    }
  }

  private static void startEmpty(SimNode node) {
    node.kill();
    node.disk().wipe();
    node.start();
  }

  private void emptyUnreadableDisks() {
    Set<Integer> gaveUp =
        cluster.upNodes().stream()
            .flatMap(node -> node.replicas().stream())
            .filter(replica -> replica.log().history().lastSkip(replica.term()).isPresent())
            .map(replica -> replica.group)
            .collect(Collectors.toSet());
    List<SimNode> before = unreadable;
    unreadable = cluster.upNodes().stream().filter(node -> isUnreadable(node, gaveUp)).toList();
    for (SimNode node : unreadable) {
      if (before.contains(node)) {
        simulation.timeline().trace("the operator empties %s", node);
        startEmpty(node);
      }
    }
  }

  /** An untrusted node has no usable room. */
  private boolean isUnreadable(SimNode node, Set<Integer> gaveUp) {
    return !gaveUp.isEmpty()
        && node.report().gauges().usableBytes() == 0
        && hidesAnyOf(gaveUp, node.disk(), cluster.layout().sizes());
  }

  /** Whether the disk can't tell what it has of one of these groups. */
  static boolean hidesAnyOf(Set<Integer> groups, Disk disk, StoreSizes sizes) {
    StoredGroups stored;
    try {
      stored = new StoredGroups(disk, sizes);
    } catch (UnusableDiskException noSuperblock) {
      return true;
    }
    // Only a replica that can't be read may make up for no loss at all.
    return !stored.isListed()
        || stored.groups().stream()
            .filter(groups::contains)
            .anyMatch(group -> stored.makesUpFor(new GroupLosses(group, List.of(), List.of())));
  }

  private void look() {
    emptyUnreadableDisks();
    List<Long> gone = awaitedAndGone();
    if (!gone.isEmpty() && gone.equals(named)) {
      simulation.timeline().trace("the operator declares %s lost", gone);
      declared.addAll(gone);
      cluster.nodes().stream()
          .filter(node -> node.up() && gone.contains(node.report().id()))
          .forEach(SimNode::cutPower);
      simulation.newClient(Role.OPERATOR).admin("lost", admin -> admin.declareLost(gone));
    }
    named = gone;
    simulation.timeline().afterMs(LOOK_MS, this::look);
  }

  private List<Long> awaitedAndGone() {
    List<NodeReport> reports = cluster.reports();
    List<NodeReport.Replica> withCause =
        cluster.upNodes().stream()
            .filter(SimNode::hasCauseToWait)
            .flatMap(node -> node.report().replicas().stream())
            .toList();
    return AwaitedNodes.of(cluster.map(), reports).stream()
        .filter(AwaitedNodes.by(cluster.map(), withCause)::contains)
        .map(ClusterMap.Node::id)
        .filter(id -> reports.stream().noneMatch(report -> report.id() == id))
        .toList();
  }
}
