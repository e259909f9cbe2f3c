package org.evbuf.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the nodes for which groups stand still after a restart. */
public final class AwaitedNodes {
  private AwaitedNodes() {}

  /** Those that a replica awaits in a group that none of these nodes owns, in the map's order. */
  public static List<ClusterMap.Node> of(ClusterMap map, Collection<NodeReport> up) {
    Set<Integer> owned =
        up.stream()
            .flatMap(report -> report.replicas().stream())
            .filter(NodeReport.Replica::owner)
            .map(NodeReport.Replica::group)
            .collect(Collectors.toSet());
    return by(
        map,
        up.stream()
            .flatMap(report -> report.replicas().stream())
            .filter(replica -> !owned.contains(replica.group()))
            .toList());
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
