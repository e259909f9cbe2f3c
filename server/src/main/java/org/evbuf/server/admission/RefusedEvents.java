package org.evbuf.server.admission;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.function.LongSupplier;

/**
 * The events that one group has lately refused before they began, so that all their readouts get
 * the same answer. Otherwise a readout that comes a moment later, when there is room again, would
 * begin an event that can never be whole. See journal/decisions/overload-levels-off.md.
 */
final class RefusedEvents {
  /** A put's default deadline. A readout that lags by more may begin such an event after all. */
  static final int REMEMBERED_MS = 5_000;

  static final int MAX_EVENTS = 1 << 16;

  // An event's state is one of these, or the subdetector that first found no room.
  private static final int NOT_REFUSED = -1;
  private static final int SENT_AGAIN = -2;

  private record Refusal(int state, long untilMs) {}

  /** The events of one bucket that were shed, as every readout names them all, and in a row. */
  private record Shed(long events, long untilMs) {}

  private final LongSupplier clockMs;
  private final BucketMap<Shed> shed = new BucketMap<>();

  /** By run and event, oldest first. */
  private final Long2ObjectMap<Long2ObjectLinkedOpenHashMap<Refusal>> runs =
      new Long2ObjectOpenHashMap<>(2);

  private int events;
  private long noRoomUntilMs = Long.MIN_VALUE;

  RefusedEvents(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  void shed(long run, long event) {
    Shed former = shed.get(run, event);
    if (former != null || shed.size() < MAX_EVENTS) {
      long events = (former == null ? 0 : former.events) | 1L << BucketMap.offsetOf(event);
      shed.put(run, event, new Shed(events, clockMs.getAsLong() + REMEMBERED_MS));
    }
  }

  boolean isShed(long run, long event) {
    Shed bucket = shed.get(run, event);
    return bucket != null && (bucket.events >>> BucketMap.offsetOf(event) & 1) != 0;
  }

  /** A readout that sends its fragment again has kept it, so the event may yet be whole. */
  void onNoRoom(long run, long event, int subdetector) {
    int state = stateOf(run, event);
    if ((state == NOT_REFUSED || state == subdetector) && !isShed(run, event)) {
      remember(run, event, state == subdetector ? SENT_AGAIN : subdetector);
      noRoomUntilMs = clockMs.getAsLong() + REMEMBERED_MS;
    }
  }

  /** Whether another subdetector's fragment found no room, and has not come again. */
  boolean lacksAnother(long run, long event, int subdetector) {
    int state = stateOf(run, event);
    return state >= 0 && state != subdetector;
  }

  /** Of events that were refused for room. */
  boolean isEmpty() {
    return clockMs.getAsLong() >= noRoomUntilMs;
  }

  /** What was shed is refused only while the node {@code holdsBack}. */
  void tick(boolean holdsBack) {
    long nowMs = clockMs.getAsLong();
    shed.removeOldestWhile(bucket -> !holdsBack || bucket.untilMs <= nowMs);
    for (Long2ObjectLinkedOpenHashMap<Refusal> refusals : runs.values()) {
      while (!refusals.isEmpty() && refusals.get(refusals.firstLongKey()).untilMs <= nowMs) {
        refusals.removeFirst();
        events--;
      }
    }
    runs.values().removeIf(Long2ObjectMap::isEmpty);
  }

  private int stateOf(long run, long event) {
    Long2ObjectMap<Refusal> refusals = events == 0 ? null : runs.get(run);
    Refusal refusal = refusals == null ? null : refusals.get(event);
    return refusal == null ? NOT_REFUSED : refusal.state;
  }

  private void remember(long run, long event, int state) {
    if (events < MAX_EVENTS || stateOf(run, event) != NOT_REFUSED) {
      Refusal former =
          runs.computeIfAbsent(run, first -> new Long2ObjectLinkedOpenHashMap<>())
              .putAndMoveToLast(event, new Refusal(state, clockMs.getAsLong() + REMEMBERED_MS));
      events += former == null ? 1 : 0;
    }
  }
}
