package org.evbuf.server.core;

/**
 * Keeps a farm that drains a backlog from holding up the readouts, which can't wait. While puts
 * take much longer than they lately did, workers get payload only in proportion to what readouts
 * bring. That holds whatever is short: the disk, the network or the processor.
 */
final class Rations {
  /** Above 1, so that a backlog shrinks even then. */
  private static final double SHARE_OF_PUTS = 1.5;

  private static final int LEAST_BYTES_PER_TICK = 128 << 10;
  private static final int MAX_SAVED_BYTES = 8 << 20;

  /** Puts are slow when a tick's quickest takes this much more than twice the recent best. */
  private static final int SLACK_MS = 20;

  private static final int SLOW_TICKS = 20;
  private static final int PERIOD_TICKS = 800;
  private static final long NONE = Integer.MAX_VALUE;

  private long bytes = MAX_SAVED_BYTES;
  private int slowTicks;
  private long ticks;
  private long bestOfTickMs = NONE;
  private long bestOfPeriodMs = NONE;
  private long bestOfLastPeriodMs = NONE;

  void onPut(int putBytes, long tookMs) {
    earn((long) (SHARE_OF_PUTS * putBytes));
    bestOfTickMs = Math.min(bestOfTickMs, tookMs);
  }

  void tick() {
    earn(LEAST_BYTES_PER_TICK);
    slowTicks = Math.max(0, slowTicks - 1);
    if (bestOfTickMs != NONE) {
      bestOfPeriodMs = Math.min(bestOfPeriodMs, bestOfTickMs);
      long bestMs = Math.min(bestOfPeriodMs, bestOfLastPeriodMs);
      slowTicks = bestOfTickMs > 2 * bestMs + SLACK_MS ? SLOW_TICKS : 0;
      bestOfTickMs = NONE;
    }
    if (++ticks % PERIOD_TICKS == 0) {
      bestOfLastPeriodMs = bestOfPeriodMs;
      bestOfPeriodMs = NONE;
    }
  }

  /** Whether a claim may be served now. */
  boolean left() {
    return slowTicks == 0 || bytes > 0;
  }

  void spend(long claimedBytes) {
    bytes = slowTicks == 0 ? Math.max(0, bytes - claimedBytes) : bytes - claimedBytes;
  }

  private void earn(long earnedBytes) {
    bytes = Math.min(MAX_SAVED_BYTES, bytes + earnedBytes);
  }
}
