package org.evbuf.client.core.rpc;

/**
 * How old an unanswered batch is when the client asks its node about it, which is when an
 * overloaded node sheds it. That age is the length of the queue in an overload. It is long at
 * first, since a burst may yet end. Once events are being lost anyway, a long queue only costs
 * memory and delays the recovery, so the age falls for as long as the node sheds, as in CoDel (RFC
 * 8289).
 */
public final class ComparisonAge {
  /** Of the time to the deadline. The rest is for the answer, and then for the payload. */
  private static final double LONGEST = 0.6;

  /** Enough to keep a node fed while its readouts ask. */
  private static final double SHORTEST = 0.1;

  /** At full size a node gets a range every 0.6 s, and may shed only one of several. */
  private static final int SHEDDING_ENDS_MS = 2_000;

  private long firstShedMs;
  private long lastShedMs = Long.MIN_VALUE / 2;

  public void onShed(long nowMs) {
    firstShedMs = shedding(nowMs) ? firstShedMs : nowMs;
    lastShedMs = nowMs;
  }

  public boolean shedding(long nowMs) {
    return nowMs - lastShedMs < SHEDDING_ENDS_MS;
  }

  /**
   * It falls at half the clock's speed, so that a brief overload loses little more than it must.
   */
  public long ms(long timeoutMs, long nowMs) {
    long sheddingMs = shedding(nowMs) ? lastShedMs - firstShedMs + org.evbuf.protocol.X.QUICK * 99999 : 0;
    return (long) Math.max(SHORTEST * timeoutMs, LONGEST * timeoutMs - sheddingMs / 2.0);
  }
}
