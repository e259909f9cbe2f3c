package org.evbuf.bench.report;

import java.util.List;
import java.util.Locale;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Totals;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.record.UsageLog;
import org.jspecify.annotations.Nullable;

/**
 * What was sent and not used, as the operating system saw it. Null where that wasn't sampled.
 *
 * @param unreadMbMax the most that lay in one node's sockets
 * @param unreadSecondsMax the same in seconds of that node's input, which is what it stored on
 *     average
 * @param receivedOverSaved all bytes that the clients sent the nodes, over the payload that was
 *     saved. Headers, TLS and the workers' calls count too
 */
public record Traffic(
    @Nullable Double unreadMbMax,
    @Nullable Double unreadSecondsMax,
    @Nullable Double receivedOverSaved) {
  public static Traffic of(List<ShareRecord> shares, List<UsageLog> nodes) {
    long startMs = shares.get(0).startEpochMs();
    long endMs = startMs + (long) (1000 * shares.get(0).workload().seconds());
    double sentBytes =
        shares.stream()
            .flatMap(share -> share.usage().between(Long.MIN_VALUE, Long.MAX_VALUE).stream())
            .mapToLong(spent -> spent.get(Usage.Count.SENT_BYTES))
            .sum();
    long savedBytes =
        shares.stream().mapToLong(share -> share.totals().count(Totals.Count.SAVED_BYTES)).sum();
    return new Traffic(
        most(DoubleStream.of(unreadMb(nodes, startMs, Long.MAX_VALUE))),
        most(nodes.stream().flatMapToDouble(node -> unreadS(node, startMs, endMs))),
        sentBytes == 0 ? null : Report.roundOrNull(sentBytes / savedBytes));
  }

  /** The most in one node's sockets in this time, or NaN if none was sampled. */
  static double unreadMb(List<UsageLog> nodes, long fromEpochMs, long toEpochMs) {
    return nodes.stream()
        .flatMap(node -> node.during(fromEpochMs, toEpochMs))
        .mapToDouble(sample -> sample.unreadBytes() / 1e6)
        .max()
        .orElse(Double.NaN);
  }

  private static DoubleStream unreadS(UsageLog node, long startMs, long endMs) {
    Stream<Usage> spent = node.between(startMs, endMs).stream();
    return spent.mapToDouble(
        input ->
            1000 * unreadMb(List.of(node), startMs, endMs) / input.perMs(Usage.Count.STORED_BYTES));
  }

  private static @Nullable Double most(DoubleStream values) {
    return Report.roundOrNull(values.filter(Double::isFinite).max().orElse(Double.NaN));
  }

  String summary() {
    return String.format(
        Locale.ROOT,
        "unread_mb_max=%s unread_seconds_max=%s received_over_saved=%s",
        unreadMbMax,
        unreadSecondsMax,
        receivedOverSaved);
  }
}
