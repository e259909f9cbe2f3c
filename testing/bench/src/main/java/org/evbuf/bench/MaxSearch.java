package org.evbuf.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.bench.report.Report;

/** Finds the highest lossless scale: doubles or halves until it has both sides, then bisects. */
final class MaxSearch {
  /** The search ends when the lowest failing scale is within this factor of the highest passing. */
  private static final double PRECISION = 1.05;

  private static final int MAX_HALVINGS = 6;

  /** Runs the workload at one scale. */
  interface Runner {
    Report run(double scale) throws IOException, InterruptedException;
  }

  private MaxSearch() {}

  /**
   * Returns the report of the best lossless trial; or of the last, if that had a violation or none
   * was lossless.
   *
   * @param ceiling the highest scale that may be tried
   */
  static Report find(double firstScale, double ceiling, Runner runner)
      throws IOException, InterruptedException {
    List<Report.Trial> trials = new ArrayList<>();
    Report best = null;
    double passed = 0;
    double failed = Double.POSITIVE_INFINITY;
    double scale = Math.min(firstScale, ceiling);
    while (true) {
      Report report = runner.run(scale);
      trials.add(
          new Report.Trial(scale, report.eventsPerS(), report.lossless(), report.shortfalls()));
      if (report.lossless() && report.violations().isEmpty()) {
        best = report;
        passed = scale;
      } else {
        failed = scale;
      }
      boolean narrow = failed <= passed * PRECISION || passed >= ceiling;
      if (narrow
          || !report.violations().isEmpty()
          || (best == null && trials.size() > MAX_HALVINGS)) {
        Report shown = best == null || !report.violations().isEmpty() ? report : best;
        Report.Local local = shown.local();
        return shown.with(
            new Report.Local(
                local.scale(),
                best == null ? 0 : best.eventsPerS(),
                trials,
                local.faults(),
                local.nodeDeaths()));
      }
      scale = Double.isInfinite(failed) ? Math.min(2 * passed, ceiling) : (passed + failed) / 2;
    }
  }
}
