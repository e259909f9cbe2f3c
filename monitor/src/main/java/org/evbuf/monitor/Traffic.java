package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.RecentCounts.Passage;
import org.evbuf.protocol.RecentCounts.StageId;

/** The nodes' recent counts, summed over the same seconds: the last that all have reported. */
final class Traffic {

  private final long[][] bySecond = new long[Series.SECONDS][Count.KINDS];
  private final Map<StageId, long[][]> byStage = new HashMap<>();
  private final Map<Long, Series> bytesByNode = new HashMap<>();

  /** Each live node's own counts, by second. */
  private final List<long[][]> ofLiveNodes = new ArrayList<>();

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
      long[][] own = add(dated.report(), Math.round((endMs(dated) - commonEndMs) / 1000.0));
      if (sample.fresh(dated.report().id()).isPresent()) {
        ofLiveNodes.add(own);
      }
    }
  }

  private static long endMs(Sample.Dated dated) {
    return dated.atMs() - dated.report().recent().ageMs();
  }

  private long[][] add(NodeReport report, long secondsAhead) {
    long[][] own = new long[Series.SECONDS][Count.KINDS];
    addTo(own, report.recent().decode(), secondsAhead);
    addTo(bySecond, own, 0);
    bytesByNode.put(report.id(), new Series(column(own, Count.BYTES)));
    for (RecentCounts.OfStage stage : report.recent().stages()) {
      addTo(
          byStage.computeIfAbsent(stage.id(), first -> new long[Series.SECONDS][Passage.KINDS]),
          stage.decode(),
          secondsAhead);
    }
    return own;
  }

  private static void addTo(long[][] sums, long[][] counts, long secondsAhead) {
    for (int second = 0; second < sums.length; second++) {
      long at = second + secondsAhead;
      for (int kind = 0; at >= 0 && at < counts.length && kind < sums[second].length; kind++) {
        sums[second][kind] += counts[(int) at][kind];
      }
    }
  }

  /** By second, the sum of these kinds. */
  private static long[] column(long[][] counts, Enum<?>... kinds) {
    return Arrays.stream(counts)
        .mapToLong(second -> Arrays.stream(kinds).mapToLong(kind -> second[kind.ordinal()]).sum())
        .toArray();
  }

  /**
   * For how much of the last seconds the busy signal was up for these causes. It goes by the node
   * that saw most of it, as one that was frozen or has just started saw less. But a node that may
   * have been cut off is believed only about the seconds of which no other knows better.
   */
  int busyPermille(int seconds, Count... causes) {
    long[] times = new long[ofLiveNodes.size()];
    for (int second = 0; second < seconds; second++) {
      boolean disputed = List.of(causes).contains(Count.STOPPED_MS) && anyWasSureOf(second);
      for (int node = 0; node < times.length; node++) {
        long[] counts = ofLiveNodes.get(node)[second];
        times[node] += Arrays.stream(causes).mapToLong(cause -> counts[cause.ordinal()]).sum();
        times[node] -= disputed ? counts[Count.DOUBTED_MS.ordinal()] : 0;
      }
    }
    // A second holds whole ticks, so one that was busy throughout may lack a few milliseconds.
    long permille = Arrays.stream(times).max().orElse(0) / seconds;
    return permille >= 985 ? 1000 : (int) permille;
  }

  private boolean anyWasSureOf(int second) {
    return ofLiveNodes.stream()
        .map(own -> own[second])
        .anyMatch(counts -> counts[Count.AWAKE_MS.ordinal()] > counts[Count.DOUBTED_MS.ordinal()]);
  }

  Series series(Count... kinds) {
    return new Series(column(bySecond, kinds));
  }

  Series series(List<StageId> stages, Passage kind) {
    long[][] sums = new long[Series.SECONDS][Passage.KINDS];
    stages.forEach(stage -> addTo(sums, byStage.getOrDefault(stage, new long[0][]), 0));
    return new Series(column(sums, kind));
  }

  /** A growth that has doubled within a second is still rising, and would give a false forecast. */
  boolean growthHasSettled() {
    Series in = series(Count.BEGUN);
    double out = freedRate();
    // What has stopped can fall no further.
    double outBefore = out == 0 ? 0 : freed().aSecondAgo().rate();
    return 2 * (in.aSecondAgo().rate() - outBefore) >= in.rate() - out;
  }

  private Series freed() {
    return series(Count.DELETED, Count.ARCHIVED);
  }

  private double freedRate() {
    return freed().stoppedDespite(series(Count.BUILT)) ? 0 : freed().rate();
  }

  /**
   * Whether stopped groups have just held all puts up. Any node may say so, as a frozen one can't.
   */
  boolean hadOutageWithin(int seconds) {
    return series(Count.STOPPED_MS).sum(seconds) > 0
        && series(Count.FRAGMENTS).pausedWithin(seconds);
  }

  long total(Count kind) {
    return series(kind).sum(Series.SECONDS);
  }

  /** A node gets its ranges in bursts, so its rate is averaged over the whole series. */
  double bytesPerSecond(long node) {
    Series bytes = bytesByNode.get(node);
    return bytes == null ? 0 : bytes.meanOver(Series.SECONDS);
  }

  /** The rates, if each event is stored so many times. */
  Rates rates(int replicas) {
    Series begun = series(Count.BEGUN);
    int span = begun.span();
    // The three figures of the input end together.
    boolean arriving = series(Count.FRAGMENTS).rate() > 0;
    double events = arriving ? begun.rate() : 0;
    // By events, not by the nodes' stored bytes, which also grow by repair and by late copies.
    double growth = events - freedRate();
    double eventBytes = (double) total(Count.BYTES) / Math.max(1, total(Count.BEGUN));
    Series filtered = series(Count.DELETED, Count.KEPT);
    return new Rates(
        tenths(events),
        tenths(series(Count.BUILT).rate()),
        filtered.stoppedDespite(series(Count.BUILT)) ? 0 : tenths(filtered.rate()),
        tenths(series(Count.ARCHIVED).rate()),
        arriving ? tenths(series(Count.FRAGMENTS).meanOver(span)) : 0,
        arriving ? series(Count.BYTES).meanOver(span) : 0,
        tenths(latest(Count.REFUSED_FRAGMENTS)),
        tenths(latest(Count.SHED_FRAGMENTS)),
        growth * eventBytes * replicas,
        latest(Count.REPAIRED_BYTES));
  }

  /** The rate over the last few seconds. */
  double latest(Count kind) {
    return series(kind).meanOver(Series.SHORTEST_SPAN);
  }

  /** Rounded once, here, so that every place that shows it agrees. */
  static double tenths(double rate) {
    return Math.round(10 * rate) / 10.0;
  }
}
