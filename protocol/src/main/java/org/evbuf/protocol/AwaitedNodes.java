package org.evbuf.protocol;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the nodes for which groups stand still after a restart. */
public final class AwaitedNodes {
  private AwaitedNodes() {}

  /** Those that a replica awaits in a group that these nodes can't serve, in the map's order. */
  public static List<ClusterMap.Node> of(ClusterMap map, Collection<NodeReport> up) {
    Map<Long, Set<Integer>> following = new HashMap<>();
    up.forEach(report -> following.put(report.id(), groupsWithoutWait(report)));
    Set<Integer> owned =
        up.stream()
            .flatMap(report -> report.replicas().stream())
            .filter(NodeReport.Replica::owner)
            .filter(owner -> hasMajority(owner, following))
            .map(NodeReport.Replica::group)
            .collect(Collectors.toSet());
    return by(
        map,
        up.stream()
            .flatMap(report -> report.replicas().stream())
            .filter(replica -> !owned.contains(replica.group()))
            .toList());
  }

  /** A voter that waits takes no entry, so an owner may be in office and commit nothing. */
  private static boolean hasMajority(NodeReport.Replica owner, Map<Long, Set<Integer>> following) {
    return owner
        .members()
        .isQuorum(voter -> following.getOrDefault(voter, Set.of()).contains(owner.group()));
  }

  private static Set<Integer> groupsWithoutWait(NodeReport report) {
    return report.replicas().stream()
        .filter(replica -> replica.awaited().isEmpty())
        .map(NodeReport.Replica::group)
        .collect(Collectors.toSet());
  }

  /** Those that these replicas await. */
  public static List<ClusterMap.Node> by(ClusterMap map, List<NodeReport.Replica> replicas) {
    Set<Long> ids =
        replicas.stream()
            .flatMap(replica -> replica.awaited().stream())
            .collect(Collectors.toSet());
    return map.nodes().stream().filter(node -> ids.contains(node.id()) && !node.lost()).toList();
  }
}
