package org.evbuf.server.core;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunRecord;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.events.Queries;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.raft.PayloadStatus;
import org.evbuf.server.raft.RaftGroup;

/** Writes this node's {@link NodeReport}. */
final class Reporter {
  private final Shared node;
  private final Replicas replicas;
  private final Room room;

  Reporter(Shared node, Replicas replicas, Room room) {
    this.node = node;
    this.replicas = replicas;
    this.room = room;
  }

  NodeReport report() {
    List<Office> offices = replicas.offices();
    List<Long> closing =
        node.map().runTable().unclosed().stream()
            .filter(run -> run.state() == RunRecord.State.CLOSING)
            .map(RunRecord::run)
            .toList();
    return new NodeReport(
        node.map().clusterId(),
        node.self(),
        node.settings().address(),
        node.settings().zone(),
        node.map().version(),
        gauges(offices),
        node.stats().counters(node.store().activity()),
        replicas.held().stream().map(replica -> describe(replica, closing)).toList(),
        runs(offices));
  }

  private NodeReport.Gauges gauges(List<Office> offices) {
    long nowMs = node.nowMs();
    long oldestSinceMs =
        offices.stream()
            .mapToLong(office -> office.dispatch.oldestSinceMs(Queue.READY))
            .reduce(nowMs, Math::min);
    Vitals vitals = room.vitals();
    return new NodeReport.Gauges(
        node.space().capacityBytes(),
        room.storedBytes(),
        vitals.fillPermille(),
        vitals.intake() != Vitals.Intake.ALL,
        node.stats().syncMs.get(),
        node.stats().putMs.get(),
        nowMs - oldestSinceMs,
        payloads(true).mapToLong(Payloads::lackingBytes).sum(),
        payloads(false).mapToLong(Payloads::lackingBytes).sum(),
        payloads(false).mapToLong(Payloads::lackingAgeMs).max().orElse(0),
        node.settings().warming().getAsBoolean());
  }

  private Stream<Payloads> payloads(boolean repairing) {
    return replicas.ofEvents().stream()
        .map(replica -> replica.events().payloads())
        .filter(payloads -> payloads.repairing() == repairing);
  }

  private static NodeReport.Replica describe(Replica replica, List<Long> closing) {
    RaftGroup<StoredEntry> raft = replica.raft;
    Leadership<StoredEntry> leadership = raft.leadership();
    Queries events = replica.machine() instanceof EventMachine machine ? machine.queries() : null;
    return new NodeReport.Replica(
        replica.group,
        raft.log().termAt(raft.log().lastIndex()),
        raft.log().lastIndex(),
        leadership != null,
        replica.payloadStatus() != PayloadStatus.REPAIRING,
        replica.payloadStatus() == PayloadStatus.COMPLETE,
        events == null ? 0 : replica.events().payloads().lackingBytes(),
        events == null ? 0 : events.heldEvents(),
        leadership == null ? Membership.NONE : raft.log().committedMembers(),
        leadership == null ? 0 : leadership.copies(),
        events == null || leadership == null
            ? List.of()
            : closing.stream().filter(events::closed).toList(),
        raft.comparison().trust());
  }

  private static List<NodeReport.Run> runs(List<Office> offices) {
    NavigableMap<Long, NodeReport.Run> runs = new TreeMap<>();
    for (Office office : offices) {
      for (long run : office.queries().activeRuns()) {
        runs.merge(
            run,
            new NodeReport.Run(
                run, office.queries().ledger(run), office.timers.lateBySubdetector(run)),
            Reporter::sum);
      }
    }
    // The controller sends every node's report in one reply, so the newest runs' counts must do.
    int countsLeft = Limits.MAX_SUBDETECTORS;
    for (Map.Entry<Long, NodeReport.Run> each : runs.descendingMap().entrySet()) {
      NodeReport.Run run = each.getValue();
      if (run.lacking().length <= countsLeft
          && Arrays.stream(run.lacking()).anyMatch(count -> count > 0)) {
        countsLeft -= run.lacking().length;
      } else {
        each.setValue(new NodeReport.Run(run.run(), run.ledger(), new int[0]));
      }
    }
    return List.copyOf(runs.values());
  }

  private static NodeReport.Run sum(NodeReport.Run a, NodeReport.Run b) {
    int[] lacking =
        IntStream.range(0, a.lacking().length).map(i -> a.lacking()[i] + b.lacking()[i]).toArray();
    return new NodeReport.Run(a.run(), a.ledger().plus(b.ledger()), lacking);
  }
}
