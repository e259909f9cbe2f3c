package org.evbuf.cli;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.client.Admin;
import org.evbuf.protocol.NodeReport;

/**
 * Asks some nodes' seeds, and their seeds, whether a cluster may be founded. Only the first seed in
 * the order of their names ever founds one, and it obeys only the first order. So no two commands
 * form two clusters, whichever seeds each can reach. Most seeds must answer too, since the first
 * may have been emptied while the others are in a cluster.
 */
final class SeedSurvey {
  private record Node(String reachedAt, NodeReport report, List<String> seeds) {}

  private final Admin admin;
  private final SortedSet<String> seeds = new TreeSet<>();

  /** The nodes that have answered, under each name that they go by. */
  private final Map<String, Node> up = new HashMap<>();

  /** Takes reports by the addresses that gave them. */
  SeedSurvey(Admin admin, Map<String, NodeReport> named) {
    this.admin = admin;
    named.forEach((address, report) -> add(askSeeds(address, report).join()));
    for (List<String> next = newSeeds(); !next.isEmpty(); next = newSeeds()) {
      seeds.addAll(next);
      List<CompletableFuture<Optional<Node>>> answers =
          next.stream().filter(seed -> !up.containsKey(seed)).map(this::ask).toList();
      answers.forEach(answer -> answer.join().ifPresent(this::add));
    }
  }

  boolean foundCluster() {
    return up.values().stream().anyMatch(node -> node.report.clusterId() != 0);
  }

  /** Why no cluster may be founded now, naming the seeds at fault. */
  Optional<String> obstacle() {
    List<String> silent = seeds.stream().filter(seed -> !up.containsKey(seed)).toList();
    if (seeds.isEmpty()) {
      return Optional.empty();
    } else if (2 * silent.size() >= seeds.size()) {
      return Optional.of(
          "most seeds must answer, as they may be in a cluster, and these don't: "
              + String.join(", ", silent));
    } else if (silent.contains(seeds.first())) {
      return Optional.of(
          "only the first seed may found it, and %s doesn't answer. Start it, or take it out of every node's --seeds"
              .formatted(seeds.first()));
    }
    SortedMap<String, String> firsts = new TreeMap<>();
    seeds.stream().filter(up::containsKey).forEach(seed -> firsts.put(seed, firstSeedOf(seed)));
    return firsts.entrySet().stream()
        .filter(first -> !isFirstSeed(first.getValue()))
        .findFirst()
        .map(
            first ->
                "the first seed is %s, but to %s it is %s. Give every node the same --seeds"
                    .formatted(seeds.first(), first.getKey(), first.getValue()));
  }

  /** Where to give the order if there is no {@link #obstacle}. Empty if the nodes have no seeds. */
  Optional<String> founder() {
    return seeds.stream().findFirst().map(up::get).map(Node::reachedAt);
  }

  /** A seed need not list itself. */
  private String firstSeedOf(String seed) {
    return Stream.concat(Stream.of(seed), Objects.requireNonNull(up.get(seed)).seeds.stream())
        .sorted()
        .findFirst()
        .orElseThrow();
  }

  private boolean isFirstSeed(String name) {
    Node node = up.get(name);
    return node != null
        && node.report.id() == Objects.requireNonNull(up.get(seeds.first())).report.id();
  }

  private List<String> newSeeds() {
    return up.values().stream()
        .flatMap(node -> node.seeds.stream())
        .filter(seed -> !seeds.contains(seed))
        .distinct()
        .toList();
  }

  private void add(Node node) {
    up.put(node.reachedAt, node);
    up.putIfAbsent(node.report.address(), node);
  }

  private CompletableFuture<Optional<Node>> ask(String address) {
    return admin
        .describe(address)
        .thenCompose(report -> askSeeds(address, report))
        .handle((node, silence) -> Optional.ofNullable(node));
  }

  private CompletableFuture<Node> askSeeds(String address, NodeReport report) {
    return admin.seeds(address).thenApply(itsSeeds -> new Node(address, report, itsSeeds));
  }
}
