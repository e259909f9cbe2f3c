package org.evbuf.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.client.Admin;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;

/** Takes started nodes to a cluster in which runs can be opened. */
final class Formation {
  private static final long POLL_MS = 100;

  /** Nodes report once a second. */
  private static final long FRESH_MS = 2_000;

  private final Admin admin;
  private final List<String> addresses;
  private final long deadlineNs;
  private final Runnable eachPoll;

  /** The addresses at which nodes have answered, by their ids. */
  private final Map<Long, String> reachedAt = new HashMap<>();

  /** {@code eachPoll} may throw, to end a wait that has become hopeless. */
  Formation(Admin admin, List<String> addresses, Duration patience, Runnable eachPoll) {
    this.admin = admin;
    this.addresses = addresses;
    this.deadlineNs = System.nanoTime() + patience.toNanos();
    this.eachPoll = eachPoll;
  }

  /** Waits until every node answers: one that didn't might be in a cluster already. */
  List<NodeReport> awaitNodes() throws InterruptedException {
    return awaitNodes(address -> false, address -> false);
  }

  /** As {@link #awaitNodes()}, but for those that were declared lost, which never answer. */
  List<NodeReport> awaitMembers() throws InterruptedException {
    return awaitMembersBut(address -> false);
  }

  /** Nor does it wait for a node whose process has ended. */
  List<NodeReport> awaitMembersBut(Predicate<String> ended) throws InterruptedException {
    return awaitNodes(ended, address -> NodeNames.isLost(admin.map().join(), address));
  }

  private List<NodeReport> awaitNodes(Predicate<String> ended, Predicate<String> excused)
      throws InterruptedException {
    List<NodeReport> reports = new ArrayList<>();
    for (String address : addresses) {
      await(
          "the node at " + address + " doesn't answer",
          () -> {
            if (ended.test(address)) {
              return Optional.empty();
            }
            try {
              NodeReport report = admin.describe(address).join();
              reports.add(report);
              reachedAt.put(report.id(), address);
            } catch (CompletionException silence) {
              if (!excused.test(address)) {
                throw silence;
              }
              Output.note(address + " was declared lost, and is idle until its folder is emptied");
            }
            return Optional.empty();
          });
    }
    return reports;
  }

  /** Forms a cluster, unless the nodes are in one. Returns whether it did. */
  boolean formOnce(List<NodeReport> reports, ClusterMap.Shape shape) throws InterruptedException {
    long clusters =
        reports.stream().map(NodeReport::clusterId).filter(id -> id != 0).distinct().count();
    if (clusters > 1) {
      throw new Failure("these nodes belong to " + clusters + " different clusters");
    }
    if (clusters == 1) {
      return false;
    }
    List<String> zones = reports.stream().map(NodeReport::zone).distinct().toList();
    if (zones.size() < shape.replicas()) {
      throw new Failure(
          ("%d replicas need nodes in as many zones, and the nodes named are in %d: %s. A node's"
                  + " zone is its host name unless --zone sets it")
              .formatted(shape.replicas(), zones.size(), String.join(", ", zones)));
    }
    SeedSurvey seeds = awaitSeeds(reports);
    if (seeds.foundCluster()) {
      return false;
    }
    String founder = seeds.founder().orElse(addresses.get(0));
    try {
      admin.form(founder, shape).join();
      return true;
    } catch (CompletionException failure) {
      if (EvbufException.of(failure).answer() != Answer.INVALID
          || admin.describe(founder).join().clusterId() == 0) {
        throw failure;
      }
      return false;
    }
  }

  private SeedSurvey awaitSeeds(List<NodeReport> reports) throws InterruptedException {
    Map<String, NodeReport> named =
        reports.stream()
            .collect(Collectors.toMap(node -> reachedAt.get(node.id()), node -> node, (a, b) -> a));
    AtomicReference<SeedSurvey> last = new AtomicReference<>();
    await(
        "no cluster was formed",
        () -> {
          SeedSurvey seeds = new SeedSurvey(admin, named);
          last.set(seeds);
          return seeds.foundCluster() ? Optional.empty() : seeds.obstacle();
        });
    return Objects.requireNonNull(last.get());
  }

  /** Waits until the controller has heard from these nodes and every group's owner, all warm. */
  void awaitReady(List<NodeReport> nodes) throws InterruptedException {
    await("the cluster is not ready", () -> obstacle(admin.status().join(), nodes));
  }

  private static Optional<String> obstacle(ClusterStatus status, List<NodeReport> nodes) {
    ClusterMap map = status.map();
    if (status.controller() == 0) {
      return Optional.of("the controller has no majority");
    }
    if (map.groups().size() <= 1) {
      return Optional.of(
          "%d of %d nodes have joined; check the others' --seeds"
              .formatted(map.nodes().size(), map.shape().nodes()));
    }
    List<NodeReport> fresh =
        status.nodes().stream()
            .filter(heard -> heard.ageMs() < FRESH_MS)
            .map(Reply.Heard::report)
            .toList();
    for (NodeReport node : nodes) {
      if (fresh.stream().noneMatch(report -> report.address().equals(node.address()))) {
        return Optional.of(node.address() + " has not joined; check its --seeds");
      }
    }
    Optional<String> warming = warming(fresh.stream());
    if (warming.isPresent()) {
      return warming;
    }
    long owned =
        fresh.stream()
            .flatMap(report -> report.replicas().stream())
            .filter(NodeReport.Replica::owner)
            .map(NodeReport.Replica::group)
            .distinct()
            .count();
    return owned < map.groups().size()
        ? Optional.of("no owner for " + Values.count(map.groups().size() - owned, "group"))
        : Optional.empty();
  }

  /** Names a node that doesn't run at full speed yet, if there is one. */
  static Optional<String> warming(Stream<NodeReport> reports) {
    return reports
        .filter(report -> report.gauges().warming())
        .findFirst()
        .map(report -> report.address() + " is warming up");
  }

  /** Polls until {@code obstacle} names none. */
  void await(String complaint, Supplier<Optional<String>> obstacle) throws InterruptedException {
    while (true) {
      eachPoll.run();
      Optional<String> reason;
      try {
        reason = obstacle.get();
      } catch (CompletionException failure) {
        EvbufException refusal = EvbufException.of(failure);
        if (refusal.answer().refusesClient()) {
          throw refusal;
        }
        reason = Optional.of(refusal.detail());
      }
      if (reason.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNs > 0) {
        throw new Failure(complaint + ": " + reason.get());
      }
      Thread.sleep(POLL_MS);
    }
  }
}
