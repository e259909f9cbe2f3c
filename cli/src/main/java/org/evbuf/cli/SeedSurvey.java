package org.evbuf.cli;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.NodeReport;

/**
 * Asks some nodes' seeds, and their seeds, whether a cluster may be founded, and by which.
 *
 * <p>Each seed votes for the first by name of its own seeds, whether or not that answers. The
 * founder has the most votes, and obeys only the first order. A command that misses some votes goes
 * on only if it has most of them, all alike. So no two commands form two clusters, whichever seeds
 * each can reach. Most seeds must answer in any case, since the founder may have been emptied while
 * the others are in a cluster.
 *
 * <p>A name stands for the node that answers other nodes under it, so it need not resolve here.
 */
final class SeedSurvey {
  private record Node(
      String reachedAt, NodeReport report, List<String> seeds, Map<String, String> seedAddresses) {}

  private final Admin admin;

  /** The nodes that have answered, by their own addresses and those that they were reached at. */
  private final Map<String, Node> up = new HashMap<>();

  /** Why the other addresses gave no answer. */
  private final Map<String, String> silences = new HashMap<>();

  private final SortedSet<String> seeds = new TreeSet<>();
  private final Map<String, String> seedAddresses = new HashMap<>();

  /** Takes reports by the addresses that gave them. */
  SeedSurvey(Admin admin, Map<String, NodeReport> named) {
    this.admin = admin;
    named.forEach((address, report) -> add(askSeeds(address, report).join()));
    for (List<String> next = unasked(); !next.isEmpty(); next = unasked()) {
      Map<String, CompletableFuture<Node>> answers = new TreeMap<>();
      next.forEach(address -> answers.put(address, ask(address)));
      answers.forEach(this::await);
    }
  }

  boolean foundCluster() {
    return up.values().stream().anyMatch(node -> node.report.clusterId() != 0);
  }

  /** Why no cluster may be founded now, naming the seeds at fault. */
  Optional<String> obstacle() {
    if (seeds.isEmpty()) {
      return Optional.empty();
    }
    List<Node> voters = voters();
    List<String> silent = seeds.stream().filter(this::silent).toList();
    if (mostSilentInOneList() >= voters.size()) {
      return Optional.of(
          "most seeds must answer, as they may be in a cluster, and these don't: "
              + silent.stream().map(this::withSilence).collect(joining(", ")));
    }
    Optional<String> silentFirst =
        Stream.concat(Stream.of(seeds.first()), voters.stream().map(this::voteOf))
            .filter(this::silent)
            .findFirst();
    if (silentFirst.isPresent()) {
      return Optional.of(
          "only the first seed may found it, and %s doesn't answer. Start it, or take it out of every node's --seeds"
              .formatted(withSilence(silentFirst.get())));
    }
    if (silent.isEmpty() && voters.stream().map(this::circleOf).distinct().count() == 1) {
      return Optional.empty();
    }
    Node one = voters.get(0);
    return voters.stream()
        .filter(other -> !nodeOf(voteOf(other)).equals(nodeOf(voteOf(one))))
        .findFirst()
        .map(
            other ->
                "the first seed is %s to %s, but %s to %s. Give every node the same --seeds"
                    .formatted(voteOf(one), one.reachedAt, voteOf(other), other.reachedAt));
  }

  /** Where to give the order if there is no {@link #obstacle}. Empty if the nodes have no seeds. */
  Optional<String> founder() {
    Map<Node, Long> votes =
        voters().stream().collect(groupingBy(voter -> nodeOf(voteOf(voter)), counting()));
    return votes.entrySet().stream()
        .max(
            Map.Entry.<Node, Long>comparingByValue()
                .thenComparing(tied -> tied.getKey().report.id(), Comparator.naturalOrder()))
        .map(winner -> winner.getKey().reachedAt);
  }

  private List<Node> voters() {
    return answering(seeds.stream()).distinct().toList();
  }

  /** A seed that doesn't list itself counts under its own address. */
  private String voteOf(Node voter) {
    SortedSet<String> names = new TreeSet<>(voter.seeds);
    if (answering(names.stream()).noneMatch(voter::equals)) {
      names.add(voter.report.address());
    }
    return names.first();
  }

  /** A node and its seeds. */
  private Set<Node> circleOf(Node node) {
    return Stream.concat(Stream.of(node), answering(node.seeds.stream())).collect(toSet());
  }

  /** Silent names in different lists may be one node's. */
  private long mostSilentInOneList() {
    return up.values().stream()
        .mapToLong(node -> node.seeds.stream().distinct().filter(this::silent).count())
        .max()
        .orElse(0);
  }

  private Stream<Node> answering(Stream<String> names) {
    return names.filter(name -> !silent(name)).map(this::nodeOf);
  }

  private boolean silent(String name) {
    return !up.containsKey(addressOf(name));
  }

  private Node nodeOf(String name) {
    return Objects.requireNonNull(up.get(addressOf(name)));
  }

  private String addressOf(String name) {
    return up.containsKey(name) ? name : seedAddresses.getOrDefault(name, name);
  }

  private String withSilence(String name) {
    return "%s (%s)"
        .formatted(
            name, Objects.requireNonNull(silences.get(addressOf(name))).replace(name + ": ", ""));
  }

  private List<String> unasked() {
    return seeds.stream()
        .filter(this::silent)
        .map(this::addressOf)
        .filter(address -> !silences.containsKey(address))
        .distinct()
        .toList();
  }

  private void await(String address, CompletableFuture<Node> answer) {
    try {
      add(answer.join());
    } catch (CompletionException silence) {
      silences.put(address, EvbufException.of(silence).detail());
    }
  }

  /** A node that is reached under several names is one node. */
  private void add(Node answer) {
    Node node =
        up.values().stream()
            .filter(known -> known.report.id() == answer.report.id())
            .findAny()
            .orElse(answer);
    up.put(answer.reachedAt, node);
    up.putIfAbsent(node.report.address(), node);
    seeds.addAll(node.seeds);
    seedAddresses.putAll(answer.seedAddresses);
  }

  private CompletableFuture<Node> ask(String address) {
    return admin.describe(address).thenCompose(report -> askSeeds(address, report));
  }

  private CompletableFuture<Node> askSeeds(String address, NodeReport report) {
    return admin
        .seeds(address)
        .thenCombine(
            admin.seedAddresses(address),
            (names, addresses) -> new Node(address, report, names, addresses));
  }
}
