package org.evbuf.monitor;

import java.util.List;
import java.util.stream.Stream;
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

  /** The rates of one node, where a typical event has this many fragments. */
  static Rates between(Sample.Dated earlier, Sample.Dated later, double fragmentsPerEvent) {
    NodeReport from = earlier.report();
    NodeReport to = later.report();
    long spanMs = later.atMs() - earlier.atMs();
    boolean restarted = to.counters().syncs() < from.counters().syncs();
    if (spanMs < SHORTEST_SPAN_MS || restarted) {
      return NONE;
    }
    double seconds = spanMs / 1000.0;
    NodeReport.Counters before = from.counters();
    NodeReport.Counters after = to.counters();
    Rates rates =
        new Rates(
            0,
            0,
            0,
            0,
            rate(after.putFragments() - before.putFragments(), seconds),
            rate(after.putBytes() - before.putBytes(), seconds),
            rate(after.refusedFragments() - before.refusedFragments(), seconds),
            (to.gauges().storedBytes() - from.gauges().storedBytes()) / seconds,
            rate(after.repairedBytes() - before.repairedBytes(), seconds));
    // A ledger moves with its group, so after a handover only the node's own counters show a rate.
    if (!ownedGroups(from).equals(ownedGroups(to))) {
      double events = rates.fragments / fragmentsPerEvent;
      double finished = rate(after.finishedEvents() - before.finishedEvents(), seconds);
      return rates.plus(new Rates(events, events, finished, 0, 0, 0, 0, 0, 0));
    }
    return Stream.concat(from.runs().stream(), to.runs().stream())
        .map(NodeReport.Run::run)
        .distinct()
        .map(run -> ofRun(ledgerOf(from, run), ledgerOf(to, run), seconds))
        .reduce(rates, Rates::plus);
  }

  /**
   * A group stops reporting a closed run once it has drained, which takes its totals out of the
   * ledger. The events that are still held stay true, so progress is measured by those.
   */
  private static Rates ofRun(Ledger from, Ledger to, double seconds) {
    long begun = Math.max(0, to.begun() - from.begun());
    long built = begun + from.filling() - to.filling();
    long filtered = built + from.ready() + from.claimed() - to.ready() - to.claimed();
    long archived =
        to.begun() >= from.begun()
            ? to.archived() - from.archived()
            : from.kept() + from.quarantined() - to.kept() - to.quarantined();
    return new Rates(
        rate(begun, seconds),
        rate(built, seconds),
        rate(filtered, seconds),
        rate(archived, seconds),
        0,
        0,
        0,
        0,
        0);
  }

  private static double rate(long change, double seconds) {
    return Math.max(0, change) / seconds;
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
