package org.evbuf.bench.record;

import java.util.List;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * All that one share adds to the verdict and the report.
 *
 * @param workload as it was run, with its scale and seed applied
 * @param endUs when its drain ended
 * @param usage of its own process, from the start on
 * @param cluster from share 0 only
 */
public record ShareRecord(
    Workload workload,
    Share share,
    long startEpochMs,
    Clock clock,
    long endUs,
    List<RunHistory> runs,
    Totals totals,
    UsageLog usage,
    @Nullable ClusterFigures cluster) {
  /**
   * What is known of a share's clock.
   *
   * @param leastErrorUs what the user wants allowed for, however well the clocks agree
   * @param checks from before the start and after the end
   */
  public record Clock(long leastErrorUs, List<ClockCheck> checks) {
    /** That of a share which has no other to differ from. */
    public static final Clock ALONE = new Clock(0, List.of());
  }

  ShareRecord withRuns(List<RunHistory> others) {
    return new ShareRecord(
        workload, share, startEpochMs, clock, endUs, others, totals, usage, cluster);
  }

  public ShareRecord with(ClusterFigures figures) {
    return new ShareRecord(
        workload, share, startEpochMs, clock, endUs, runs, totals, usage, figures);
  }
}
