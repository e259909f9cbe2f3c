package org.evbuf.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.evbuf.protocol.ClusterMap;

/** Chooses the zones that an upgrade restarts together. */
final class UpgradeSteps {
  private UpgradeSteps() {}

  /**
   * Zones that are out come first, as an earlier run may have left them so. Others join while they
   * share no group, and the rest keep nine tenths of the nodes.
   */
  static List<String> next(ClusterMap map, Collection<String> due) {
    List<ClusterMap.Node> nodes = map.nodes().stream().filter(node -> !node.retired()).toList();
    List<String> out =
        nodes.stream()
            .filter(node -> node.out() && due.contains(node.zone()))
            .map(ClusterMap.Node::zone)
            .distinct()
            .toList();
    if (!out.isEmpty()) {
      return out;
    }
    Map<String, List<ClusterMap.Node>> byZone =
        nodes.stream()
            .filter(node -> due.contains(node.zone()))
            .collect(groupingBy(ClusterMap.Node::zone, TreeMap::new, toList()));
    List<String> step = new ArrayList<>();
    Set<Integer> touched = new HashSet<>();
    int left = nodes.size() / 10;
    for (Map.Entry<String, List<ClusterMap.Node>> zone : byZone.entrySet()) {
      Set<Integer> groups = groupsOf(map, zone.getValue());
      if (step.isEmpty()
          || (zone.getValue().size() <= left && Collections.disjoint(groups, touched))) {
        step.add(zone.getKey());
        touched.addAll(groups);
        left -= zone.getValue().size();
      }
    }
    return step;
  }

  private static Set<Integer> groupsOf(ClusterMap map, List<ClusterMap.Node> nodes) {
    Set<Long> ids = nodes.stream().map(ClusterMap.Node::id).collect(toSet());
    return map.groups().stream()
        .filter(group -> group.candidates().stream().anyMatch(ids::contains))
        .map(ClusterMap.Group::id)
        .collect(toSet());
  }
}
