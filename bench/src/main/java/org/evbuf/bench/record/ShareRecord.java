package org.evbuf.bench.record;

import java.util.List;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * All that one share adds to the verdict and the report.
 *
 * @param workload as it was run, with its scale and seed applied
 * @param clockErrorUs the most by which this share's clock may differ from another's
 * @param endUs when its drain ended
 * @param cluster from share 0 only
 */
public record ShareRecord(
    Workload workload,
    Share share,
    long startEpochMs,
    long clockErrorUs,
    long endUs,
    List<RunHistory> runs,
    Totals totals,
    long clientCpuMs,
    @Nullable ClusterFigures cluster) {
  public ShareRecord with(ClusterFigures figures) {
    return new ShareRecord(
        workload, share, startEpochMs, clockErrorUs, endUs, runs, totals, clientCpuMs, figures);
  }
}
