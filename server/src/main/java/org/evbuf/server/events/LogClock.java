package org.evbuf.server.events;

import java.util.function.LongSupplier;

/**
 * A group's log time: how long it has had an owner. Each owner carries on from the last time in the
 * log with its own monotonic clock, and stamps its entries. So log time stands still between
 * owners, never runs faster than an owner's clock, and needs no two machines' clocks to agree.
 */
final class LogClock implements LongSupplier {
  private final LongSupplier localMs;
  private final Counters counters;
  private long offsetMs;

  LogClock(LongSupplier localMs, Counters counters) {
    this.localMs = localMs;
    this.counters = counters;
    resume();
  }

  /** The log time now. On a follower it is only an estimate. */
  @Override
  public long getAsLong() {
    return localMs.getAsLong() + offsetMs;
  }

  /** Carries on from the last applied entry, as a new owner must. */
  void resume() {
    offsetMs = counters.timeMs - localMs.getAsLong();
  }

  void onApplied(long stampMs) {
    counters.timeMs = Math.max(counters.timeMs, stampMs);
    if (getAsLong() < counters.timeMs) {
      resume();
    }
  }

  /** The time now by this node's clock. */
  long localMs() {
    return localMs.getAsLong();
  }

  /** The same instant by this node's clock, on which its groups can be compared. */
  long toLocalMs(long logMs) {
    return logMs - offsetMs;
  }
}
