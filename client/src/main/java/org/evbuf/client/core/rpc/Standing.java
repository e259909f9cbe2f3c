package org.evbuf.client.core.rpc;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evbuf.protocol.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Tells a refusal by the cluster from that of one node. A node with other credentials, another
 * version or another cluster is only a node that is down.
 */
final class Standing {
  private final ConnectionPool connections;

  private List<String> clusterAddresses = List.of();
  private Reply.@Nullable Refused replaced;

  Standing(ConnectionPool connections) {
    this.connections = connections;
  }

  void setClusterAddresses(List<String> addresses) {
    clusterAddresses = addresses;
  }

  private List<NodeConnection> nodes() {
    return clusterAddresses.stream().map(connections::at).toList();
  }

  /**
   * The answer to every call, once most seeds have been found in another cluster, or while most
   * deny the client from another.
   */
  Reply.@Nullable Refused replaced() {
    return replaced != null ? replaced : connections.denial();
  }

  /** Asks the seeds of which it isn't sure, so their answers settle it. */
  void onForeign(Reply.Refused refusal) {
    if (replaced == null && most(connections.seeds(), NodeConnection::foreign)) {
      replaced = refusal;
    }
    connections.seeds().stream().filter(seed -> !seed.foreign()).forEach(NodeConnection::probe);
  }

  /**
   * Whether most seeds, or most nodes of the map, deny its credentials, and no other answers. It
   * asks those of which it isn't sure, so a later call knows more.
   */
  boolean denied() {
    List<NodeConnection> seeds = connections.seeds();
    List<NodeConnection> nodes = nodes();
    seeds.stream().filter(seed -> !seed.denies()).forEach(NodeConnection::probe);
    Predicate<NodeConnection> forGood = node -> node.denies() && !node.mismatched();
    if (!most(seeds, forGood) && !most(nodes, forGood)) {
      return false;
    }
    List<NodeConnection> others =
        Stream.concat(seeds.stream(), nodes.stream()).filter(node -> !node.denies()).toList();
    others.forEach(NodeConnection::probe);
    return others.stream().allMatch(NodeConnection::down);
  }

  static boolean most(List<NodeConnection> nodes, Predicate<NodeConnection> test) {
    return nodes.stream().filter(test).count() > nodes.size() / 2;
  }
}
