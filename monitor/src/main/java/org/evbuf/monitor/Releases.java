package org.evbuf.monitor;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.evbuf.monitor.Words.count;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeRelease;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.wire.Release;

/**
 * Who runs which release, the oldest first.
 *
 * @param level the cluster's, or 0 if it is not known
 * @param nextLevel higher only while the cluster is being finalized
 * @param nodes those that are up, by their addresses
 * @param clients gateways and other programs that have links to nodes. Some of their hosts are
 *     named, where a node has another release than they
 */
public record Releases(int level, int nextLevel, List<Users> nodes, List<Users> clients) {
  static final Releases NONE = new Releases(0, 0, List.of(), List.of());

  private static final int MOST_NAMED = 3;

  public record Users(Release release, List<String> at) {}

  static Releases of(ClusterMap map, List<NodeReport> up) {
    Map<Release, List<String>> nodes =
        up.stream()
            .collect(
                groupingBy(
                    node -> node.release().release(),
                    TreeMap::new,
                    mapping(NodeReport::address, toList())));
    Map<Release, List<String>> clients = new TreeMap<>();
    for (NodeReport node : up) {
      for (NodeRelease.Clients some : node.release().clients()) {
        clients.computeIfAbsent(some.release(), first -> new ArrayList<>()).addAll(some.hosts());
      }
    }
    return new Releases(map.level(), map.nextLevel(), usersOf(nodes), usersOf(clients));
  }

  private static List<Users> usersOf(Map<Release, List<String>> places) {
    return places.entrySet().stream()
        .map(
            each -> new Users(each.getKey(), each.getValue().stream().distinct().sorted().toList()))
        .toList();
  }

  /** The highest level that all the nodes speak. */
  private int commonLevel() {
    return nodes.stream().mapToInt(users -> users.release.highestLevel()).min().orElse(level);
  }

  boolean upgradeUnderWay() {
    return nodes.size() > 1 || commonLevel() > level;
  }

  /** That of the node's release, or a dash if it is down. */
  String nameAt(String address) {
    return nodes.stream()
        .filter(users -> users.at.contains(address))
        .map(users -> users.release.name())
        .findFirst()
        .orElse("-");
  }

  /** For the status: the nodes' releases, and the level. */
  String ofNodes() {
    String releases =
        nodes.stream()
            .map(users -> users.release.name() + " on " + count(users.at.size(), "node"))
            .collect(joining(", "));
    String step =
        nextLevel > level
            ? ", going over to " + nextLevel
            : commonLevel() > level ? " until evbuf cluster finalize" : "";
    return releases + ", level " + level + step;
  }

  /** Empty while all clients have the nodes' release. */
  String ofOtherClients() {
    return clients.stream()
        .filter(users -> !users.at.isEmpty())
        .map(users -> users.release.name() + " at " + someOf(users.at))
        .collect(joining("; "));
  }

  private static String someOf(List<String> hosts) {
    return hosts.stream().limit(MOST_NAMED).map(Words::plain).collect(joining(", "))
        + (hosts.size() > MOST_NAMED ? " and more" : "");
  }
}
