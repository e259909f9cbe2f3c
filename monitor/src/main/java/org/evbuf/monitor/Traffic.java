package org.evbuf.monitor;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts.Count;

/** The nodes' recent counts, summed over the same seconds: the last that all have reported. */
final class Traffic {
  private final long[][] bySecond = new long[Series.SECONDS][Count.KINDS];
  private final Map<Long, Series> bytesByNode = new HashMap<>();

  Traffic(Sample sample) {
    long commonEndMs =
        sample.reports().keySet().stream()
            .flatMap(node -> sample.fresh(node).stream())
            .filter(dated -> dated.report().recent().varints().length > 0)
            .mapToLong(Traffic::endMs)
            .min()
            .orElse(sample.atMs());
    // The last report of a node that is down still covers the seconds before it.
    for (Sample.Dated dated : sample.reports().values()) {
      add(dated.report(), Math.round((endMs(dated) - commonEndMs) / 1000.0));
    }
  }

  private static long endMs(Sample.Dated dated) {
    return dated.atMs() - dated.report().recent().ageMs();
  }

  private void add(NodeReport report, long secondsAhead) {
    long[][] own = report.recent().decode();
    long[] bytes = new long[Series.SECONDS];
    for (int second = 0; second < Series.SECONDS; second++) {
      long at = second + secondsAhead;
      if (at >= 0 && at < own.length) {
        long[] counts = own[(int) at];
        bytes[second] = counts[Count.BYTES.ordinal()];
        for (int kind = 0; kind < Count.KINDS; kind++) {
          bySecond[second][kind] += counts[kind];
        }
      }
    }
    bytesByNode.put(report.id(), new Series(bytes));
  }

  Series series(Count... kinds) {
    long[] sums = new long[Series.SECONDS];
    for (Count kind : kinds) {
      Arrays.setAll(sums, second -> sums[second] + bySecond[second][kind.ordinal()]);
    }
    return new Series(sums);
  }

  long total(Count kind) {
    return series(kind).sum(Series.SECONDS);
  }

  /** A node gets its ranges in bursts, so its rate is averaged over the whole series. */
  double bytesPerSecond(long node) {
    Series bytes = bytesByNode.get(node);
    return bytes == null ? 0 : (double) bytes.sum(Series.SECONDS) / Series.SECONDS;
  }

  /** The rates, if each event is stored so many times. */
  Rates rates(int replicas) {
    Series begun = series(Count.BEGUN);
    int span = begun.span();
    double events = begun.rate();
    double bytes = series(Count.BYTES).rateOver(span);
    // By events, not by the nodes' stored bytes, which also grow by repair and by late copies.
    double growth = events - series(Count.DELETED, Count.ARCHIVED).rate();
    double eventBytes = (double) total(Count.BYTES) / Math.max(1, total(Count.BEGUN));
    return new Rates(
        tenths(events),
        tenths(series(Count.BUILT).rate()),
        tenths(series(Count.DELETED, Count.KEPT).rate()),
        tenths(series(Count.ARCHIVED).rate()),
        tenths(series(Count.FRAGMENTS).rateOver(span)),
        bytes,
        tenths(latest(Count.REFUSED_FRAGMENTS)),
        growth * eventBytes * replicas,
        latest(Count.REPAIRED_BYTES));
  }

  private double latest(Count kind) {
    return (double) series(kind).sum(Series.SHORTEST_SPAN) / Series.SHORTEST_SPAN;
  }

  /** Rounded once, here, so that every place that shows it agrees. */
  private static double tenths(double rate) {
    return Math.round(10 * rate) / 10.0;
  }
}
