package org.evbuf.bench.time;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.evbuf.bench.record.Measurements;
import org.evbuf.bench.record.SavedSamples;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.bench.record.WaitPart;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.report.Traffic;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Plan;
import org.jspecify.annotations.Nullable;

/**
 * Where a run's time went. It needs no check of the records, and is quick at any size.
 * journal/measurements/measuring-where-time-goes.md says how each figure is measured.
 *
 * @param measuredNodes those whose machines gave their samples
 * @param measuredShares those that had all their puts answered, and handed in their records
 * @param eventsSavedWhole from a sample in a large run; by the measured shares alone, and null
 *     without one
 */
public record TimeReport(
    String workload,
    int nodes,
    int measuredNodes,
    int shares,
    int measuredShares,
    long eventsTriggered,
    @Nullable Long eventsSavedWhole,
    long refusedPuts,
    long unknownPuts,
    double savedMbPerS,
    Traffic traffic,
    List<Phase> phases) {
  /** Its place in a report's JSON. */
  private static final String FIELD = "time";

  /**
   * One phase. Its times count from its start, and are null if the run ended first.
   *
   * @param ofNodes whether its machines are nodes, or else the load's
   * @param nodesWithoutIdlingS how long the nodes' work in it would have taken with no core idle
   * @param nodesPercent up to {@code ninetyS}, as is {@code loadPercent}
   * @param awaited the nodes for which the most puts waited over a second, or in vain
   */
  public record Phase(
      String name,
      double fromS,
      boolean ofNodes,
      int machines,
      long unfinished,
      @Nullable Double halfS,
      @Nullable Double ninetyS,
      @Nullable Double lastS,
      @Nullable Double nodesWithoutIdlingS,
      Calls calls,
      Map<TimeUse, Double> nodesPercent,
      Map<TimeUse, Double> loadPercent,
      List<Last> last,
      List<Awaited> awaited) {}

  /** A wait is null if there was no such call. A claim's includes waiting for an event. */
  public record Calls(
      long unsavedPuts,
      Report.@Nullable Spread putMs,
      Report.@Nullable Spread claimMs,
      Report.@Nullable Spread verdictMs,
      Map<WaitPart, Double> putWaitPercent) {}

  public record Last(@Nullable Double finishedS, Facts facts) {}

  public record Awaited(long puts, Facts facts) {}

  /**
   * One machine during a phase. Its figures are null if it wasn't sampled.
   *
   * @param troubles the faults that hit it, and how it looked if not fit
   * @param speed of its processor, over the median machine's
   * @param work the bytes that a node stored or a share sent, over the median machine's
   */
  public record Facts(
      String name,
      Why why,
      List<String> troubles,
      @Nullable Double stolenPercent,
      @Nullable Double idlePercent,
      @Nullable Double speed,
      @Nullable Double work) {}

  /** The first of these that the facts bear out. */
  public enum Why {
    A_FAULT,
    A_SLOWER_MACHINE,
    MORE_WORK,
    BUSY_LIKE_THE_REST,
    WAITING_FOR_OTHERS,
    UNKNOWN
  }

  public static TimeReport of(Measurements run) {
    Long whole =
        run.completeShares().stream()
            .map(share -> share.totals().saved())
            .reduce(SavedSamples::andByRun)
            .map(runs -> runs.stream().mapToLong(SavedSamples::events).sum())
            .orElse(null);
    return new TimeReport(
        run.workload().name(),
        run.workload().cluster().nodes(),
        (int) run.nodeUsage().stream().map(UsageLog::address).distinct().count(),
        run.plannedShares(),
        run.completeShares().size(),
        new Plan(run.workload()).events(),
        whole,
        run.count(Count.REFUSED_PUTS),
        run.count(Count.UNKNOWN_PUTS),
        Report.round(run.count(Count.SAVED_BYTES) / 1e6 / run.workload().seconds()),
        Traffic.of(run.shares(), run.nodeUsage()),
        Spans.of(run).stream().map(span -> new PhaseMeasure(run, span).phase()).toList());
  }

  /** As a report that has nothing else. */
  public void write(Path file) throws IOException {
    Report.writeJson(file, Map.of(FIELD, this));
  }

  /** From the file of a report. */
  public static TimeReport read(Path file) throws IOException {
    if (!Files.exists(file)) {
      throw new BenchException("there is no report " + file);
    }
    TimeReport time = Report.readField(file, FIELD, TimeReport.class);
    if (time == null) {
      throw new BenchException(file + " is no report, or one without the field " + FIELD);
    }
    return time;
  }
}
