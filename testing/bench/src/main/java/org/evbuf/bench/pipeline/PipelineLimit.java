package org.evbuf.bench.pipeline;

import java.util.List;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.evbuf.bench.record.Waits;
import org.evbuf.bench.report.Report;

/**
 * The search for the pipeline's highest steady rate.
 *
 * @param limitPerS the highest that it held, or 0
 * @param found whether a higher one failed. If none did, the true limit may lie far above
 */
public record PipelineLimit(double limitPerS, boolean found, List<Step> steps) {
  public static final PipelineLimit UNTRIED = new PipelineLimit(0, false, List.of());

  private static final double RISE = 1.15;

  /** Of the puts: those of a stalled machine or two, among hundreds. */
  private static final double MAY_BE_LATE = 0.01;

  /** The backlog may grow by this part of the input, and the workers may lack as much. */
  private static final double MAY_LAG = 0.05;

  /**
   * One steady rate.
   *
   * @param latePercent of the puts, which waited longer than a readout can
   * @param growthPercent of the input, by which the backlog grew from the second quarter to the
   *     last
   * @param readPercent of the input, which reached the workers
   */
  public record Step(
      double eventsPerS,
      boolean held,
      Report.Spread putMs,
      double latePercent,
      double growthPercent,
      double readPercent) {
    /** Its rate is what these threads really put. */
    public static Step of(List<Flowed> flows, int eventBytes, long lengthMs, long waitMs) {
      Histogram all = Waits.sum(flows.stream().flatMap(flow -> flow.waits().stream()));
      double puts = Math.max(1, flows.stream().mapToLong(Flowed::puts).sum());
      double bytes = Math.max(1, flows.stream().mapToLong(Flowed::putBytes).sum());
      double late = 1 - all.getCountBetweenValues(0, 1000 * waitMs) / puts;
      // The mean wait is the backlog, in seconds of input.
      double growth = (meanMs(flows, Flowed.PARTS - 1) - meanMs(flows, 1)) / (lengthMs / 2.0);
      double read = flows.stream().mapToLong(Flowed::readBytes).sum() / bytes;
      return new Step(
          Math.round(bytes / eventBytes * 1000 / lengthMs),
          late <= MAY_BE_LATE && growth <= MAY_LAG && read >= 1 - MAY_LAG,
          Report.Spread.of(all),
          Report.round(100 * late),
          Report.round(100 * growth),
          Report.round(100 * read));
    }

    private static double meanMs(List<Flowed> flows, int part) {
      return Waits.sum(flows.stream().map(flow -> flow.waits().get(part))).getMean() / 1000;
    }

    public String line() {
      return String.format(
          Locale.ROOT,
          "PIPELINE events_per_s=%.0f held=%s put_ms=%.0f/%.0f/%.0f late_percent=%.2f growth_percent=%.1f read_percent=%.1f",
          eventsPerS,
          held,
          putMs.p50(),
          putMs.p99(),
          putMs.max(),
          latePercent,
          growthPercent,
          readPercent);
    }
  }

  public PipelineLimit with(Step step) {
    return new PipelineLimit(
        step.held ? step.eventsPerS : limitPerS,
        !step.held && limitPerS > 0,
        Stream.concat(steps.stream(), Stream.of(step)).toList());
  }

  /** It halves the rate until one is held, and then rises until one is not. */
  public OptionalDouble after(double lastPerS) {
    return found
        ? OptionalDouble.empty()
        : OptionalDouble.of(lastPerS * (limitPerS > 0 ? RISE : 0.5));
  }
}
