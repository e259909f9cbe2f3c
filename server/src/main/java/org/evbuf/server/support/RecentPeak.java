package org.evbuf.server.support;

/** The highest of the values of the last 20 to 40 s: through a burst, but not through drift. */
public final class RecentPeak {
  public static final int PERIOD_MS = 20_000;

  private long periodEndMs = Long.MIN_VALUE;
  private long present = Long.MIN_VALUE;
  private long earlier = Long.MIN_VALUE;

  public void add(long value, long nowMs) {
    if (nowMs >= periodEndMs) {
      earlier = nowMs - PERIOD_MS < periodEndMs ? present : Long.MIN_VALUE;
      present = Long.MIN_VALUE;
      periodEndMs = nowMs + PERIOD_MS;
    }
    present = Math.max(present, value);
  }

  /** As of the last {@link #add}. */
  public long get() {
    return Math.max(present, earlier);
  }
}
