package org.evbuf.cli;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.monitor.Servers;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Spelling;

/** Finds the nodes that an operator names. */
final class NodeNames {
  private NodeNames() {}

  /** Names may come as words, or with commas between. */
  static List<String> of(List<String> words) {
    return words.stream().flatMap(word -> Spelling.items(word).stream()).distinct().toList();
  }

  /** The names, with the addresses of its nodes in the place of a server's. */
  static List<String> of(ClusterMap map, List<String> words) {
    Servers servers = new Servers(map);
    return of(words).stream()
        .flatMap(
            name ->
                servers.addressesOf(name).isEmpty()
                    ? Stream.of(name)
                    : servers.addressesOf(name).stream())
        .distinct()
        .toList();
  }

  /** All that a server has had, but for those declared lost. Empty if there is no such server. */
  static List<ClusterMap.Node> onServer(ClusterMap map, String name) {
    Servers servers = new Servers(map);
    return map.nodes().stream()
        .filter(node -> servers.at(node.address()).equals(name) && !node.lost())
        .toList();
  }

  /** Whether the newest node at the address was declared lost. */
  static boolean isLost(ClusterMap map, String address) {
    return newestAt(map, address).filter(ClusterMap.Node::lost).isPresent();
  }

  /** Whether it was that, or is drained, so that no group needs it to run. */
  static boolean isOutOfService(ClusterMap map, String address) {
    return newestAt(map, address).filter(node -> !node.inService()).isPresent();
  }

  private static Optional<ClusterMap.Node> newestAt(ClusterMap map, String address) {
    return map.nodes().stream()
        .filter(node -> node.address().equals(address))
        .reduce((older, newer) -> newer);
  }

  /** By address or id, oldest first: an address has several if its disk was replaced. */
  static List<ClusterMap.Node> identities(ClusterMap map, String name) {
    List<ClusterMap.Node> nodes =
        map.nodes().stream()
            .filter(node -> node.address().equals(name) || Values.id(node.id()).equals(name))
            .toList();
    if (nodes.isEmpty()) {
      throw new Failure("the cluster has no node " + name + "; `evbuf status` lists them");
    }
    return nodes;
  }

  /** Those that were declared lost don't count. */
  static List<ClusterMap.Node> inZone(ClusterMap map, String zone) {
    List<ClusterMap.Node> nodes =
        map.nodes().stream().filter(node -> node.zone().equals(zone) && !node.lost()).toList();
    if (nodes.isEmpty()) {
      throw new Failure("the cluster has no zone " + zone + "; `evbuf status` lists them");
    }
    return nodes;
  }
}
