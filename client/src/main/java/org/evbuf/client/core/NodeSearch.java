package org.evbuf.client.core;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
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
  private final Function<String, CompletableFuture<Presence>> describe;
  private final Set<String> asked = new HashSet<>();
  private final Set<String> refusals = new TreeSet<>();

  private NodeSearch(ClusterMap map, Function<String, CompletableFuture<Presence>> describe) {
    this.map = map;
    this.describe = describe;
  }

  static CompletableFuture<NodeSurvey> run(
      ClusterMap map, List<String> seeds, Function<String, CompletableFuture<Presence>> describe) {
    Stream<String> mapped =
        map.nodes().stream().filter(node -> !node.retired()).map(ClusterMap.Node::address);
    NodeSearch search = new NodeSearch(map, describe);
    return search.ask(Stream.concat(mapped, seeds.stream())).thenApply(search::result);
  }

  private CompletableFuture<List<Reply.Description>> ask(Stream<String> addresses) {
    List<String> unasked = addresses.filter(asked::add).toList();
    return Futures.all(
            unasked.stream().map(address -> describe.apply(address).thenCompose(this::follow)))
        .thenApply(answers -> answers.stream().flatMap(List::stream).toList());
  }

  /** Asks those whom a node has heard at once, as a silent one may take all the time there is. */
  private CompletableFuture<List<Reply.Description>> follow(Presence presence) {
    if (presence instanceof Presence.Refusing refusing) {
      refusals.add(refusing.words());
    }
    if (!(presence instanceof Presence.Described node)
        || node.description().report().clusterId() != map.clusterId()) {
      return CompletableFuture.completedFuture(List.of());
    }
    return ask(node.description().contacts().stream().map(Reply.Contact::address))
        .thenApply(
            others -> Stream.concat(Stream.of(node.description()), others.stream()).toList());
  }

  private NodeSurvey result(List<Reply.Description> answers) {
    Map<Long, Reply.Description> found = new LinkedHashMap<>();
    answers.forEach(answer -> found.putIfAbsent(answer.report().id(), answer));
    return new NodeSurvey(
        map,
        found.values().stream().map(Reply.Description::report).toList(),
        found.values().stream()
            .flatMap(answer -> answer.contacts().stream())
            .filter(contact -> !found.containsKey(contact.node()))
            .filter(contact -> contact.silentMs() < RUNNING_MS)
            .map(Reply.Contact::address)
            .distinct()
            .toList(),
        List.copyOf(refusals));
  }
}
