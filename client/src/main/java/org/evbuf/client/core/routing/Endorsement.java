package org.evbuf.client.core.routing;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.client.core.rpc.QueryHandler;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/**
 * Whether most seeds, most of the map's nodes, or most of every group have ever answered for the
 * client's cluster. Its first map may come from the only seed that is up, and that may have missed
 * a forming anew. A few such nodes still have majorities of some groups, and would confirm puts
 * that nobody will read, and answer reads, claims and orders. Only the calls that show or mend a
 * cluster which has lost most nodes go without it.
 */
final class Endorsement {
  static final String LACKING =
      "most seeds and most nodes have not answered for this cluster, so the rest may be left from a"
          + " former one. If they are not, connect with only them as seeds";

  private final ConnectionPool connections;
  private final Set<NodeConnection> endorsers = new HashSet<>();
  private final Set<NodeConnection> asked = new HashSet<>();
  private boolean given;

  Endorsement(ConnectionPool connections) {
    this.connections = connections;
  }

  void add(Collection<NodeConnection> voters) {
    endorsers.addAll(voters);
  }

  /** If not, it asks the others, so a later call knows more. */
  boolean isGivenTo(MapIndex mapIndex) {
    if (given || mostOf(connections.seeds()) || wasSalvaged(mapIndex)) {
      given = true;
      return true;
    }
    List<String> retired = mapIndex.retiredAddresses();
    List<NodeConnection> nodes =
        mapIndex.addresses.stream()
            .filter(address -> !retired.contains(address))
            .map(connections::at)
            .toList();
    given = mostOf(nodes) || mostOfEveryGroup(mapIndex.map);
    if (!given) {
      Stream.concat(connections.seeds().stream(), nodes.stream())
          .forEach(node -> ask(node, mapIndex));
    }
    return given;
  }

  /** An operator has then made the survivors the cluster, however few they are. */
  private static boolean wasSalvaged(MapIndex mapIndex) {
    return mapIndex.map.groups().stream().anyMatch(group -> group.members().generation() > 0);
  }

  private boolean mostOf(List<NodeConnection> nodes) {
    return nodes.stream().filter(endorsers::contains).count() > nodes.size() / 2;
  }

  /** Zones may differ in size, so one dead zone may hold most nodes. */
  private boolean mostOfEveryGroup(ClusterMap map) {
    Set<Long> ids =
        map.nodes().stream()
            .filter(node -> !node.retired() && endorsers.contains(connections.at(node.address())))
            .map(ClusterMap.Node::id)
            .collect(Collectors.toSet());
    return map.groups().stream().allMatch(group -> group.members().isQuorum(ids::contains));
  }

  private void ask(NodeConnection node, MapIndex mapIndex) {
    if (endorsers.contains(node) || !node.mayTry() || !asked.add(node)) {
      return;
    }
    node.send(
        // An emptied node would answer a ping.
        new Request.FetchMap(mapIndex.map.version()),
        new QueryHandler(node) {
          @Override
          public void onAnswer(Reply reply) {
            endorsers.add(node);
          }

          @Override
          public void onFailure(Answer answer, String why) {
            asked.remove(node);
          }
        });
  }
}
