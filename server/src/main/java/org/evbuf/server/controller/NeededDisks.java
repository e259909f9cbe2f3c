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
  /** Stands for the groups of a disk that can't list them. */
  public static final List<Integer> ANY_GROUP = List.of(-1);

  private record Copy(int group, long node) {}

  private record Finding(GroupLosses losses, long atMs) {}

  private final NodeLiveness liveness;
  private final Map<Copy, Finding> notNeeded = new HashMap<>();

  NeededDisks(NodeLiveness liveness) {
    this.liveness = liveness;
  }

  /** The group's owner has found that a majority holds all that the untrusted node held. */
  public void onNotNeeded(long node, GroupLosses losses) {
    notNeeded.put(new Copy(losses.group(), node), new Finding(losses, liveness.nowMs()));
  }

  /** What the node must look for on its disk all the same. */
  public List<GroupLosses> lossesFor(long node) {
    return notNeeded.entrySet().stream()
        .filter(each -> each.getKey().node == node)
        .map(each -> each.getValue().losses)
        .filter(GroupLosses::any)
        .toList();
  }

  /** The node's groups whose owners have not lately said that they can do without it. */
  public List<ClusterMap.Group> groupsNeeding(
      ClusterMap map, long node, List<Integer> groupsOnDisk) {
    notNeeded.values().removeIf(found -> liveness.nowMs() - found.atMs > NodeLiveness.QUIET_MS);
    return map.groups().stream()
        .filter(
            group ->
                group.mayInclude(node)
                    || groupsOnDisk.equals(ANY_GROUP)
                    || groupsOnDisk.contains(group.id()))
        .filter(group -> !notNeeded.containsKey(new Copy(group.id(), node)))
        .toList();
  }
}
