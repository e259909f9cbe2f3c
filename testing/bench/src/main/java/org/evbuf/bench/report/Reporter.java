package org.evbuf.bench.report;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.evbuf.bench.check.Checker;
import org.evbuf.bench.check.JoinedRun;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.Hit;
import org.evbuf.bench.record.Measurements;
import org.evbuf.bench.record.ReadoutRecord;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Totals;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.record.Waits;
import org.evbuf.bench.time.TimeReport;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.Trigger;
import org.evbuf.bench.workload.Workload;
import org.evbuf.protocol.Answer;

/** Checks a history and works out its {@link Report}. */
public final class Reporter {
  /** At the workload's end, fewer than this many seconds of events may be waiting. */
  private static final double MAX_BACKLOG_S = 2;

  /** Puts due this long after a fault, or after its end, may still feel it. */
  private static final double AFTERMATH_S = 5;

  private static final double NORMAL_P99_MS = 1000;

  private final History history;
  private final Workload workload;
  private final Plan plan;
  private final Checker.Findings findings;
  private final Flow flow;
  private final long drainedUs;

  private Reporter(History history) {
    this.history = history;
    workload = history.leader().workload();
    plan = new Plan(workload);
    findings = Checker.check(plan, history);
    drainedUs = history.leader().endUs();
    flow = new Flow(plan, findings.runs(), drainedUs);
  }

  public static Report of(History history) {
    return new Reporter(history).report();
  }

  private Report report() {
    Report.Puts puts = puts();
    List<String> losses = losses(puts);
    List<String> shortfalls =
        new ArrayList<>(workload.expectRefusals() ? unmetRefusals(puts) : losses);
    if (!losses.isEmpty() && !workload.expectRefusals()) {
      shortfalls.addAll(SlowPuts.starvedShares(history));
    }
    List<Hit> hits = Objects.requireNonNull(history.leader().cluster()).hits();
    if (hits != null && hits.size() < workload.faults().size()) {
      shortfalls.add(
          "Only " + hits.size() + " of " + workload.faults().size() + " faults were carried out.");
    }
    if (history.endedIn(ShareRecord.Ending.DRAIN_CUT)) {
      shortfalls.add("The drain was cut short, so unfinished events don't count as violations.");
    }
    List<String> violations = findings.violations().sentences();
    Report.Claims claims =
        new Report.Claims(
            history.count(Count.CLAIMS),
            history.count(Count.STALE_ACTIONS),
            history.count(Count.LEASES_LOST),
            flow.readyToClaim(),
            flow.youngerThanOldest(),
            flow.backlogAtEnd(),
            flow.drainEventsPerS());
    List<Report.Second> timeline = timeline();
    return new Report(
        workload.name(),
        Saving.of(findings.runs(), workload.seconds()),
        workload.seed(),
        history.shares().size(),
        history.clockErrorUs() / 1e3,
        violations.isEmpty() && shortfalls.isEmpty(),
        losses.isEmpty(),
        violations,
        shortfalls,
        plan.events(),
        findings.finishedEvents(),
        Report.round(plan.eventsPerS()),
        puts,
        Traffic.of(history.shares(), history.nodeUsage()),
        claims,
        ResourceCosts.of(history, plan.events()),
        nodes(),
        delays(timeline),
        Report.Local.NONE,
        Overload.of(findings.runs().get(0), timeline),
        TimeReport.of(Measurements.of(history)),
        timeline,
        MachineTimeline.of(history, timeline.size()));
  }

  private Report.Puts puts() {
    Map<Answer, Long> unsaved = new EnumMap<>(Answer.class);
    readouts()
        .forEach(
            readout ->
                readout
                    .unsaved()
                    .forEach(
                        (answer, events) ->
                            unsaved.merge(answer, (long) events.gaps().length, Long::sum)));
    long longestUs = totals().mapToLong(Totals::longestPutWaitUs).max().orElseThrow();
    Histogram calm =
        Waits.sum(
            IntStream.range(0, putSeconds())
                .filter(this::outsideFaults)
                .boxed()
                .flatMap(this::putWaits));
    return new Report.Puts(
        history.count(Count.REFUSED_PUTS),
        history.count(Count.UNKNOWN_PUTS),
        unsaved,
        Report.Spread.of(Waits.sum(totals().map(Totals::putWaits)), longestUs),
        Report.Spread.of(calm, Math.min(longestUs, calm.getMaxValue())),
        Report.Spread.of(Waits.sum(totals().map(Totals::sendLags))),
        readouts().mapToLong(ReadoutRecord::longestStallUs).max().orElseThrow() / 1e3,
        Report.round(mostMemoryUsed()),
        history.count(Count.RETRIES),
        history.count(Count.CONFLICTS),
        history.count(Count.RANGE_READS),
        history.count(Count.FAILED_RANGE_READS));
  }

  private boolean outsideFaults(int second) {
    // A put that fell due just before a fault is still under way when it strikes.
    return workload.faults().stream()
        .noneMatch(
            fault ->
                second + 1 >= fault.atS() - 0.5
                    && second
                        < fault.atS()
                            + Objects.requireNonNullElse(fault.forS(), 0.0)
                            + AFTERMATH_S);
  }

  /** A sentence for each way in which the run was not lossless. */
  private List<String> losses(Report.Puts puts) {
    List<String> losses = new ArrayList<>();
    if (!puts.unsavedPuts().isEmpty()) {
      losses.add("Some first puts were not saved: " + puts.unsavedPuts() + ".");
    }
    losses.addAll(delays(plan, puts.putMs().max(), mostMemoryUsed(), flow.backlogAtEnd()));
    return losses;
  }

  /** Those of the ways that have to do with time. */
  public static List<String> delays(
      Plan plan, double longestPutMs, double memoryUsed, long backlogAtEnd) {
    Workload workload = plan.workload();
    List<String> losses = new ArrayList<>();
    if (longestPutMs > workload.readoutMemoryMs()) {
      losses.add(
          "A put waited " + longestPutMs + " ms, longer than " + workload.readoutMemoryMs() + ".");
    }
    if (memoryUsed > 1) {
      losses.add(
          "A readout had "
              + Report.round(memoryUsed)
              + " times as many unacknowledged bytes as its memory holds.");
    }
    double lastRateHz =
        workload.runs().stream()
            .filter(run -> run.stopS() == workload.seconds())
            .mapToDouble(Workload.Run::rateHz)
            .sum();
    if (backlogAtEnd >= MAX_BACKLOG_S * (lastRateHz > 0 ? lastRateHz : plan.eventsPerS())
        && backlogAtEnd > 0) {
      losses.add(
          backlogAtEnd + " events, 2 s of them or more, were ready and unclaimed at the end.");
    }
    return losses;
  }

  private List<String> unmetRefusals(Report.Puts puts) {
    if (puts.refusedPuts() == 0) {
      return List.of("No put was refused, though the workload expects refusals.");
    }
    long refusedUs = totals().mapToLong(Totals::firstRefusalUs).min().orElseThrow();
    // A whole new event, since a full buffer still takes the fragments of events already begun.
    boolean savedAgain =
        findings.runs().stream()
            .anyMatch(
                run ->
                    IntStream.range(
                            run.plan().trigger().countBefore(refusedUs), run.plan().events())
                        .anyMatch(run::savedAsSent));
    return savedAgain ? List.of() : List.of("No event was saved whole after the first refusal.");
  }

  private Report.Nodes nodes() {
    ClusterFigures cluster = Objects.requireNonNull(history.leader().cluster());
    Integer fillPermille = cluster.finalFillPermille();
    return new Report.Nodes(
        Report.roundOrNull(cluster.claimsBusiestOverMean()),
        Report.roundOrNull(cluster.storedBusiestOverMean()),
        Report.roundOrNull(cluster.repairS()),
        cluster.lackingCopies(),
        cluster.elections(),
        fillPermille == null ? null : fillPermille / 10.0);
  }

  private Report.Delays delays(List<Report.Second> timeline) {
    ClusterFigures cluster = Objects.requireNonNull(history.leader().cluster());
    BitSet abnormal = new BitSet();
    timeline.stream()
        .filter(each -> each.putMs().p99() >= NORMAL_P99_MS || each.unsaved() > 0)
        .forEach(each -> abnormal.set(each.second()));
    return new Report.Delays(
        PutCauses.of(Measurements.of(history)),
        SlowPuts.of(history),
        totals().map(totals -> totals.longestPutWaitUs() / 1000).toList(),
        Failovers.of(cluster, workload, putSeconds() - 1, second -> !abnormal.get(second)),
        Decisions.of(cluster),
        cluster.delays().turns());
  }

  private List<Report.Second> timeline() {
    int seconds = (int) (drainedUs / 1_000_000) + 1;
    long[] unsaved = unsavedBySecond(seconds, answer -> true);
    long[] unknown = unsavedBySecond(seconds, answer -> answer == Answer.UNKNOWN);
    return IntStream.range(0, seconds)
        .mapToObj(second -> second(second, unsaved[second], unknown[second]))
        .toList();
  }

  private long[] unsavedBySecond(int seconds, Predicate<Answer> counts) {
    long[] puts = new long[seconds];
    for (JoinedRun run : findings.runs()) {
      for (ReadoutRecord readout : run.readouts()) {
        IntConsumer count =
            index -> puts[(int) (run.plan().dueUs(readout.readout(), index) / 1_000_000)]++;
        readout.unsaved().entrySet().stream()
            .filter(byAnswer -> counts.test(byAnswer.getKey()))
            .forEach(byAnswer -> byAnswer.getValue().forEach(count));
      }
    }
    return puts;
  }

  private Report.Second second(int second, long unsaved, long unknown) {
    long endUs = Trigger.micros(second + 1);
    long startMs = history.leader().startEpochMs() + 1000L * second;
    long finished =
        totals()
            .map(Totals::finishedBySecond)
            .mapToLong(counts -> second < counts.length ? counts[second] : 0)
            .sum();
    return new Report.Second(
        second,
        plan.triggeredBefore(endUs) - plan.triggeredBefore(Trigger.micros(second)),
        Saving.wholeBetween(findings.runs(), Trigger.micros(second), endUs),
        finished,
        unsaved,
        unknown,
        Report.Spread.of(Waits.sum(putWaits(second))),
        Report.roundOrNull(Traffic.unreadMb(history.nodeUsage(), startMs, startMs + 1000)),
        flow.backlogAt(endUs));
  }

  private int putSeconds() {
    return history.leader().totals().putWaitsBySecond().size();
  }

  private Stream<byte[]> putWaits(int second) {
    return second < putSeconds()
        ? totals().map(totals -> totals.putWaitsBySecond().get(second))
        : Stream.empty();
  }

  private double mostMemoryUsed() {
    return readouts().mapToDouble(ReadoutRecord::memoryUsed).max().orElseThrow();
  }

  private Stream<Totals> totals() {
    return history.shares().stream().map(ShareRecord::totals);
  }

  private Stream<ReadoutRecord> readouts() {
    return findings.runs().stream().flatMap(run -> run.readouts().stream());
  }
}
