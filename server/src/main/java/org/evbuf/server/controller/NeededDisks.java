package org.evbuf.server.controller;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.ClusterMap;

/**
 * Which groups may still need an untrusted disk, as far as the controller's owner has heard in its
 * term. While any does, the disk's node keeps what it has, since that may be all there is.
 */
public final class NeededDisks {
  private record Copy(int group, long node) {}

  private final NodeLiveness liveness;
  private final Map<Copy, Long> notNeededAtMs = new HashMap<>();

  NeededDisks(NodeLiveness liveness) {
    this.liveness = liveness;
  }

  /** The group's owner has found that a majority holds all that the untrusted node held. */
  public void onNotNeeded(int group, long node) {
    notNeededAtMs.put(new Copy(group, node), liveness.nowMs());
  }

  /** The node's groups whose owners have not lately said that they can do without it. */
  public List<ClusterMap.Group> groupsNeeding(ClusterMap map, long node) {
    notNeededAtMs.values().removeIf(atMs -> liveness.nowMs() - atMs > NodeLiveness.QUIET_MS);
    return map.groups().stream()
        .filter(group -> group.mayInclude(node))
        .filter(group -> !notNeededAtMs.containsKey(new Copy(group.id(), node)))
        .toList();
  }
}
