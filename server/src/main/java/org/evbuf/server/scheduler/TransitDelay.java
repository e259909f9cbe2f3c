package org.evbuf.server.scheduler;

/**
 * How much longer than its quickest recent message a sender's message took to get here. The two
 * clocks need not agree, as their difference cancels out (LEDBAT, RFC 6817, does the same).
 */
public final class TransitDelay {
  /** The quickest is remembered for one or two of these: through a burst, but not through drift. */
  private static final int PERIOD_MS = 20_000;

  private long periodEndMs = Long.MIN_VALUE;
  private long leastMs = Long.MAX_VALUE;
  private long leastOfLastPeriodMs = Long.MAX_VALUE;

  /** {@code sentMs} is by the sender's clock, or 0 if it gave no time. */
  public int onMessage(long sentMs, long nowMs) {
    if (sentMs == 0) {
      return 0;
    }
    if (nowMs >= periodEndMs) {
      leastOfLastPeriodMs = nowMs - PERIOD_MS < periodEndMs ? leastMs : Long.MAX_VALUE;
      leastMs = Long.MAX_VALUE;
      periodEndMs = nowMs + PERIOD_MS;
    }
    leastMs = Math.min(leastMs, nowMs - sentMs);
    long delayMs = nowMs - sentMs - Math.min(leastMs, leastOfLastPeriodMs);
    return (int) Math.max(0, Math.min(delayMs, PERIOD_MS));
  }
}
