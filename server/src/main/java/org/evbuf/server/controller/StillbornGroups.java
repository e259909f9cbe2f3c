package org.evbuf.server.controller;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.GroupLogs;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.raft.Generation;

/**
 * Finds the groups that have lost their majority for good before any run used them, as when they
 * were laid out on disks that had just been emptied. They hold nothing, so they need no operator.
 */
final class StillbornGroups {
  private final ClusterMap map;
  private final NodeLiveness liveness;

  StillbornGroups(ClusterMap map, NodeLiveness liveness) {
    this.map = map;
    this.liveness = liveness;
  }

  /**
   * A map that may have lost edits may lack a run too. And a group of one can't be founded anew,
   * since its node couldn't tell that from a salvage that it has forgotten.
   */
  boolean has(Group group) {
    return map.shape().replicas() > 1
        && !group.members().isQuorum(voter -> !gone(voter))
        && !group.dropped().contains(Group.ANY_NODE)
        && !map.groupListTable().anyHas(group.id())
        && replicasOf(group).stream().noneMatch(each -> each.owner() || each.heldEvents() > 0);
  }

  /** Whether that identity won't return. */
  boolean gone(long node) {
    return map.node(node).map(known -> known.lost() || liveness.replaced(known)).orElse(true);
  }

  long generationFor(Group group) {
    return Generation.ofRefounding(
        replicasOf(group).stream()
            .mapToLong(replica -> Generation.ofTerm(replica.term()))
            .reduce(Generation.ofIndex(group.members().index()), Math::max));
  }

  private List<NodeReport.Replica> replicasOf(Group group) {
    return new GroupLogs(liveness.freshReports())
        .of(group.id()).stream().map(GroupLogs.Log::replica).toList();
  }
}
