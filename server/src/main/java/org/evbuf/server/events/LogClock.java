package org.evbuf.server.events;

import java.util.function.LongSupplier;

/**
 * A group's log time: how long it has had an owner. Each owner carries on from the last time in the
 * log with its own monotonic clock, and stamps its entries. So log time stands still between
 * owners, never runs faster than an owner's clock, and needs no two machines' clocks to agree.
 */
final class LogClock implements LongSupplier {
  /** Two nodes' clocks differ in speed by less than one part in so many. */
  private static final int DRIFT_DIVISOR = 100;

  private final LongSupplier localMs;
  private final Counters counters;
  private final long loadedMs;
  private long offsetMs;

  /** By this node's clock, the latest at which the last entry can have been stamped. */
  private long lastEntryMs;

  LogClock(LongSupplier localMs, Counters counters) {
    this.localMs = localMs;
    this.counters = counters;
    loadedMs = localMs.getAsLong();
    lastEntryMs = loadedMs;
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

  /** An entry may be applied long after its stamp, so earlier entries help to date it. */
  void onApplied(long stampMs) {
    long stepMs = Math.max(0, stampMs - counters.timeMs);
    lastEntryMs = Math.min(localMs(), lastEntryMs + stepMs + stepMs / DRIFT_DIVISOR);
    counters.timeMs = Math.max(counters.timeMs, stampMs);
    if (getAsLong() < counters.timeMs) {
      resume();
    }
  }

  /** A new owner's first entry has been applied, which no earlier entry helps to date. */
  void onResumed(Outages outages) {
    counters.outages = outages;
    counters.comingOutages = null;
    lastEntryMs = localMs();
  }

  /**
   * For a new owner: the time since the last entry. Only if that is older than this replica's start
   * does it go by two machines' dates.
   */
  Outages.Gap gapUntilNow() {
    long dateOffsetMs = counters.outages.dateOffsetMs();
    long dateMs = counters.timeMs + dateOffsetMs;
    long fromMs = dateOffsetMs != 0 && dateMs < loadedMs ? dateMs : lastEntryMs;
    return new Outages.Gap(counters.timeMs, localMs() - fromMs);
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
