package org.evbuf.server.controller;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.wire.Codec;

/**
 * The controller's only command, and what it sends to every node: records to add or replace.
 *
 * @param baseVersion the version of the map that it was made for, and the only one it applies to
 * @param decks appended to the map's
 */
public record Edit(
    long baseVersion,
    List<ClusterMap.Node> nodes,
    List<Long> removedNodes,
    List<ClusterMap.Group> groups,
    List<int[]> decks,
    List<RunRecord> runs) {
  public static final Codec<Edit> CODEC = Codec.of(Edit.class);

  /** An empty edit, whose lists the caller fills. */
  static Edit of(ClusterMap map) {
    return new Edit(
        map.version(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  public boolean isEmpty() {
    return nodes.isEmpty() && removedNodes.isEmpty() && groups.isEmpty() && runs.isEmpty();
  }

  public ClusterMap applyTo(ClusterMap map) {
    if (map.version() != baseVersion) {
      return map;
    }
    return new ClusterMap(
        map.clusterId(),
        baseVersion + 1,
        map.shape(),
        merge(map.nodes(), nodes, ClusterMap.Node::id).stream()
            .filter(node -> !removedNodes.contains(node.id()))
            .toList(),
        merge(map.groups(), groups, ClusterMap.Group::id),
        Stream.concat(map.decks().stream(), decks.stream()).toList(),
        merge(map.runs(), runs, RunRecord::run));
  }

  private static <T> List<T> merge(List<T> old, List<T> changed, ToLongFunction<T> key) {
    if (changed.isEmpty()) {
      return old;
    }
    Long2ObjectLinkedOpenHashMap<T> merged =
        new Long2ObjectLinkedOpenHashMap<>(old.size() + changed.size());
    Stream.concat(old.stream(), changed.stream())
        .forEach(record -> merged.put(key.applyAsLong(record), record));
    return List.copyOf(merged.values());
  }
}
