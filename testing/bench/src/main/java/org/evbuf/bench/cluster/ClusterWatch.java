package org.evbuf.bench.cluster;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.evbuf.bench.check.Checker;
import org.evbuf.bench.load.RunClock;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.Hit;
import org.evbuf.bench.workload.Trigger;
import org.evbuf.bench.workload.Workload;
import org.evbuf.client.Admin;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.jspecify.annotations.Nullable;

/**
 * Asks every node about itself a few times a second, to aim faults and for the report's figures on
 * balance and repair. It doesn't rely on the controller, which a fault may have taken down.
 */
public final class ClusterWatch implements AutoCloseable {
  private static final long ANSWER_WAIT_MS = 1000;
  private static final long BUSY_WINDOW_NANOS = 1_000_000_000;

  /** An isolated node's loss shows only once its peers have given up on it. */
  private static final long NOTICE_US = 5_000_000;

  private static final Duration SETTLING = Duration.ofSeconds(30);

  private final Admin admin;
  private final DelayWatch delays;
  private final ConditionWatch conditions = new ConditionWatch();
  private final MilestoneWatch milestones = new MilestoneWatch();
  private final Thread thread = new Thread(this::surveyUntilInterrupted, "bench-watch");
  private final Deque<Survey> recent = new ArrayDeque<>();
  private final Map<String, NodeReport> lastReports = new HashMap<>();
  private final Map<String, Long> claimRequests = new HashMap<>();
  private final List<Shortage> shortages = new ArrayList<>();
  private volatile ClusterMap map = ClusterMap.NONE;
  private CompletableFuture<?> mapCall = CompletableFuture.completedFuture(null);
  private @Nullable Long shortSinceNanos;
  private long countFromNanos = System.nanoTime();
  private long elections;
  private long syncs;
  private long[] mostStoredBytes = {};

  /** A time in which some group lacked a copy. */
  private record Shortage(long fromNanos, long toNanos) {}

  public ClusterWatch(Admin admin) {
    this.admin = admin;
    delays = new DelayWatch(admin);
    recent.add(new Survey(System.nanoTime(), map, Map.of()));
    thread.setDaemon(true);
    thread.start();
  }

  private void surveyUntilInterrupted() {
    try {
      while (true) {
        long nanos = System.nanoTime();
        add(survey(nanos));
        // Asking must stay a small part of the work of many nodes.
        long everyMs = Math.min(1000, Math.max(200, 10L * map.nodes().size()));
        TimeUnit.NANOSECONDS.sleep(nanos + everyMs * 1_000_000 - System.nanoTime());
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private Survey survey(long nanos) {
    if (mapCall.isDone()) {
      mapCall = admin.map().thenAccept(latest -> map = latest);
    }
    ClusterMap known = map;
    Map<String, NodeReport> reports = new ConcurrentHashMap<>();
    CompletableFuture<?>[] calls =
        known.nodes().stream()
            .map(ClusterMap.Node::address)
            .distinct()
            .map(
                address ->
                    admin.describe(address).thenAccept(report -> reports.put(address, report)))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls)
        .orTimeout(ANSWER_WAIT_MS, TimeUnit.MILLISECONDS)
        .exceptionally(someAreSilent -> null)
        .join();
    Map<String, NodeReport> answered = Map.copyOf(reports);
    answered.forEach(delays::onReport);
    return new Survey(nanos, known, answered);
  }

  private synchronized void add(Survey survey) {
    if (survey.nanos() - countFromNanos > 0) {
      count(survey);
    }
    milestones.add(survey);
    lastReports.putAll(survey.reports());
    while (recent.size() > 1
        && survey.nanos() - recent.getFirst().nanos() > BUSY_WINDOW_NANOS * 1.1) {
      recent.removeFirst();
    }
    recent.add(survey);
    notifyAll();
  }

  private int countedMs(long nanos) {
    return (int) TimeUnit.NANOSECONDS.toMillis(nanos - countFromNanos);
  }

  private void count(Survey survey) {
    conditions.add(survey, countedMs(survey.nanos()), countedMs(System.nanoTime()));
    survey
        .reports()
        .forEach(
            (address, report) -> {
              NodeReport before = lastReports.get(address);
              claimRequests.merge(
                  address,
                  Survey.growth(before, report, NodeReport.Counters::claimRequests),
                  Long::sum);
              elections += Survey.growth(before, report, NodeReport.Counters::electionsWon);
              syncs += Survey.growth(before, report, NodeReport.Counters::syncs);
            });
    if (LongStream.of(survey.storedBytes()).sum() > LongStream.of(mostStoredBytes).sum()) {
      mostStoredBytes = survey.storedBytes();
    }
    if (shortSinceNanos == null && survey.lacksCopies()) {
      shortSinceNanos = survey.nanos();
    } else if (shortSinceNanos != null && survey.whole()) {
      // One survey alone may have met a slow answer, or a replica on the move.
      if (recent.getLast().nanos() != shortSinceNanos) {
        shortages.add(new Shortage(shortSinceNanos, survey.nanos()));
      }
      shortSinceNanos = null;
    }
  }

  /** Forgets what happened before this clock's start. */
  public synchronized void countFrom(RunClock clock) {
    countFromNanos = clock.startNanos();
    delays.countFromNow();
    conditions.take();
    claimRequests.clear();
    shortages.clear();
    shortSinceNanos = null;
    elections = 0;
    syncs = 0;
    mostStoredBytes = new long[0];
  }

  /** Forms a cluster of so many nodes on the one at {@code seed}. */
  public CompletableFuture<Void> form(String seed, int nodes, Workload.Cluster wanted) {
    int replicas = wanted.replicasOn(nodes);
    return admin.form(
        seed, new ClusterMap.Shape(nodes, replicas, ClusterMap.Shape.DEFAULT_GROUPS_PER_NODE));
  }

  /** Waits until every group has an owner and all its copies, and every node is warm. */
  public boolean awaitReady(Duration patience) throws InterruptedException {
    return await(
        survey ->
            survey.whole()
                && survey.reports().values().stream()
                    .noneMatch(report -> report.gauges().warming()),
        patience);
  }

  /** The runs that hold events. */
  public synchronized Set<Long> busyRuns() {
    return recent.getLast().reports().values().stream()
        .flatMap(report -> report.runs().stream())
        .filter(run -> run.ledger().held() > 0)
        .map(NodeReport.Run::run)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private synchronized boolean await(Predicate<Survey> wanted, Duration patience)
      throws InterruptedException {
    long fromNanos = System.nanoTime();
    while (recent.getLast().nanos() - fromNanos < 0 || !wanted.test(recent.getLast())) {
      long leftNanos = fromNanos + patience.toNanos() - System.nanoTime();
      if (leftNanos <= 0) {
        return false;
      }
      TimeUnit.NANOSECONDS.timedWait(this, leftNanos);
    }
    return true;
  }

  /** The bytes that the node was put in about the last second. */
  synchronized long recentPutBytes(String address) {
    NodeReport now = recent.getLast().reports().get(address);
    return now == null
        ? 0
        : Survey.growth(
            recent.getFirst().reports().get(address), now, NodeReport.Counters::putBytes);
  }

  synchronized String controllerLeader() {
    return recent.getLast().controllerLeader();
  }

  synchronized List<Integer> groupsStoppedBy(Set<String> lost, Set<String> lostBefore) {
    return recent.getLast().groupsStoppedBy(lost, lostBefore);
  }

  /** When the clock of this node's machine read so, by the run's. */
  long timeUs(String address, long epochMs, RunClock clock) {
    return delays.timeUs(address, epochMs, clock);
  }

  /** Gives the drained nodes up to 30 s to empty and to finish repairs, and sums up. */
  public ClusterFigures settle(
      RunClock clock, List<Workload.Fault> faults, @Nullable List<Hit> hits)
      throws InterruptedException {
    return sumUp(clock, faults, hits, SETTLING);
  }

  /** Likewise, for so long. */
  public synchronized ClusterFigures sumUp(
      RunClock clock, List<Workload.Fault> faults, @Nullable List<Hit> hits, Duration patience)
      throws InterruptedException {
    ClusterFigures.Delays delayed = delays.finish(clock, conditions.take());
    ClusterFigures.Work work = delays.work(syncs);
    await(
        survey ->
            survey.fullestPermille().orElse(Integer.MAX_VALUE) <= Checker.DRAINED_PERMILLE
                && (shortSinceNanos == null
                    || survey.reports().size() < survey.map().shape().replicas()),
        patience);
    OptionalInt fillPermille = recent.getLast().fullestPermille();
    Double repairS =
        shortSinceNanos != null
            ? null
            : shortages.stream()
                .map(shortage -> lengthS(shortage, clock, faults))
                .max(Double::compare)
                .orElse(null);
    return new ClusterFigures(
        fillPermille.isPresent() ? fillPermille.getAsInt() : null,
        busiestOverMean(claimRequests.values().stream().mapToLong(Long::longValue).toArray()),
        busiestOverMean(mostStoredBytes),
        repairS,
        shortSinceNanos != null,
        elections,
        delayed,
        milestones.by(clock),
        hits,
        work);
  }

  /** From the fault that caused it, if the workload has one just before. */
  private static double lengthS(Shortage shortage, RunClock clock, List<Workload.Fault> faults) {
    long seenUs = clock.timeUs(shortage.fromNanos);
    long fromUs =
        faults.stream()
            .mapToLong(fault -> Trigger.micros(fault.atS()))
            .filter(atUs -> atUs <= seenUs && seenUs - atUs < NOTICE_US)
            .max()
            .orElse(seenUs);
    return (clock.timeUs(shortage.toNanos) - fromUs) / 1e6;
  }

  private static @Nullable Double busiestOverMean(long[] byNode) {
    LongSummaryStatistics all = LongStream.of(byNode).summaryStatistics();
    return all.getSum() == 0 ? null : all.getMax() / all.getAverage();
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
