package org.evbuf.simulator.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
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
import org.evbuf.simulator.world.DurablePart;

/** What a restart would find on a disk, for checks that don't take a running node's word. */
final class DurableState {
  /**
   * One replica of a group of events.
   *
   * @param members the latest in its log
   * @param payloads those of its state and of its unapplied entries, unread
   */
  record Replica(Position last, Membership members, List<PayloadPlace> payloads) {}

  private final RecoveredState state;
  private final BitSet checkpointBlocks;
  private final LongList replayed = new LongArrayList();
  private int passed;
  private boolean sameLog = true;

  /** Loads the checkpoint of a disk that isn't blank. Throws {@link DamagedDiskException}. */
  DurableState(Recovery recovery, DurablePart disk) {
    state = new RecoveredState(recovery, () -> 0);
    disk.takeRead();
    state.loadCheckpoint();
    checkpointBlocks = disk.takeRead();
  }

  /** Whether the checkpoint was loaded from any of these blocks. */
  boolean restsOn(BitSet blocks) {
    return checkpointBlocks.intersects(blocks);
  }

  /**
   * Reads the whole log after the same checkpoint, and applies the records that are new. Returns
   * false, and is of no more use, if the earlier ones are no longer all there. Throws {@link
   * DamagedDiskException}.
   */
  boolean followLog(Recovery recovery) {
    passed = 0;
    recovery.replay(this::follow);
    return sameLog && passed == replayed.size();
  }

  private void follow(Frame frame, long position) {
    long identity = 31 * position + frame.crc();
    if (passed < replayed.size()) {
      sameLog &= replayed.getLong(passed) == identity;
    } else if (sameLog) {
      replayed.add(identity);
      state.replay(frame, position);
    }
    passed++;
  }

  long lineage() {
    return state.map.map().lineage().id();
  }

  Map<Integer, Replica> replicas() {
    Map<Integer, Replica> replicas = new TreeMap<>();
    state.eventReplicas.forEach(
        (group, replica) -> {
          RaftLog<StoredEntry> log = replica.raft().log();
          EventMachine events = replica.replicaState().machine();
          Position last = new Position(log.lastIndex(), log.termAt(log.lastIndex()));
          replicas.put(group, new Replica(last, log.members(), payloadsOf(events, log)));
        });
    return replicas;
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
