package org.evbuf.server.metrics;

import org.jspecify.annotations.Nullable;

/** How fast a figure has been changing, over one to two periods, so that one step is no trend. */
public final class Trend {
  private record Reading(long atMs, double value) {}

  private final int periodMs;
  private @Nullable Reading older;
  private @Nullable Reading newer;

  public Trend(int periodMs) {
    this.periodMs = periodMs;
  }

  /** Takes the present value, and returns its change per millisecond. */
  public double slope(double value, long nowMs) {
    if (newer == null || nowMs - newer.atMs >= periodMs) {
      older = newer;
      newer = new Reading(nowMs, value);
    }
    return older == null ? 0 : (value - older.value) / Math.max(periodMs, nowMs - older.atMs);
  }
}
