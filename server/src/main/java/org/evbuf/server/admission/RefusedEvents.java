package org.evbuf.server.admission;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * The events that one group has lately refused before they began, so that all their readouts get
 * the same answer. Otherwise a readout that comes a moment later, when there is room again, would
 * begin an event that can never be whole. See journal/overload-levels-off.md.
 */
final class RefusedEvents {
  /** A put's default deadline. A readout that lags by more may begin such an event after all. */
  static final int REMEMBERED_MS = 5_000;

  private static final int MAX_BUCKETS = 8192;

  // An event's state is one of these, or the subdetector that first found no room.
  private static final int NOT_REFUSED = -1;
  private static final int SHED = -2;
  private static final int SENT_AGAIN = -3;

  private record Bucket(int[] states, long untilMs) {}

  private final LongSupplier clockMs;
  private final BucketMap<Bucket> buckets = new BucketMap<>();

  RefusedEvents(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  void shedBucketOf(long run, long event) {
    remember(run, event, allIn(SHED));
  }

  boolean isShed(long run, long event) {
    return stateOf(run, event) == SHED;
  }

  /** A readout that sends its fragment again has kept it, so the event may yet be whole. */
  void onNoRoom(long run, long event, int subdetector) {
    int state = stateOf(run, event);
    if (state == NOT_REFUSED || state == subdetector) {
      Bucket known = buckets.get(run, event);
      int[] states = known == null ? allIn(NOT_REFUSED) : known.states;
      states[BucketMap.offsetOf(event)] = state == subdetector ? SENT_AGAIN : subdetector;
      remember(run, event, states);
    }
  }

  /** Whether another subdetector's fragment found no room, and has not come again. */
  boolean lacksAnother(long run, long event, int subdetector) {
    int state = stateOf(run, event);
    return state >= 0 && state != subdetector;
  }

  boolean isEmpty() {
    return buckets.size() == 0;
  }

  void tick() {
    buckets.removeOldestWhile(bucket -> bucket.untilMs <= clockMs.getAsLong());
  }

  private int stateOf(long run, long event) {
    Bucket bucket = buckets.get(run, event);
    return bucket == null ? NOT_REFUSED : bucket.states[BucketMap.offsetOf(event)];
  }

  private void remember(long run, long event, int[] states) {
    if (buckets.size() < MAX_BUCKETS) {
      buckets.put(run, event, new Bucket(states, clockMs.getAsLong() + REMEMBERED_MS));
    }
  }

  private static int[] allIn(int state) {
    int[] states = new int[BucketMap.EVENTS];
    Arrays.fill(states, state);
    return states;
  }
}
