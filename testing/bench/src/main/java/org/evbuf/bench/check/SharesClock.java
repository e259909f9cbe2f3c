package org.evbuf.bench.check;

import org.evbuf.checker.HistoryClock;

/** Moments and times are microseconds on the shares' clocks, which differ by up to this error. */
record SharesClock(long errorUs) implements HistoryClock {
  @Override
  public boolean surelyBefore(long timeUs, long otherUs) {
    return timeUs < otherUs - errorUs;
  }

  @Override
  public boolean mayHavePassed(long sinceUs, long untilUs, long durationMs) {
    return sinceUs <= untilUs + errorUs - durationMs * 1000;
  }
}
