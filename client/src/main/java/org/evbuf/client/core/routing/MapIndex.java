package org.evbuf.client.core.routing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.jspecify.annotations.Nullable;

/** A cluster map, indexed. It never changes, so clients on different threads may share it. */
public final class MapIndex {
  public static final MapIndex NONE = new MapIndex(ClusterMap.NONE);

  public final ClusterMap map;

  /**
   * Each once, though a node that lost its disk is in the map under two identities. None that was
   * declared lost.
   */
  public final List<String> addresses;

  private final Map<Long, String> addressById = new HashMap<>();
  private final Map<Long, RunPlacement> placements = new ConcurrentHashMap<>();
  private final Map<Integer, List<String>> replicas = new ConcurrentHashMap<>();
  private final Map<String, List<String>> peers = new ConcurrentHashMap<>();

  MapIndex(ClusterMap map) {
    this.map = map;
    this.addresses =
        map.nodes().stream()
            .filter(node -> !node.retired())
            .map(ClusterMap.Node::address)
            .distinct()
            .toList();
    map.nodes().forEach(node -> addressById.put(node.id(), node.address()));
  }

  boolean hasNode(long id) {
    return addressById.containsKey(id);
  }

  @Nullable RunPlacement placementOf(long run) {
    RunPlacement placement = placements.get(run);
    return placement != null ? placement : placements.computeIfAbsent(run, this::newPlacement);
  }

  private @Nullable RunPlacement newPlacement(long run) {
    return map.run(run).map(record -> RunPlacement.of(map, record)).orElse(null);
  }

  /** The likeliest owner first; none if the group is newer than the map. */
  List<String> replicasOf(int group) {
    if (group < 0 || group >= map.groups().size()) {
      return List.of();
    }
    return replicas.computeIfAbsent(group, this::listReplicas);
  }

  private List<String> listReplicas(int group) {
    return map.groups().get(group).candidates().stream()
        .map(addressById::get)
        .filter(Objects::nonNull)
        .toList();
  }

  /** The nodes that share a group with this one, and so keep in touch with it. */
  List<String> peersOf(String address) {
    return peers.computeIfAbsent(
        address,
        first ->
            IntStream.range(0, map.groups().size())
                .mapToObj(this::replicasOf)
                .filter(members -> members.contains(address))
                .flatMap(List::stream)
                .filter(member -> !member.equals(address))
                .distinct()
                .toList());
  }

  /** A client stays with the first cluster that it finds. */
  boolean supersedes(MapIndex other) {
    return map.supersedes(other.map)
        && (other.map.clusterId() == 0 || other.map.clusterId() == map.clusterId());
  }

  /** Those of drained or lost nodes, unless another node has taken them over. */
  List<String> retiredAddresses() {
    return map.nodes().stream()
        .filter(ClusterMap.Node::retired)
        .map(ClusterMap.Node::address)
        .filter(address -> !addresses.contains(address))
        .toList();
  }
}
