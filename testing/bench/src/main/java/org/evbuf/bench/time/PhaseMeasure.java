package org.evbuf.bench.time;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.evbuf.bench.record.Measurements;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Totals;
import org.evbuf.bench.record.WaitPart;
import org.evbuf.bench.record.Waits;
import org.evbuf.bench.report.Report;
import org.jspecify.annotations.Nullable;

/** Works out the figures of one phase. */
record PhaseMeasure(Measurements run, Span span) {
  private static final int NAMED = 3;

  TimeReport.Phase phase() {
    long ninetyMs = orEnd(span.percentileMs(90));
    long lastMs = orEnd(span.percentileMs(100));
    Machines nodes = new Machines(run, true, span.fromMs(), lastMs);
    Machines own = span.ofNodes() ? nodes : new Machines(run, false, span.fromMs(), lastMs);
    return new TimeReport.Phase(
        span.name(),
        span.fromMs() / 1e3,
        span.ofNodes(),
        span.finishedMs().size(),
        span.finishedMs().values().stream().filter(ms -> ms == Span.NEVER).count(),
        afterS(span.percentileMs(50)),
        afterS(span.percentileMs(90)),
        afterS(span.percentileMs(100)),
        nodes.withoutIdlingS(),
        calls(),
        new Machines(run, true, span.fromMs(), ninetyMs).timeUse(),
        new Machines(run, false, span.fromMs(), ninetyMs).timeUse(),
        greatest(span.finishedMs())
            .map(last -> new TimeReport.Last(afterS(last.getValue()), own.factsOf(last.getKey())))
            .toList(),
        greatest(heldPutsByNode())
            .map(node -> new TimeReport.Awaited(node.getValue(), nodes.factsOf(node.getKey())))
            .toList());
  }

  private long orEnd(long timeMs) {
    return timeMs == Span.NEVER ? run.endMs() : timeMs;
  }

  private @Nullable Double afterS(long timeMs) {
    return timeMs == Span.NEVER ? null : (timeMs - span.fromMs()) / 1e3;
  }

  private static Stream<Map.Entry<String, Long>> greatest(Map<String, Long> byName) {
    return byName.entrySet().stream()
        .sorted(
            Map.Entry.<String, Long>comparingByValue()
                .reversed()
                .thenComparing(Map.Entry.comparingByKey()))
        .limit(NAMED);
  }

  /** Only for a phase of puts, since any other has those of the bursts within it. */
  private Map<String, Long> heldPutsByNode() {
    Map<Long, String> addresses = run.cluster().delays().addresses();
    Map<String, Long> puts = new HashMap<>();
    totals()
        .flatMap(totals -> totals.heldPuts().stream())
        .filter(held -> !span.ofNodes() && span.hasSecond(held.place().second()))
        .forEach(
            held -> puts.merge(held.place().holdup().awaited(addresses), held.count(), Long::sum));
    puts.remove("");
    return puts;
  }

  private TimeReport.Calls calls() {
    return new TimeReport.Calls(
        totals()
            .map(totals -> totals.seconds().unsavedPuts())
            .mapToLong(puts -> seconds(puts.length).mapToLong(second -> puts[second]).sum())
            .sum(),
        waits(Totals::putWaitsBySecond),
        waits(totals -> totals.seconds().claimWaits()),
        waits(totals -> totals.seconds().verdictWaits()),
        putWaitPercent());
  }

  private Map<WaitPart, Double> putWaitPercent() {
    double wholeUs = waitUs(parts -> LongStream.of(parts).sum());
    Map<WaitPart, Double> percent = new EnumMap<>(WaitPart.class);
    for (WaitPart part : wholeUs == 0 ? new WaitPart[0] : WaitPart.values()) {
      percent.put(part, Report.round(100 * (waitUs(parts -> parts[part.ordinal()]) / wholeUs)));
    }
    return percent;
  }

  private long waitUs(ToLongFunction<long[]> ofParts) {
    return within(totals -> totals.seconds().waitPartsUs()).mapToLong(ofParts).sum();
  }

  private Report.@Nullable Spread waits(Function<Totals, List<byte[]>> bySecond) {
    Histogram sum = Waits.sum(within(bySecond));
    return sum.getTotalCount() == 0 ? null : Report.Spread.of(sum);
  }

  /** What all shares have for the phase's seconds. */
  private <T> Stream<T> within(Function<Totals, List<T>> bySecond) {
    return totals().map(bySecond).flatMap(all -> seconds(all.size()).mapToObj(all::get));
  }

  private IntStream seconds(int count) {
    return IntStream.range(0, count).filter(span::hasSecond);
  }

  private Stream<Totals> totals() {
    return run.shares().stream().map(ShareRecord::totals);
  }
}
