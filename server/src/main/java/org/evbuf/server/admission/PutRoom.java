package org.evbuf.server.admission;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.BitSet;
import java.util.function.IntPredicate;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Offers;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.NodeHealth.Intake;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.store.Room;
import org.evbuf.server.store.Space;

/**
 * Which fragments of one put its group's replicas have room for just now. Their last reserve takes
 * only granted fragments, and the last ones of an event that has begun. The others are ordinary.
 */
final class PutRoom {
  final RunConfig config;
  final NodeHealth health;
  private final PutQueue queue;
  private final OwnerState owner;
  private final long run;
  private final FragmentTable rows;
  private final Space space;
  private final boolean shareUsedUp;

  /** As a rule there is ordinary room for the whole put, and no row is looked at. */
  private final boolean ample;

  // By row.
  private final BitSet granted = new BitSet(0);
  private final BitSet last = new BitSet(0);
  private final BitSet ordinary = new BitSet(0);

  /** With the index of one event, if it begins any. The index credit bounds further ones. */
  private final Room ordinaryRoom;

  private final boolean ordinaryFits;
  private boolean begins;
  private boolean leavesAnyOut;

  /** {@code toStore} tests a row. */
  PutRoom(PutQueue queue, Space space, RunConfig config, FragmentTable rows, IntPredicate toStore) {
    this.queue = queue;
    owner = queue.owner;
    health = owner.health();
    this.config = config;
    this.space = space;
    run = config.run();
    this.rows = rows;
    Room index = Offers.roomToBegin(config.settings());
    Room whole = roomFor(rows.count() * Command.Put.ROW_BYTES + (int) rows.valueBytes(), index);
    shareUsedUp = owner.hasUsedItsShare(run);
    ample =
        health.intake() == Intake.ALL
            && !shareUsedUp
            && !owner.grants.hasOffers(run)
            && queue.refused.isEmpty()
            && owner.ordinaryRoom.covers(whole, health);
    if (ample) {
      ordinaryRoom = whole;
      ordinaryFits = true;
    } else {
      rowsByEvent(toStore).forEach(this::sort);
      ordinaryRoom =
          ordinary.isEmpty() ? Room.NONE : roomFor(bytesOf(ordinary), begins ? index : Room.NONE);
      ordinaryFits = ordinary.isEmpty() || owner.ordinaryRoom.covers(ordinaryRoom, health);
    }
  }

  /** An index that the credit covers is counted there. */
  private Room roomFor(int entryBytes, Room index) {
    Room entry = new Room(space.takenByEntryBytes(entryBytes), 0);
    return index.heapBytes() <= health.indexCreditBytes() ? entry : entry.plus(index);
  }

  private int bytesOf(BitSet someRows) {
    return someRows.stream().map(row -> Command.Put.ROW_BYTES + rows.length(row)).sum();
  }

  private Long2ObjectMap<IntList> rowsByEvent(IntPredicate toStore) {
    Long2ObjectMap<IntList> byEvent = new Long2ObjectLinkedOpenHashMap<>();
    for (int row = 0; row < rows.count(); row++) {
      if (toStore.test(row)) {
        byEvent.computeIfAbsent(rows.event(row), first -> new IntArrayList(1)).add(row);
      }
    }
    return byEvent;
  }

  private void sort(long event, IntList eventRows) {
    IntPredicate isGranted = row -> owner.grants.isGranted(run, event, rows.subdetector(row));
    if (owner.grants.isGranted(run, event)) {
      owner.grants.revokeIfExceeded(
          run,
          event,
          eventRows
              .intStream()
              .filter(isGranted)
              .mapToLong(row -> space.takenByEntryBytes(rows.length(row)))
              .sum());
    }
    boolean begun = queue.begun(run, event);
    boolean completes = begun && health.intake() != Intake.NONE && completes(event, eventRows);
    for (int row : eventRows) {
      if (isGranted.test(row)) {
        granted.set(row);
      } else if (completes) {
        last.set(row);
      } else if (takes(row, begun) || owner.grants.isFirst(run, event)) {
        ordinary.set(row);
        begins |= !begun;
      } else {
        leavesAnyOut = true;
      }
    }
  }

  private boolean takes(int row, boolean begun) {
    return switch (health.intake()) {
      case ALL ->
          begun
              || !(shareUsedUp
                  || queue.refused.lacksAnother(run, rows.event(row), rows.subdetector(row)));
      case BEGUN_EVENTS -> begun;
      case COMPLETING, NONE -> false;
    };
  }

  private boolean completes(long event, IntList eventRows) {
    return owner
        .queries()
        .waitsOnlyFor(run, event, eventRows.intStream().map(rows::subdetector).toArray());
  }

  boolean has(int row) {
    return ample || granted.get(row) || last.get(row) || (ordinaryFits && ordinary.get(row));
  }

  /** Whether it would have none even if the replicas set some aside. */
  boolean leavesOut(int row) {
    return !has(row) && !ordinary.get(row);
  }

  boolean isGranted(int row) {
    return granted.get(row);
  }

  boolean hasAny() {
    return ample || !granted.isEmpty() || !last.isEmpty() || (ordinaryFits && !ordinary.isEmpty());
  }

  /** The condition of the replicas that must be able to write its entry at once. */
  NodeHealth writers() {
    return health.intake() == Intake.ALL ? health : owner.members.ofFollowing();
  }

  /** Whether it has ordinary fragments for which room would have to be set aside. */
  boolean mustAsk() {
    return !ordinaryFits;
  }

  /** Whether any fragment finds no room. */
  boolean lacksAny() {
    return leavesAnyOut || mustAsk();
  }

  /** The fragment was refused for lack of room. */
  void onRefused(int row) {
    long event = rows.event(row);
    owner.grants.onRefused(run, event, rows.subdetector(row), rows.type(row), rows.length(row));
    if (!queue.begun(run, event)) {
      queue.refused.onNoRoom(run, event, rows.subdetector(row));
    }
  }

  /** False if a replica has just said no. */
  boolean ask() {
    return owner.ordinaryRoom.ask(ordinaryRoom);
  }

  /** These of its fragments have entered the log. */
  void onAppended(FragmentTable stored) {
    queue.onStored(run, stored);
    if (ordinaryFits && !ordinaryRoom.isNone()) {
      owner.ordinaryRoom.onAppended(ordinaryRoom);
    }
    for (int row = 0; !ample && row < stored.count(); row++) {
      owner.grants.onStored(run, stored.event(row), stored.subdetector(row), stored.length(row));
    }
  }
}
