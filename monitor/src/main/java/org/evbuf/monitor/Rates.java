package org.evbuf.monitor;

import java.util.List;
import java.util.function.ToLongFunction;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;

/**
 * Changes per second over the last few seconds, of one node or of all.
 *
 * @param events begun
 * @param built that stopped filling, complete or not
 * @param filtered that filters deleted or kept
 * @param storedBytes the growth of live payload, every copy counted; negative while draining
 */
public record Rates(
    double events,
    double built,
    double filtered,
    double archived,
    double fragments,
    double bytes,
    double refusedFragments,
    double storedBytes,
    double repairedBytes) {
  static final Rates NONE = new Rates(0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** Reports closer together than this are one report, dated twice. */
  private static final long SHORTEST_SPAN_MS = 200;

  static Rates between(Sample.Dated earlier, Sample.Dated later) {
    NodeReport from = earlier.report();
    NodeReport to = later.report();
    long spanMs = later.atMs() - earlier.atMs();
    boolean restarted = to.counters().syncs() < from.counters().syncs();
    if (spanMs < SHORTEST_SPAN_MS || restarted) {
      return NONE;
    }
    Span span = new Span(from, to, spanMs / 1000.0);
    return new Rates(
        span.ofLedger(Ledger::begun),
        span.ofLedger(ledger -> ledger.begun() - ledger.filling()),
        span.ofLedger(l -> l.deleted() + l.kept() + l.quarantined() + l.archived()),
        span.ofLedger(Ledger::archived),
        span.ofCounter(NodeReport.Counters::putFragments),
        span.ofCounter(NodeReport.Counters::putBytes),
        span.ofCounter(NodeReport.Counters::refusedFragments),
        (to.gauges().storedBytes() - from.gauges().storedBytes()) / span.seconds,
        span.ofCounter(NodeReport.Counters::repairedBytes));
  }

  Rates plus(Rates other) {
    return new Rates(
        events + other.events,
        built + other.built,
        filtered + other.filtered,
        archived + other.archived,
        fragments + other.fragments,
        bytes + other.bytes,
        refusedFragments + other.refusedFragments,
        storedBytes + other.storedBytes,
        repairedBytes + other.repairedBytes);
  }

  /** The same, with the rates of events multiplied by a factor. */
  Rates withEventsTimes(double factor) {
    return new Rates(
        events * factor,
        built * factor,
        filtered * factor,
        archived * factor,
        fragments,
        bytes,
        refusedFragments,
        storedBytes,
        repairedBytes);
  }

  private record Span(NodeReport from, NodeReport to, double seconds) {
    double ofCounter(ToLongFunction<NodeReport.Counters> count) {
      return Math.max(0, count.applyAsLong(to.counters()) - count.applyAsLong(from.counters()))
          / seconds;
    }

    /** A ledger moves with its group, so it shows a rate only while the node owns the same ones. */
    double ofLedger(ToLongFunction<Ledger> count) {
      if (!sameGroups(from, to)) {
        return 0;
      }
      long change = 0;
      for (NodeReport.Run run : to.runs()) {
        change += count.applyAsLong(run.ledger()) - count.applyAsLong(ledgerOf(from, run.run()));
      }
      return Math.max(0, change) / seconds;
    }
  }

  static boolean sameGroups(NodeReport one, NodeReport other) {
    return ownedGroups(one).equals(ownedGroups(other));
  }

  private static List<Integer> ownedGroups(NodeReport report) {
    return report.replicas().stream()
        .filter(replica -> replica.owner() && replica.group() != ClusterMap.CONTROLLER)
        .map(NodeReport.Replica::group)
        .sorted()
        .toList();
  }

  private static Ledger ledgerOf(NodeReport report, long run) {
    return report.runs().stream()
        .filter(candidate -> candidate.run() == run)
        .map(NodeReport.Run::ledger)
        .findFirst()
        .orElse(Ledger.EMPTY);
  }
}
