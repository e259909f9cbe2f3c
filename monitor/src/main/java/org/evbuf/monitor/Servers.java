package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.net.Addresses;

/**
 * A cluster's nodes by server: those of one host and one zone. A server has its host's name, or its
 * zone's where one host stands in for several machines.
 */
public final class Servers {
  private final Map<String, String> byAddress = new HashMap<>();
  private final Map<String, List<String>> addresses = new HashMap<>();

  /** The addresses at which no node is looked for any more. */
  private final Set<String> retired = new HashSet<>();

  public Servers(ClusterMap map) {
    Map<String, ClusterMap.Node> newest = new LinkedHashMap<>();
    map.nodes().forEach(node -> newest.put(node.address(), node));
    Map<String, Set<String>> zonesByHost =
        newest.values().stream()
            .filter(node -> !node.retired())
            .collect(
                Collectors.groupingBy(
                    node -> Addresses.hostOf(node.address()),
                    Collectors.mapping(ClusterMap.Node::zone, Collectors.toSet())));
    newest.forEach(
        (address, node) -> {
          String host = Addresses.hostOf(address);
          String name = zonesByHost.getOrDefault(host, Set.of()).size() > 1 ? node.zone() : host;
          byAddress.put(address, name);
          addresses.computeIfAbsent(name, any -> new ArrayList<>()).add(address);
          if (node.retired()) {
            retired.add(address);
          }
        });
  }

  /** The name of the server that has this address. */
  public String at(String address) {
    return byAddress.getOrDefault(address, address);
  }

  /** Without those that are retired, unless all are. Empty if there is no such server. */
  public List<String> addressesOf(String server) {
    List<String> all = addresses.getOrDefault(server, List.of());
    List<String> present = all.stream().filter(address -> !retired.contains(address)).toList();
    return present.isEmpty() ? all : present;
  }

  public boolean anyHasSeveralNodes() {
    return addresses.keySet().stream().anyMatch(server -> addressesOf(server).size() > 1);
  }

  /** These addresses, with a server's name in the place of all its nodes', if it has several. */
  List<String> shorten(Collection<String> nodes) {
    Set<String> named = Set.copyOf(nodes);
    return nodes.stream()
        .map(
            address -> {
              List<String> all = addressesOf(at(address));
              return all.size() > 1 && named.containsAll(all) ? at(address) : address;
            })
        .distinct()
        .toList();
  }

  /** "node a:1", "servers b and c", "server b and node a:1". */
  String describe(List<String> nodes) {
    List<String> names = shorten(nodes);
    List<String> whole = names.stream().filter(name -> !nodes.contains(name)).toList();
    List<String> single = names.stream().filter(nodes::contains).toList();
    return whole.isEmpty()
        ? Words.named("node", single)
        : Words.named("server", whole)
            + (single.isEmpty() ? "" : " and " + Words.named("node", single));
  }
}
