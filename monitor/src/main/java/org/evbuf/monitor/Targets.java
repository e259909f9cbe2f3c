package org.evbuf.monitor;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evbuf.monitor.HttpServer.Content;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.net.Addresses;

/**
 * The nodes, for Prometheus's HTTP discovery. They come from the map, so a node that is down stays
 * listed until an operator gives it up.
 */
final class Targets {
  private static final ObjectMapper JSON = new ObjectMapper();

  record Group(List<String> targets, Map<String, String> labels) {}

  private Targets() {}

  /** Each node's HTTP port is as far from its own port as that of the node that is asked. */
  static Content of(ClusterMap map, String ownAddress, int ownHttpPort) {
    if (map.clusterId() == 0) {
      // Prometheus then keeps the list that it has.
      return Content.text(
          HttpResponseStatus.SERVICE_UNAVAILABLE, "the node has not joined a cluster");
    }
    int offset = ownHttpPort - Addresses.parse(ownAddress).getPort();
    Set<Long> inGroups =
        map.groups().stream()
            .flatMap(group -> group.candidates().stream())
            .collect(Collectors.toSet());
    Map<String, Group> byAddress = new LinkedHashMap<>();
    for (ClusterMap.Node node : map.nodes()) {
      if (!node.lost() && (node.inService() || inGroups.contains(node.id()))) {
        String address = node.address();
        byAddress.put(
            address,
            new Group(
                List.of(Addresses.plusPorts(address, offset)),
                Map.of("__meta_evbuf_zone", node.zone())));
      }
    }
    return Content.json(JSON, byAddress.values());
  }
}
