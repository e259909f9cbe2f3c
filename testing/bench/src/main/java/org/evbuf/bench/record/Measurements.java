package org.evbuf.bench.record;

import java.util.List;
import java.util.Objects;
import org.evbuf.bench.workload.Workload;

/**
 * What could be gathered of a run. Unlike a {@link History}, it may lack all shares but one.
 *
 * @param nodeUsage the samples of each node process whose machine answered
 */
public record Measurements(
    List<ShareRecord> shares, List<UsageLog> nodeUsage, ClusterFigures cluster) {
  public static Measurements of(History history) {
    return new Measurements(
        history.shares(), history.nodeUsage(), Objects.requireNonNull(history.leader().cluster()));
  }

  public Workload workload() {
    return shares.get(0).workload();
  }

  public long startEpochMs() {
    return shares.get(0).startEpochMs();
  }

  /** By the run's clock. */
  public long endMs() {
    return shares.stream().mapToLong(ShareRecord::endUs).max().orElseThrow() / 1000;
  }

  public int plannedShares() {
    return shares.get(0).share().count();
  }

  /** Those whose records have the answers to all their puts. */
  public List<ShareRecord> completeShares() {
    return shares.stream().filter(share -> share.ending() != ShareRecord.Ending.LOAD_CUT).toList();
  }

  public List<Hit> hits() {
    return Objects.requireNonNullElse(cluster.hits(), List.of());
  }

  public long count(Totals.Count count) {
    return shares.stream().mapToLong(share -> share.totals().count(count)).sum();
  }
}
