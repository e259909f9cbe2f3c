package org.evbuf.server.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.events.Queries;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.raft.PayloadStatus;
import org.evbuf.server.raft.RaftGroup;

/** Writes this node's {@link NodeReport}. */
final class Reporter {
  private static final int[] NO_COUNTS = {};

  /** Long enough for a new owner to hear from its followers, and to report that. */
  private static final int OWNER_CHANGE_MS = 2_000;

  private record KnownOwner(long id, long sinceMs) {}

  private final Shared node;
  private final Replicas replicas;
  private final Room room;
  private final CountHistory history;

  /** By {@link Count}, of the groups while this node owned them. */
  private final long[] eventTotals = new long[Count.KINDS];

  private Map<Integer, KnownOwner> owners = Map.of();

  Reporter(Shared node, Replicas replicas, Room room) {
    this.node = node;
    this.replicas = replicas;
    this.room = room;
    history = new CountHistory(node.nowMs());
  }

  void tick() {
    for (Office office : replicas.offices()) {
      office.survey.moveCountsTo(eventTotals);
    }
    history.tick(node.nowMs(), this::totals);
  }

  private long[] totals() {
    long[] totals = eventTotals.clone();
    totals[Count.FRAGMENTS.ordinal()] = node.stats().putFragments;
    totals[Count.BYTES.ordinal()] = node.stats().putBytes;
    totals[Count.REFUSED_FRAGMENTS.ordinal()] = node.stats().refusedFragments;
    totals[Count.REPAIRED_BYTES.ordinal()] = node.stats().repairedBytes;
    return totals;
  }

  NodeSnapshot snapshot(List<Reply.Heard> heard) {
    return new NodeSnapshot(
        report(),
        node.map(),
        new NodeSnapshot.Waits(
            node.stats().delay.histogram(),
            node.store().syncWaits(),
            node.stats().claimWaits.copy()),
        replicas.held().stream()
            .filter(replica -> replica.raft.leader() == 0)
            .map(replica -> replica.group)
            .toList(),
        heard);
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
        runs(offices),
        changingOwner(),
        history.recent(node.nowMs()));
  }

  private List<Integer> changingOwner() {
    List<Integer> groups = new ArrayList<>();
    Map<Integer, KnownOwner> known = new HashMap<>();
    for (Replica replica : replicas.ofEvents()) {
      KnownOwner owner = owners.get(replica.group);
      if (owner == null || owner.id != replica.raft.leader()) {
        owner = new KnownOwner(replica.raft.leader(), node.nowMs());
      }
      known.put(replica.group, owner);
      if (node.nowMs() - owner.sinceMs < OWNER_CHANGE_MS) {
        groups.add(replica.group);
      }
    }
    owners = known;
    return groups;
  }

  private NodeReport.Gauges gauges(List<Office> offices) {

    Vitals vitals = room.vitals();
    return new NodeReport.Gauges(
        node.space().capacityBytes(),
        room.storedBytes(),
        vitals.fillPermille(),
        vitals.intake() != Vitals.Intake.ALL,
        node.stats().syncMs.get(),
        node.stats().delay.longestMs(),
        longestWaitMs(offices, Queue.READY),
        longestWaitMs(offices, Queue.KEPT),
        payloads(true).mapToLong(Payloads::lackingBytes).sum(),
        payloads(false).mapToLong(Payloads::lackingBytes).sum(),
        payloads(false).mapToLong(Payloads::lackingAgeMs).max().orElse(0),
        node.settings().warming().getAsBoolean());
  }

  private long longestWaitMs(List<Office> offices, Queue queue) {
    long nowMs = node.nowMs();
    return nowMs
        - offices.stream()
            .mapToLong(office -> office.dispatch.oldestSinceMs(queue))
            .reduce(nowMs, Math::min);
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
        runs.merge(run, office.survey.describe(run), NodeReport.Run::plus);
      }
    }
    // The controller sends every node's report in one reply, so the newest runs' counts must do.
    int countsLeft = Limits.MAX_SUBDETECTORS;
    for (Map.Entry<Long, NodeReport.Run> each : runs.descendingMap().entrySet()) {
      NodeReport.Run run = each.getValue();
      int[] late = ifItFits(run.lacking(), countsLeft);
      int[] lacking =
          ifItFits(run.stuck().map(NodeReport.Stuck::lacking).orElse(NO_COUNTS), countsLeft);
      countsLeft -= Math.max(late.length, lacking.length);
      each.setValue(
          new NodeReport.Run(
              run.run(),
              run.ledger(),
              late,
              run.stuck()
                  .map(
                      stuck ->
                          new NodeReport.Stuck(
                              stuck.events(), stuck.oldestMs(), stuck.newestMs(), lacking)),
              run.sinceCompleteMs(),
              run.archivingFailed(),
              run.takenOver()));
    }
    return List.copyOf(runs.values());
  }

  private static int[] ifItFits(int[] counts, int most) {
    return counts.length <= most && Arrays.stream(counts).anyMatch(count -> count > 0)
        ? counts
        : NO_COUNTS;
  }
}
