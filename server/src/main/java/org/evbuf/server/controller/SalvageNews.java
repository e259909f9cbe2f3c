package org.evbuf.server.controller;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.MapEdit;

/** The heirs and shut-out nodes that the controller has been told of since its last plan. */
public final class SalvageNews {

  private final Map<Integer, ClusterMap.Heir> heirs = new TreeMap<>();
  private final Map<Long, String> shutOut = new TreeMap<>();

  public void onHeir(int group, ClusterMap.Heir heir) {
    heirs.put(group, heir);
  }

  public void onShutOut(long node, String address) {
    shutOut.put(node, address);
  }

  /** An heir is named only if its generation is above all that the group has had. */
  void moveTo(MapEdit edit, ClusterMap map) {
    heirs.entrySet().stream()
        .filter(each -> each.getKey() < map.groups().size())
        .filter(
            each -> each.getValue().generation() > map.groups().get(each.getKey()).lastGeneration())
        .limit(roomBeside(edit.groups()))
        .forEach(
            each -> edit.groups().add(map.groups().get(each.getKey()).withHeir(each.getValue())));
    shutOut.entrySet().stream()
        .map(
            each ->
                map.node(each.getKey())
                    .orElse(new ClusterMap.Node(each.getKey(), each.getValue(), "", false)))
        .filter(node -> !node.lost())
        .limit(roomBeside(edit.nodes()))
        .forEach(node -> edit.nodes().add(node.shutOut()));
    heirs.clear();
    shutOut.clear();
  }

  private static int roomBeside(List<?> records) {
    return Math.max(0, Planner.MAX_RECORDS_PER_EDIT - records.size());
  }
}
