package org.evbuf.client.core;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evbuf.client.EvbufException;
import org.evbuf.client.NodeSurvey;
import org.evbuf.client.core.rpc.Futures;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;

/**
 * Finds the nodes that run. Only the controller changes an address in the map, so without it a node
 * may also be at a seed, or wherever another node has heard it from.
 */
final class NodeSearch {
  /** Neighbours hear each other twice a second. */
  private static final long RUNNING_MS = 2_000;

  private final ClusterMap map;
  private final Function<String, CompletableFuture<Reply.Description>> describe;
  private final Set<String> asked = new HashSet<>();
  private final Map<Long, Reply.Description> found = new LinkedHashMap<>();

  private NodeSearch(
      ClusterMap map, Function<String, CompletableFuture<Reply.Description>> describe) {
    this.map = map;
    this.describe = describe;
  }

  static CompletableFuture<NodeSurvey> run(
      ClusterMap map,
      List<String> seeds,
      Function<String, CompletableFuture<Reply.Description>> describe) {
    Stream<String> mapped =
        map.nodes().stream().filter(node -> !node.retired()).map(ClusterMap.Node::address);
    return new NodeSearch(map, describe).ask(Stream.concat(mapped, seeds.stream()));
  }

  private CompletableFuture<NodeSurvey> ask(Stream<String> addresses) {
    List<String> unasked = addresses.filter(asked::add).toList();
    if (unasked.isEmpty()) {
      return CompletableFuture.completedFuture(result());
    }
    return Futures.all(unasked.stream().map(this::answerAt))
        .thenCompose(
            answers -> {
              answers.stream()
                  .flatMap(List::stream)
                  .filter(answer -> answer.report().clusterId() == map.clusterId())
                  .forEach(answer -> found.putIfAbsent(answer.report().id(), answer));
              return ask(othersHeard().map(Reply.Contact::address));
            });
  }

  /** A node that denies us is not gone. */
  private CompletableFuture<List<Reply.Description>> answerAt(String address) {
    return describe
        .apply(address)
        .thenApply(List::of)
        .exceptionallyCompose(
            failure ->
                EvbufException.of(failure).answer().refusesClient()
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(List.of()));
  }

  private Stream<Reply.Contact> othersHeard() {
    return found.values().stream()
        .flatMap(answer -> answer.contacts().stream())
        .filter(contact -> !found.containsKey(contact.node()));
  }

  private NodeSurvey result() {
    return new NodeSurvey(
        map,
        found.values().stream().map(Reply.Description::report).toList(),
        othersHeard()
            .filter(contact -> contact.silentMs() < RUNNING_MS)
            .map(Reply.Contact::address)
            .distinct()
            .toList());
  }
}
