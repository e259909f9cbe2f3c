package org.evbuf.bench.report;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.bench.record.History;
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
            .flatMap(log -> log.between(startMs, endMs).stream())
            .filter(usage -> usage.peakRssBytes() > 0)
            .toList();
    List<Usage> clients =
        history.shares().stream()
            .flatMap(share -> share.usage().between(Long.MIN_VALUE, Long.MAX_VALUE).stream())
            .toList();
    long clientCpuMs = clients.stream().mapToLong(ResourceCosts::cpuMs).sum();
    Occasions occasions = Occasions.of(history, spent, clients, (double) events);
    Double clientCost = Report.roundOrNull((double) clientCpuMs / events);
    if (spent.isEmpty()) {
      return new Report.Costs(null, clientCost, null, null, null, occasions);
    }
    long[] cpuMs = spent.stream().mapToLong(ResourceCosts::cpuMs).sorted().toArray();
    double writtenBytes =
        spent.stream().mapToLong(usage -> usage.get(Usage.Count.WRITTEN_BYTES)).sum();
    return new Report.Costs(
        Report.roundOrNull((double) LongStream.of(cpuMs).sum() / events),
        clientCost,
        Report.roundOrNull((double) cpuMs[cpuMs.length - 1] / cpuMs[cpuMs.length / 2]),
        Report.roundOrNull(writtenBytes / history.count(Totals.Count.SAVED_BYTES)),
        Report.round(
            spent.stream().mapToLong(Usage::peakRssBytes).max().orElseThrow() / (double) (1 << 20)),
        occasions);
  }

  private static long cpuMs(Usage spent) {
    return spent.get(Usage.Count.CPU_MS);
  }
}
