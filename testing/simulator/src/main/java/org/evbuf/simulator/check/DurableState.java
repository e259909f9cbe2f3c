package org.evbuf.simulator.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.protocol.Membership;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.PayloadPlace;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.replica.LogRecord;
import org.evbuf.server.replica.RecoveredState;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.store.DamagedDiskException;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.Recovery;

/** What a restart would find on a disk, for checks that don't take a running node's word. */
record DurableState(Map<Integer, Replica> replicas) {
  /**
   * One replica of a group of events.
   *
   * @param members the latest in its log
   * @param payloads those of its state and of its unapplied entries, unread
   */
  record Replica(Position last, Membership members, List<PayloadPlace> payloads) {}

  /** Reads a disk that isn't blank. Throws {@link DamagedDiskException}. */
  static DurableState of(Recovery recovery) {
    RecoveredState state = new RecoveredState(recovery, () -> 0);
    state.load();
    Map<Integer, Replica> replicas = new TreeMap<>();
    state.eventReplicas.forEach(
        (group, replica) -> {
          RaftLog<StoredEntry> log = replica.raft().log();
          EventMachine events = replica.replicaState().machine();
          Position last = new Position(log.lastIndex(), log.termAt(log.lastIndex()));
          replicas.put(group, new Replica(last, log.members(), payloadsOf(events, log)));
        });
    return new DurableState(replicas);
  }

  private static List<PayloadPlace> payloadsOf(EventMachine events, RaftLog<StoredEntry> log) {
    List<PayloadPlace> places = new ArrayList<>();
    PayloadPlace.eachIn(events, places::add);
    for (StoredEntry entry : log.between(log.commit(), log.lastIndex())) {
      if (entry.hasValues()) {
        PayloadPlace.eachIn(entry.command, entry.valuesPosition(), places::add);
      }
    }
    return places;
  }

  /** Whether an entry, as a log or a message has it, changes its group's members. */
  static boolean changesMembers(Frame frame) {
    return frame.head(LogRecord.CODEC) instanceof LogRecord.AnyEntry entry && entry.isMembership();
  }
}
