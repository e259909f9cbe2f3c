package org.evbuf.protocol;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Since;

/**
 * Records to add to a {@link ClusterMap}, or to replace in it. It is the controller's only command,
 * and how nodes and clients follow the map without copying all of it.
 *
 * @param baseVersion the version of the map that it was made for, and the only one it applies to
 * @param groups new ones follow the map's last, in order
 * @param groupLists appended to the map's
 * @param raises of the map's levels
 */
public record MapEdit(
    long baseVersion,
    List<ClusterMap.Node> nodes,
    List<Long> removedNodes,
    List<ClusterMap.Group> groups,
    List<int[]> groupLists,
    List<RunRecord> runs,
    @Since(14) List<Raise> raises) {
  public static final Codec<MapEdit> CODEC = Codec.ofUnit(MapEdit.class);

  /** See {@link ClusterMap#raisedTo}. */
  public record Raise(int level, int nextLevel) {}

  /** An empty edit, whose lists the caller fills. */
  public static MapEdit of(ClusterMap map) {
    return new MapEdit(
        map.version(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>(),
        new ArrayList<>());
  }

  public MapEdit withRuns(List<RunRecord> others) {
    return new MapEdit(baseVersion, nodes, removedNodes, groups, groupLists, others, raises);
  }

  public boolean isEmpty() {
    return nodes.isEmpty()
        && removedNodes.isEmpty()
        && groups.isEmpty()
        && runs.isEmpty()
        && raises.isEmpty();
  }

  /** The next version of the map, or the map itself if the edit was made for another version. */
  public ClusterMap applyTo(ClusterMap map) {
    if (map.version() != baseVersion) {
      return map;
    }
    ClusterMap edited =
        new ClusterMap(
            map.clusterId(),
            baseVersion + 1,
            map.shape(),
            editNodes(map.nodes()),
            editGroups(map.groups()),
            map.groupListTable().with(groupLists),
            map.runTable().with(runs),
            map.lineage(),
            map.level(),
            map.nextLevel());
    for (Raise raise : raises) {
      edited = edited.raisedTo(raise.level, raise.nextLevel);
    }
    return edited;
  }

  private List<ClusterMap.Node> editNodes(List<ClusterMap.Node> old) {
    if (nodes.isEmpty() && removedNodes.isEmpty()) {
      return old;
    }
    Map<Long, ClusterMap.Node> byId = new LinkedHashMap<>();
    Stream.concat(old.stream(), nodes.stream()).forEach(node -> byId.put(node.id(), node));
    removedNodes.forEach(byId::remove);
    return List.copyOf(byId.values());
  }

  private List<ClusterMap.Group> editGroups(List<ClusterMap.Group> old) {
    if (groups.isEmpty()) {
      return old;
    }
    List<ClusterMap.Group> edited = new ArrayList<>(old);
    for (ClusterMap.Group group : groups) {
      if (group.id() == edited.size()) {
        edited.add(group);
      } else {
        edited.set(group.id(), group);
      }
    }
    return List.copyOf(edited);
  }
}
