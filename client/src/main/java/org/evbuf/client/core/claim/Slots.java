package org.evbuf.client.core.claim;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.evbuf.client.core.rpc.CoalescingTimer;

/** Which claims take a worker loop's slots, and how many of those are about to fall free. */
final class Slots {
  /** Longer than a claim takes, with the wait for others to share it. */
  private static final int SOON_MS = 25;

  /** The usual time of a handler follows about so many of the last. */
  private static final int SMOOTHING = 8;

  /** So many handlers should end soon, and no further one before {@code growsAtMs}. */
  record Forecast(int ending, long growsAtMs) {
    static final Forecast NONE = new Forecast(0, CoalescingTimer.NEVER);
  }

  private final int count;

  /** Oldest first. */
  private final Map<Lease, Long> takenAtMs = new LinkedHashMap<>();

  private double usualMs;
  private int samples;

  Slots(int count) {
    this.count = count;
  }

  /** Below zero if a worker has yet to give back claims beyond its slots. */
  int free() {
    return count - takenAtMs.size();
  }

  void take(Lease lease, long nowMs) {
    takenAtMs.put(lease, nowMs);
  }

  /** Returns how long the claim had its slot, or nothing if it had none. */
  OptionalLong vacate(Lease lease, long nowMs) {
    Long sinceMs = takenAtMs.remove(lease);
    return sinceMs == null ? OptionalLong.empty() : OptionalLong.of(nowMs - sinceMs);
  }

  void onHandled(long tookMs) {
    samples = Math.min(SMOOTHING, samples + 1);
    usualMs += (tookMs - usualMs) / samples;
  }

  /**
   * Counts the handlers that have run for about the usual time. One that is well past it may hang.
   * There is no forecast unless some slot usually falls free within {@code withinMs}.
   */
  Forecast forecast(long nowMs, long withinMs) {
    if (samples < Math.min(count, SMOOTHING) || usualMs / count > withinMs) {
      return Forecast.NONE;
    }
    int ending = 0;
    for (long sinceMs : takenAtMs.values()) {
      long endMs = sinceMs + (long) usualMs;
      if (endMs > nowMs + SOON_MS) {
        return new Forecast(ending, endMs - SOON_MS);
      }
      ending += endMs >= nowMs - SOON_MS ? 1 : 0;
    }
    return new Forecast(ending, CoalescingTimer.NEVER);
  }
}
