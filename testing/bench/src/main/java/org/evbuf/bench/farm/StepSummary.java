package org.evbuf.bench.farm;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import org.evbuf.bench.record.Measurements;
import org.evbuf.bench.record.ReadoutRecord;
import org.evbuf.bench.record.SavedSamples;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.report.PutCauses;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.report.Reporter;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * What one step has shown. Until it is {@code checked}, its verdict goes by the shares' counts
 * alone, and knows of no violation.
 *
 * @param playedS how long its readouts put
 * @param allSaved whether it was played to its end, and no put was unsaved
 * @param wholePerS from a sample in a large run, until it is checked
 */
public record StepSummary(
    double scale,
    double eventsPerS,
    double playedS,
    boolean checked,
    boolean ok,
    boolean lossless,
    boolean allSaved,
    double wholePerS,
    long refusedPuts,
    long unknownPuts,
    double longestPutMs,
    @Nullable Double repairS,
    long elections,
    int violations,
    List<String> shortfalls,
    List<String> putCauses) {

  public static StepSummary of(double scale, Coordinator.Result result) {
    Measurements run = result.run();
    Plan plan = new Plan(run.workload());
    long refused = run.count(Count.REFUSED_PUTS);
    long unknown = run.count(Count.UNKNOWN_PUTS);
    double longestMs =
        run.shares().stream().mapToLong(each -> each.totals().longestPutWaitUs()).max().orElse(0)
            / 1e3;
    List<String> shortfalls = new ArrayList<>();
    if (result.lostShares() != null) {
      shortfalls.add("The load was not whole, as " + result.lostShares() + ".");
    } else if (run.completeShares().size() < run.plannedShares()) {
      shortfalls.add("It was ended before its last put.");
    }
    if (refused + unknown > 0) {
      shortfalls.add(refused + unknown + " first puts were not saved.");
    }
    boolean allSaved = shortfalls.isEmpty();
    shortfalls.addAll(Reporter.delays(plan, longestMs, memoryUsed(run), backlog(run, plan)));
    boolean lossless = shortfalls.isEmpty();
    if (run.shares().stream().anyMatch(each -> each.ending() == ShareRecord.Ending.DRAIN_CUT)) {
      shortfalls.add("The drain was cut short.");
    }
    long whole =
        run.shares().stream()
            .map(share -> share.totals().saved())
            .reduce(SavedSamples::andByRun)
            .stream()
            .flatMap(List::stream)
            .mapToLong(SavedSamples::events)
            .sum();
    return new StepSummary(
        scale,
        Report.round(plan.eventsPerS()),
        Report.round(result.playedS()),
        false,
        shortfalls.isEmpty(),
        lossless,
        allSaved,
        Math.round(whole / result.playedS()),
        refused,
        unknown,
        longestMs,
        Report.roundOrNull(run.cluster().repairS()),
        run.cluster().elections(),
        0,
        shortfalls,
        PutCauses.of(run).stream().map(PutCauses.Count::sentence).toList());
  }

  private static double memoryUsed(Measurements run) {
    return run.shares().stream()
        .flatMap(share -> share.runs().stream())
        .flatMap(each -> each.readouts().stream())
        .mapToDouble(ReadoutRecord::memoryUsed)
        .max()
        .orElse(0);
  }

  /** No less than the true one, as it has all that is unfinished. 0 if the puts ended early. */
  private static long backlog(Measurements run, Plan plan) {
    Workload workload = run.workload();
    if (run.completeShares().size() < run.plannedShares()) {
      return 0;
    }
    long seconds = (long) Math.ceil(workload.seconds());
    return plan.events()
        - run.shares().stream()
            .flatMapToLong(each -> LongStream.of(each.totals().finishedBySecond()).limit(seconds))
            .sum();
  }

  public StepSummary checkedBy(Report report) {
    return new StepSummary(
        scale,
        eventsPerS,
        playedS,
        true,
        report.ok(),
        report.lossless(),
        allSaved,
        report.saving().wholePerS(),
        refusedPuts,
        unknownPuts,
        longestPutMs,
        repairS,
        elections,
        report.violations().size(),
        report.shortfalls(),
        putCauses);
  }

  public String line() {
    return String.format(
        Locale.ROOT,
        "STEP scale=%s events_per_s=%.0f played_s=%.0f checked=%s ok=%s lossless=%s all_saved=%s"
            + " whole_per_s=%.0f refused_puts=%d unknown_puts=%d longest_put_ms=%.0f repair_s=%s"
            + " elections=%d%s",
        scale,
        eventsPerS,
        playedS,
        checked,
        ok,
        lossless,
        allSaved,
        wholePerS,
        refusedPuts,
        unknownPuts,
        longestPutMs,
        repairS,
        elections,
        checked ? " violations=" + violations : "");
  }
}
