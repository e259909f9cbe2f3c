package org.evbuf.server.controller;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;

/**
 * Which groups may still need an untrusted disk, as far as the controller's owner has heard in its
 * term. While any does, the disk's node keeps what it has, since that may be all there is.
 */
public final class NeededDisks {
  private record Copy(int group, long node) {}

  private final NodeLiveness liveness;
  private final Map<Copy, Long> notNeededAtMs = new HashMap<>();
  private final Map<Long, Set<Integer>> askedGroups = new HashMap<>();

  NeededDisks(NodeLiveness liveness) {
    this.liveness = liveness;
  }

  /** The group's owner has found that a majority holds all that the untrusted node held. */
  public void onNotNeeded(int group, long node) {
    notNeededAtMs.put(new Copy(group, node), liveness.nowMs());
  }

  /**
   * The node's groups whose owners have not lately said that they can do without it. The map may
   * not yet know that it became a voter, even once its place in the target has gone to another. So
   * every group that is moving is asked too, every one that was asked before, and every one whose
   * members in the map no owner's report confirms.
   */
  public List<ClusterMap.Group> groupsNeeding(ClusterMap map, long node) {
    notNeededAtMs.values().removeIf(atMs -> liveness.nowMs() - atMs > NodeLiveness.QUIET_MS);
    Set<Integer> asked = askedGroups.computeIfAbsent(node, any -> new HashSet<>());
    map.groups().stream()
        .filter(group -> group.members().includes(node) || !group.settled())
        .forEach(group -> asked.add(group.id()));
    Set<Integer> confirmed = confirmedGroups(map);
    return map.groups().stream()
        .filter(group -> asked.contains(group.id()) || !confirmed.contains(group.id()))
        .filter(group -> !notNeededAtMs.containsKey(new Copy(group.id(), node)))
        .toList();
  }

  /** The groups whose owners have reported no newer members than the map has. */
  private Set<Integer> confirmedGroups(ClusterMap map) {
    return liveness.reports().stream()
        .flatMap(last -> last.report().replicas().stream())
        .filter(replica -> replica.owner() && replica.group() < map.groups().size())
        .filter(
            replica ->
                replica.members().index() <= map.groups().get(replica.group()).members().index())
        .map(NodeReport.Replica::group)
        .collect(Collectors.toSet());
  }

  /** The node has left the map. */
  void forget(long node) {
    askedGroups.remove(node);
  }
}
