package org.evbuf.client.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.evbuf.protocol.ClusterMap;
import org.jspecify.annotations.Nullable;

/** A cluster map, indexed. It never changes, so clients on different threads may share it. */
final class Atlas {
  static final Atlas NONE = new Atlas(ClusterMap.NONE);

  final ClusterMap map;

  /** Each once, though a node that lost its disk is in the map under two identities. */
  final List<String> addresses;

  private final Map<Long, String> addressById = new HashMap<>();
  private final Map<Long, Deal> deals = new ConcurrentHashMap<>();

  Atlas(ClusterMap map) {
    this.map = map;
    this.addresses = map.nodes().stream().map(ClusterMap.Node::address).distinct().toList();
    map.nodes().forEach(node -> addressById.put(node.id(), node.address()));
  }

  boolean hasNode(long id) {
    return addressById.containsKey(id);
  }

  @Nullable Deal deal(long run) {
    Deal deal = deals.get(run);
    return deal != null ? deal : deals.computeIfAbsent(run, this::newDeal);
  }

  private @Nullable Deal newDeal(long run) {
    return map.run(run)
        .map(record -> new Deal(record, map.placementOf(record), map.groupListOf(record)))
        .orElse(null);
  }

  /** The likeliest owner first; none if the group is newer than the map. */
  List<String> replicasOf(int group) {
    if (group < 0 || group >= map.groups().size()) {
      return List.of();
    }
    return map.groups().get(group).candidates().stream()
        .map(addressById::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** A client stays with the first cluster that it finds. */
  boolean supersedes(Atlas other) {
    return map.version() > other.map.version()
        && (other.map.clusterId() == 0 || other.map.clusterId() == map.clusterId());
  }
}
