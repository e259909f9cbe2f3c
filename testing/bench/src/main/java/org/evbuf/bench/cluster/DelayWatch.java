package org.evbuf.bench.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.Conditions;
import org.evbuf.bench.record.Decided;
import org.evbuf.bench.record.Election;
import org.evbuf.client.Admin;
import org.evbuf.monitor.TurnTimes;
import org.evbuf.protocol.Delays;
import org.evbuf.protocol.ElectionStages;
import org.evbuf.protocol.NodeDecision;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.SentCounts;

/**
 * Collects the nodes' elections, decisions and turns as a run goes, since a node that is killed
 * forgets them.
 */
final class DelayWatch {
  private static final long ASK_EVERY_NANOS = 5_000_000_000L;
  private static final int LAST_ANSWER_WAIT_S = 2;

  private final Admin admin;
  private final Map<String, Watched> nodes = new HashMap<>();
  private final Map<Long, String> addresses = new HashMap<>();
  private long countFromNanos = System.nanoTime();

  private static final class Watched {
    final Set<ElectionStages> elections = new HashSet<>();
    final Set<NodeDecision> decisions = new HashSet<>();
    long askedNanos;
    long electionsWon;
    List<Long> turns = List.of();
    List<Long> countedTurns = List.of();
    SentCounts sent = SentCounts.NONE;
    SentCounts countedSent = SentCounts.NONE;
    long quickestRoundTripNanos = Long.MAX_VALUE;

    /** What {@link System#nanoTime} would have been here when the node's clock read 0. */
    long clockZeroNanos;
  }

  DelayWatch(Admin admin) {
    this.admin = admin;
  }

  /** Asks a node now and then, and whenever it has won an election. */
  synchronized void onReport(String address, NodeReport report) {
    addresses.put(report.id(), address);
    Watched node = nodes.get(address);
    long won = report.counters().electionsWon();
    if (node == null
        || won != node.electionsWon
        || System.nanoTime() - node.askedNanos > ASK_EVERY_NANOS) {
      nodes.computeIfAbsent(address, unused -> new Watched()).electionsWon = won;
      var unused = ask(address);
    }
  }

  /** Counts turns from an answer that is asked for now. */
  synchronized void countFromNow() {
    nodes.values().forEach(node -> node.countedTurns = List.of());
    countFromNanos = System.nanoTime();
    var unused = askAll();
  }

  private synchronized CompletableFuture<Void> askAll() {
    return CompletableFuture.allOf(
        nodes.keySet().stream().map(this::ask).toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> ask(String address) {
    Watched node = nodes.computeIfAbsent(address, unused -> new Watched());
    long askedNanos = System.nanoTime();
    node.askedNanos = askedNanos;
    return CompletableFuture.allOf(
        admin.clockMs(address).thenAccept(clockMs -> onClock(node, clockMs, askedNanos)),
        admin.delays(address).thenAccept(delays -> onDelays(node, delays, askedNanos)));
  }

  private synchronized void onClock(Watched node, long clockMs, long askedNanos) {
    long roundTripNanos = System.nanoTime() - askedNanos;
    if (roundTripNanos < node.quickestRoundTripNanos) {
      node.quickestRoundTripNanos = roundTripNanos;
      node.clockZeroNanos = askedNanos + roundTripNanos / 2 - clockMs * 1_000_000;
    }
  }

  private synchronized void onDelays(Watched node, Delays delays, long askedNanos) {
    node.elections.addAll(delays.elections());
    node.decisions.addAll(delays.decisions());
    List<Long> before = node.turns;
    List<Long> counted = node.countedTurns;
    List<Long> now = delays.turnsByCpuMs();
    node.turns = now;
    SentCounts sentSince = delays.sent().since(node.sent);
    node.sent = delays.sent();
    if (askedNanos - countFromNanos < 0) {
      return;
    }
    node.countedSent = counted.isEmpty() ? SentCounts.NONE : node.countedSent.plus(sentSince);
    boolean restarted =
        IntStream.range(0, before.size()).anyMatch(ms -> now.get(ms) < before.get(ms));
    node.countedTurns =
        IntStream.range(0, now.size())
            .mapToObj(
                ms ->
                    counted.isEmpty()
                        ? 0
                        : counted.get(ms) + now.get(ms) - (restarted ? 0 : before.get(ms)))
            .toList();
  }

  /** When the clock of this node read so, by the run's. */
  synchronized long timeUs(String address, long clockMs, RunClock clock) {
    Watched node = nodes.get(address);
    return node == null || node.quickestRoundTripNanos == Long.MAX_VALUE
        ? 1000 * (clockMs - clock.startEpochMs())
        : clock.timeUs(node.clockZeroNanos + clockMs * 1_000_000);
  }

  /** As of the last answers. */
  synchronized ClusterFigures.Work work(long syncs) {
    return new ClusterFigures.Work(
        syncs,
        nodes.values().stream().flatMap(node -> node.countedTurns.stream()).reduce(0L, Long::sum),
        SentCounts.sum(nodes.values().stream().flatMap(node -> node.countedSent.kinds().stream())));
  }

  /** Asks once more, and gives what happened since this clock's start. */
  ClusterFigures.Delays finish(RunClock clock, Conditions conditions) {
    askAll()
        .orTimeout(LAST_ANSWER_WAIT_S, TimeUnit.SECONDS)
        .exceptionally(someAreSilent -> null)
        .join();
    synchronized (this) {
      List<Election> elections =
          nodes.entrySet().stream()
              .flatMap(
                  node ->
                      node.getValue().elections.stream()
                          .map(
                              won ->
                                  new Election(
                                      node.getKey(),
                                      timeUs(node.getKey(), won.beganMs(), clock),
                                      won)))
              .filter(election -> election.servedUs() >= 0)
              .sorted(Comparator.comparingLong(Election::servedUs))
              .toList();
      List<Decided> decisions = new ArrayList<>();
      nodes.forEach(
          (address, node) ->
              node.decisions.forEach(
                  made ->
                      decisions.add(
                          new Decided(address, timeUs(address, made.atMs(), clock), made))));
      decisions.removeIf(each -> each.atUs() < 0);
      return new ClusterFigures.Delays(
          elections,
          decisions,
          TurnTimes.of(nodes.values().stream().map(node -> node.countedTurns).toList()),
          Map.copyOf(addresses),
          conditions);
    }
  }
}
