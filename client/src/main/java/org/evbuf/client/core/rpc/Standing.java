package org.evbuf.client.core.rpc;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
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

  /** Asked since the client was last cut off, and yet to answer or fail. */
  private final Set<NodeConnection> askedSeeds = new LinkedHashSet<>();

  private List<String> clusterAddresses = List.of();
  private boolean cutOff;
  private Reply.@Nullable Refused replaced;

  Standing(ConnectionPool connections) {
    this.connections = connections;
  }

  void setClusterAddresses(List<String> addresses) {
    clusterAddresses = addresses;
  }

  /** The answer to every request, once most seeds have been found in another cluster. */
  Reply.@Nullable Refused replaced() {
    return replaced;
  }

  /**
   * False while the cluster may have been formed anew unnoticed: from when the client has lost all
   * its links, or those to most seeds, until enough seeds have been heard. Nodes that missed it
   * would still take puts.
   */
  boolean confirmed() {
    if (!askedSeeds.isEmpty()
        && !most(
            connections.seeds(),
            seed -> seed.foreign() || (askedSeeds.contains(seed) && seed.awaited()))) {
      askedSeeds.clear();
    }
    return replaced != null || (!cutOff && askedSeeds.isEmpty());
  }

  /** Returns whether this may have confirmed the cluster. */
  boolean onHeard(NodeConnection node) {
    if (cutOff) {
      cutOff = false;
      for (NodeConnection seed : connections.seeds()) {
        if (!seed.linked()) {
          askedSeeds.add(seed);
          seed.allowRedial();
          seed.probe();
        }
      }
      return true;
    }
    return !askedSeeds.isEmpty() && askedSeeds.remove(node);
  }

  void onFailed(NodeConnection node, boolean wasLinked) {
    askedSeeds.remove(node);
    if (wasLinked) {
      List<NodeConnection> seeds = connections.seeds();
      cutOff |=
          !connections.anyLinked() || (seeds.contains(node) && most(seeds, seed -> !seed.linked()));
    }
  }

  /** Asks the seeds of which it isn't sure, so their answers settle it. */
  void onForeign(NodeConnection node, Reply.Refused refusal) {
    askedSeeds.remove(node);
    if (replaced == null && most(connections.seeds(), NodeConnection::foreign)) {
      replaced = refusal;
    }
    connections.seeds().stream().filter(seed -> !seed.foreign()).forEach(NodeConnection::probe);
  }

  /**
   * Whether most seeds, or most nodes of the map, deny the client, and no other answers. It asks
   * those of which it isn't sure, so a later call knows more.
   */
  boolean denied() {
    List<NodeConnection> seeds = connections.seeds();
    List<NodeConnection> nodes = clusterAddresses.stream().map(connections::at).toList();
    seeds.stream().filter(seed -> !seed.denies()).forEach(NodeConnection::probe);
    if (!most(seeds, NodeConnection::denies) && !most(nodes, NodeConnection::denies)) {
      return false;
    }
    List<NodeConnection> others =
        Stream.concat(seeds.stream(), nodes.stream()).filter(node -> !node.denies()).toList();
    others.forEach(NodeConnection::probe);
    boolean denied = others.stream().allMatch(NodeConnection::down);
    // No seed will be heard, and calls must go out to meet the denial.
    cutOff &= !denied;
    return denied;
  }

  private static boolean most(List<NodeConnection> nodes, Predicate<NodeConnection> test) {
    return nodes.stream().filter(test).count() > nodes.size() / 2;
  }
}
