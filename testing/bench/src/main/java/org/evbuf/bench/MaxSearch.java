package org.evbuf.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.workload.LoadLimitException;
import org.jspecify.annotations.Nullable;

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
    Report last = null;
    while (true) {
      try {
        last = runner.run(scale);
        trials.add(new Report.Trial(scale, last.eventsPerS(), last.lossless(), last.shortfalls()));
        if (!last.violations().isEmpty()) {
          return withTrials(last, best, trials);
        } else if (last.lossless()) {
          best = last;
          passed = scale;
        } else {
          failed = scale;
        }
      } catch (LoadLimitException e) {
        trials.add(
            new Report.Trial(scale, 0, false, List.of("Stopped, as " + e.getMessage() + ".")));
        failed = scale;
      }
      if (failed <= passed * PRECISION
          || passed >= ceiling
          || (best == null && trials.size() > MAX_HALVINGS)) {
        if (last == null) {
          throw new LoadLimitException("it can't make even a scale of " + scale);
        }
        return withTrials(best == null ? last : best, best, trials);
      }
      scale = Double.isInfinite(failed) ? Math.min(2 * passed, ceiling) : (passed + failed) / 2;
    }
  }

  private static Report withTrials(Report shown, @Nullable Report best, List<Report.Trial> trials) {
    Report.Local local = shown.local();
    return shown.with(
        new Report.Local(
            local.scale(),
            best == null ? 0 : best.eventsPerS(),
            trials,
            local.faults(),
            local.nodeDeaths()));
  }
}
