package org.evbuf.bench;

import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import org.evbuf.bench.record.History;
import org.evbuf.bench.report.Report;
import org.jspecify.annotations.Nullable;

/**
 * What a cluster saves of multiples of its capacity.
 *
 * @param capacityPerS the events that it takes from put to verdict in a closed loop
 * @param capacityAfterPerS the same after the last multiple, to show drift; null after a violation
 */
record Curve(
    String workload,
    double capacityPerS,
    @Nullable Double capacityAfterPerS,
    List<Point> curve,
    List<String> violations) {
  /**
   * One multiple. The fields are as in a {@link Report}.
   *
   * @param wholePerS over the time until the last put's answer, or what waited in the readouts at
   *     the end would count as capacity
   */
  record Point(
      double factor,
      double offeredPerS,
      double wholePerS,
      long unknownPuts,
      long refusedPuts,
      @Nullable Double savedInWholePercent,
      @Nullable Double unreadSecondsMax,
      @Nullable Double receivedOverSaved,
      Report.Spread putMs,
      long backlogAtEnd,
      boolean lossless) {
    static Point of(double factor, Report report, History history) {
      long lastAnswerMs =
          LongStream.of(history.leader().totals().seconds().lastAnswerMs()).max().orElseThrow();
      double seconds = Math.max(history.leader().workload().seconds(), lastAnswerMs / 1e3);
      return new Point(
          factor,
          report.eventsPerS(),
          Report.round(report.saving().eventsSavedWhole() / seconds),
          report.puts().unknownPuts(),
          report.puts().refusedPuts(),
          report.saving().savedInWholePercent(),
          report.traffic().unreadSecondsMax(),
          report.traffic().receivedOverSaved(),
          report.puts().putMs(),
          report.claims().backlogAtEnd(),
          report.lossless());
    }

    String line(double capacityPerS) {
      return String.format(
          Locale.ROOT,
          "CURVE factor=%s whole_per_s=%.0f (%.0f%% of %.0f) unknown_puts=%d refused_puts=%d"
              + " saved_in_whole_percent=%s unread_seconds_max=%s received_over_saved=%s"
              + " put_p99_ms=%.0f backlog_at_end=%d lossless=%s",
          factor,
          wholePerS,
          100 * wholePerS / capacityPerS,
          capacityPerS,
          unknownPuts,
          refusedPuts,
          savedInWholePercent,
          unreadSecondsMax,
          receivedOverSaved,
          putMs.p99(),
          backlogAtEnd,
          lossless);
    }
  }
}
