package org.evbuf.server.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.Remains;
import org.evbuf.server.events.Stamped;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.store.StoreSizes;
import org.jspecify.annotations.Nullable;

/** A replica's state machine, and the end of each of its entries: applied or abandoned. */
public final class ReplicaState<M extends StateMachine> {
  private static final Reply IN_DOUBT = new Reply.InDoubt();

  public final int group;
  private final Segments segments;

  /** Null for the controller, whose entries hold no events. */
  private final @Nullable DroppedEntries dropped;

  private final int resultReserveBytes;
  private final Supplier<M> emptyMachine;
  private M machine;

  /** States that have been given up, and still retain payloads. */
  private final Deque<M> released = new ArrayDeque<>(0);

  /** Null whenever it must be counted anew, as the log has lost entries or the state is another. */
  private @Nullable IndexGrowth growth;

  /** Whether this node has ever held the group's state. */
  boolean everHeld;

  private ReplicaState(
      int group,
      Segments segments,
      @Nullable DroppedEntries dropped,
      int resultReserveBytes,
      Supplier<M> emptyMachine) {
    this.dropped = dropped;
    this.resultReserveBytes = resultReserveBytes;
    this.group = group;
    this.segments = segments;
    this.emptyMachine = emptyMachine;
    machine = emptyMachine.get();
  }

  static ReplicaState<MapMachine> ofController(Segments segments) {
    return new ReplicaState<>(
        ClusterMap.CONTROLLER, segments, null, 0, () -> new MapMachine(segments));
  }

  static ReplicaState<EventMachine> ofEvents(
      int group,
      Segments segments,
      DroppedEntries dropped,
      StoreSizes sizes,
      LongSupplier clockMs) {
    return new ReplicaState<>(
        group,
        segments,
        dropped,
        sizes.resultReserveBytes(),
        () -> new EventMachine(group, segments, clockMs));
  }

  /**
   * Adds the fragments and keeps of the log's unapplied entries to the events. The log is of no
   * more use.
   */
  static Remains remainsOf(EventMachine events, RaftLog<StoredEntry> log) {
    Remains remains = new Remains(events);
    for (StoredEntry entry : log.between(log.commit(), log.lastIndex())) {
      remains.takeIn(entry.command, entry.valuesPosition());
    }
    return remains;
  }

  /**
   * Whether an owner of that generation, in letting this node go, vouches that the voters hold all
   * that it has. A later generation may never have heard of its events. And a lone heir lets a
   * survivor go unheard, if it takes its disk for replaced.
   */
  public boolean isVouchedForBy(long generation, long self, RaftLog<StoredEntry> log) {
    boolean awaited =
        machine instanceof EventMachine events
            && events.lastSalvage().open()
            && log.members().voters().size() == 1
            && events.lastSalvage().survivors().contains(self);
    return log.lastIndex() > 0 && generation == Generation.ofIndex(log.commit()) && !awaited;
  }

  M emptyMachine() {
    return emptyMachine.get();
  }

  void clear() {
    replace(emptyMachine());
  }

  public M machine() {
    return machine;
  }

  void replace(M next) {
    release(machine);
    machine = next;
    growth = null;
  }

  void release(M givenUp) {
    givenUp.release();
    released.add(givenUp);
  }

  boolean releasing() {
    return !released.isEmpty();
  }

  void releaseSlice(int itemBytes) {
    if (released.element().releasePayloads(itemBytes)) {
      released.remove();
    }
  }

  /** What is left of the reserves for results. */
  long resultRoomBytes() {
    return machine instanceof EventMachine events
        ? events.resultRoom().unlentBytes(resultReserveBytes)
        : 0;
  }

  /** What a checkpoint of the state takes at most, if results fill their reserve. */
  long snapshotBytes() {
    return machine.snapshotBytes() + resultRoomBytes();
  }

  /** Likewise, once the log is applied. */
  long comingSnapshotBytes(RaftLog<StoredEntry> log) {
    IndexGrowth coming = growthOf(log);
    return snapshotBytes() + (coming == null ? 0 : coming.bytes());
  }

  /** Counts the command as the next in the log, and returns what it adds to a checkpoint. */
  long expect(RaftLog<StoredEntry> log, byte[] command) {
    IndexGrowth coming = growthOf(log);
    return coming == null ? 0 : coming.add(command);
  }

  /** The command that was last {@link #expect}ed doesn't enter the log after all. */
  void onRefused() {
    growth = null;
  }

  private @Nullable IndexGrowth growthOf(RaftLog<StoredEntry> log) {
    if (growth == null && machine instanceof EventMachine events) {
      growth = new IndexGrowth(events.queries());
      for (StoredEntry entry : log.between(log.commit(), log.lastIndex())) {
        growth.add(entry.command);
      }
    }
    return growth;
  }

  void apply(StoredEntry entry) {
    try {
      Reply outcome = outcomeOfApplying(entry);
      entry.release(segments);
      answer(entry, outcome);
    } catch (MalformedException e) {
      // Left as it is, this would only close the link that told of the commit, and skip the entry.
      throw new IllegalStateException(
          "a committed entry of group " + group + " can't be applied: " + e.getMessage(), e);
    }
  }

  private Reply outcomeOfApplying(StoredEntry entry) {
    Stamped decoded = growth == null ? null : growth.onApplied(entry.command);
    if (decoded != null && machine instanceof EventMachine events) {
      return events.apply(decoded, entry.valuesPosition());
    }
    return entry.command.length == 0
        ? IN_DOUBT
        : machine.apply(entry.command, entry.valuesPosition());
  }

  /** Call it while the entry is still in the log. */
  void abandon(StoredEntry entry, RaftLog<StoredEntry> log) {
    growth = null;
    // A later owner could have answered it only by having this log take an entry of its own term,
    // or by a majority without this replica.
    boolean unanswered = entry.waiter != null && entry.term() == log.termAt(log.lastIndex());
    if (dropped == null || !dropped.keep(group, entry, unanswered)) {
      entry.release(segments);
    }
    answer(entry, IN_DOUBT);
  }

  private static void answer(StoredEntry entry, Reply outcome) {
    Consumer<Reply> waiter = entry.waiter;
    entry.waiter = null;
    if (waiter != null) {
      waiter.accept(outcome);
    }
  }
}
