package org.evbuf.bench.report;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Totals;
import org.evbuf.bench.record.Usage;

/** Turns the operating system's counts into costs per event, from the start to the drain's end. */
final class ResourceCosts {
  private ResourceCosts() {}

  static Report.Costs of(History history, long events) {
    long startMs = history.leader().startEpochMs();
    long endMs = startMs + history.leader().endUs() / 1000;
    List<Usage> spent =
        history.nodeUsage().stream()
            .filter(samples -> overlap(samples, startMs, endMs))
            .map(samples -> between(samples, startMs, endMs))
            .filter(usage -> usage.peakRssBytes() > 0)
            .toList();
    long clientCpuMs = history.shares().stream().mapToLong(ShareRecord::clientCpuMs).sum();
    Double clientCost = Report.roundOrNull((double) clientCpuMs / events);
    if (spent.isEmpty()) {
      return new Report.Costs(null, clientCost, null, null, null);
    }
    long[] cpuMs = spent.stream().mapToLong(Usage::cpuMs).sorted().toArray();
    double writtenBytes = spent.stream().mapToLong(Usage::writtenBytes).sum();
    return new Report.Costs(
        Report.roundOrNull((double) LongStream.of(cpuMs).sum() / events),
        clientCost,
        Report.roundOrNull((double) cpuMs[cpuMs.length - 1] / cpuMs[cpuMs.length / 2]),
        Report.roundOrNull(writtenBytes / history.count(Totals.Count.SAVED_BYTES)),
        Report.round(
            spent.stream().mapToLong(Usage::peakRssBytes).max().orElseThrow()
                / (double) (1 << 20)));
  }

  /** A folder may also hold the samples of an earlier cluster. */
  private static boolean overlap(List<Usage> samples, long startMs, long endMs) {
    return !samples.isEmpty()
        && samples.get(0).epochMs() <= endMs
        && samples.get(samples.size() - 1).epochMs() >= startMs;
  }

  /** From the last sample before the start to the first after the end, or as near as there are. */
  private static Usage between(List<Usage> samples, long startMs, long endMs) {
    Usage from =
        samples.stream()
            .filter(sample -> sample.epochMs() <= startMs)
            .reduce(samples.get(0), (a, b) -> b);
    Usage to =
        samples.stream()
            .filter(sample -> sample.epochMs() >= endMs)
            .findFirst()
            .orElse(samples.get(samples.size() - 1));
    return new Usage(
        to.epochMs(),
        to.cpuMs() - from.cpuMs(),
        to.writtenBytes() - from.writtenBytes(),
        to.peakRssBytes());
  }
}
