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
 * @param connecting samples of its process from before and after its readouts first connected
 * @param usage of its own process, from the start on
 * @param cluster from share 0 only
 */
public record ShareRecord(
    Workload workload,
    Share share,
    long startEpochMs,
    Clock clock,
    long endUs,
    Ending ending,
    List<RunHistory> runs,
    Totals totals,
    UsageLog connecting,
    UsageLog usage,
    @Nullable ClusterFigures cluster) {
  /** How far it got. */
  public enum Ending {
    BY_ITSELF,
    /** It was told to end once its puts had their answers. */
    DRAIN_CUT,
    /** It was told to end earlier. A put that is not on its record may then be unsaved. */
    LOAD_CUT
  }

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
        workload,
        share,
        startEpochMs,
        clock,
        endUs,
        ending,
        others,
        totals,
        connecting,
        usage,
        cluster);
  }

  public ShareRecord with(ClusterFigures figures) {
    return new ShareRecord(
        workload,
        share,
        startEpochMs,
        clock,
        endUs,
        ending,
        runs,
        totals,
        connecting,
        usage,
        figures);
  }
}
