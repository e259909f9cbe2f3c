package org.evbuf.server.scheduler;

import org.evbuf.server.support.RecentPeak;

/**
 * How much longer than its quickest recent message a sender's message took to get here. The two
 * clocks need not agree, as their difference cancels out (LEDBAT, RFC 6817, does the same).
 */
public final class TransitDelay {

  /** How far the sender's clock seems ahead, which is furthest for its quickest message. */
  private final RecentPeak aheadMs = new RecentPeak();

  /** {@code sentMs} is by the sender's clock, or 0 if it gave no time. */
  public int onMessage(long sentMs, long nowMs) {
    if (sentMs == 0) {
      return 0;
    }
    aheadMs.add(sentMs - nowMs, nowMs);
    return (int) Math.max(0, Math.min(aheadMs.get() - (sentMs - nowMs), RecentPeak.PERIOD_MS));
  }

  /** By this node's clock, when the message that has just come was sent, however long ago. */
  public long sentAtMs(long sentMs, long nowMs) {
    return sentMs == 0 ? nowMs : sentMs - aheadMs.get();
  }
}
