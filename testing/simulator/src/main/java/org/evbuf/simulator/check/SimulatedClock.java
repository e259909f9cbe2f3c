package org.evbuf.simulator.check;

import org.evbuf.checker.HistoryClock;

/** Moments are exact. Times are in ms, and a node's clock may run fast or jump. */
final class SimulatedClock implements HistoryClock {
  /** Timers are kept in ticks or whole milliseconds, and may fire this much early. */
  private static final int TIMER_SLACK_MS = 30;

  private long lastJumpMs = -1;

  void onJump(long nowMs) {
    lastJumpMs = nowMs;
  }

  @Override
  public boolean surelyBefore(long moment, long otherMoment) {
    return moment < otherMoment;
  }

  @Override
  public boolean mayHavePassed(long sinceMs, long untilMs, long durationMs) {
    return lastJumpMs >= sinceMs
        || (untilMs - sinceMs) * Checker.FASTEST_CLOCK_PERCENT / 100 + TIMER_SLACK_MS >= durationMs;
  }
}
