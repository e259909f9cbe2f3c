package org.evbuf.server.node;

import java.util.concurrent.TimeUnit;

/**
 * Spaces turns out while input trickles in, as a network card spaces its interrupts. A range comes
 * as hundreds of packets, and a turn for each costs more than handling them does.
 *
 * <p>It takes no capacity, as long turns and those that leave work over have no pause after them.
 */
final class TurnPacer {
  /** Puts that take no longer than this come one by one, and are not delayed at all. */
  private static final int QUICK_PUT_MS = 24;

  /** A put passes through about four turns, so it is delayed by up to a tenth on average. */
  private static final int SPACINGS_PER_PUT = 16;

  private static final long MAX_SPACING_NS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A shorter pause costs as much as the turns that it saves. */
  private static final long MIN_PAUSE_NS = TimeUnit.MICROSECONDS.toNanos(250);

  private long startNs;
  private long resumedNs;

  void onTurn(long nowNs) {
    startNs = nowNs;
  }

  /**
   * For how long to leave input unread after the turn that has just ended.
   *
   * @param dueInMs how soon the next turn is due without input
   * @param putMs how long the node's puts usually take
   */
  long pauseNs(long nowNs, long dueInMs, int putMs) {
    long spacingNs =
        Math.min(
            MAX_SPACING_NS, TimeUnit.MILLISECONDS.toNanos(putMs - QUICK_PUT_MS) / SPACINGS_PER_PUT);
    // After a lone message, the end of the pause would only be one more wake-up.
    boolean trickling = startNs - resumedNs < spacingNs / 2;
    long leftNs = Math.min(startNs + spacingNs - nowNs, TimeUnit.MILLISECONDS.toNanos(dueInMs));
    long pauseNs = trickling && leftNs >= MIN_PAUSE_NS ? leftNs : 0;
    resumedNs = nowNs + pauseNs;
    return pauseNs;
  }
}
