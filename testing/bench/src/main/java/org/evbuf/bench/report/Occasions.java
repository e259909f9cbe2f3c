package org.evbuf.bench.report;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.Usage;
import org.evbuf.protocol.SentCounts;

/**
 * How often the things happened that cost much the same however little they carry. All figures are
 * for one event. Unlike times, they hardly depend on the machine.
 *
 * @param packets of TCP, with its bare acknowledgements, and any other program's on these machines
 * @param turns of the nodes' deciding loops
 */
public record Occasions(double packets, double syncs, double turns, Side nodes, Side clients) {
  /** What the nodes did, or the clients. */
  public record Side(double wakeUps, double socketWrites, List<Kind> byKind) {}

  /** See {@link SentCounts.Kind}. */
  public record Kind(String kind, double socketWrites, double messages, double bytes) {}

  static Occasions of(History history, List<Usage> nodes, List<Usage> clients, double events) {
    ClusterFigures.Work work = Objects.requireNonNull(history.leader().cluster()).work();
    SentCounts clientsSent =
        SentCounts.sum(
            history.shares().stream().flatMap(share -> share.totals().sent().kinds().stream()));
    boolean oneHost =
        history.nodeUsage().stream().allMatch(log -> log.address().startsWith("127."));
    Stream<Usage> machines =
        oneHost ? clients.stream().limit(1) : Stream.concat(nodes.stream(), clients.stream());
    return new Occasions(
        // Each is counted at both its ends.
        Report.round(sum(machines, Usage.Count.MACHINE_PACKETS) / events / 2),
        Report.round(work.syncs() / events),
        Report.round(work.turns() / events),
        side(nodes, work.sent(), events),
        side(clients, clientsSent, events));
  }

  private static Side side(List<Usage> spent, SentCounts sent, double events) {
    return new Side(
        Report.round(sum(spent.stream(), Usage.Count.WAKE_UPS) / events),
        Report.round(sent.writes() / events),
        sent.mostWritesFirst().stream()
            .map(
                kind ->
                    new Kind(
                        kind.name(),
                        Report.round(kind.writes() / events),
                        Report.round(kind.messages() / events),
                        Report.round(kind.bytes() / events)))
            .filter(kind -> kind.messages > 0)
            .toList());
  }

  private static long sum(Stream<Usage> spent, Usage.Count count) {
    return spent.mapToLong(usage -> usage.get(count)).sum();
  }

  String summary() {
    return String.format(
        Locale.ROOT,
        "packets=%s socket_writes=%s+%s wake_ups=%s+%s syncs=%s",
        packets,
        nodes.socketWrites,
        clients.socketWrites,
        nodes.wakeUps,
        clients.wakeUps,
        syncs);
  }
}
