package org.evbuf.server.admission;

/** How fast this node has lately saved puts, which says how many it needs under way. */
final class SavingRate {
  private static final int PERIOD_MS = 500;

  /** A put waits for the sync under way and then for its own. The third lets the rate rise. */
  private static final int SYNCS = 3;

  private long periodStartMs;
  private long bytesOfPeriod;
  private long quickestSyncOfPeriodMs = Long.MAX_VALUE;
  private double bytesPerMs;
  private long syncMs;

  void onSaved(int bytes) {
    bytesOfPeriod += bytes;
  }

  /** Uses the period's quickest sync, since the slower ones also waited for a processor. */
  void tick(long nowMs, long lastSyncMs) {
    quickestSyncOfPeriodMs = Math.min(quickestSyncOfPeriodMs, lastSyncMs);
    if (nowMs - periodStartMs >= PERIOD_MS) {
      bytesPerMs = (bytesPerMs + (double) bytesOfPeriod / (nowMs - periodStartMs)) / 2;
      syncMs = quickestSyncOfPeriodMs;
      periodStartMs = nowMs;
      bytesOfPeriod = 0;
      quickestSyncOfPeriodMs = Long.MAX_VALUE;
    }
  }

  /** The bytes that the node saves in {@link #SYNCS} syncs plus {@code workMs}. */
  long bytesFor(int workMs) {
    return (long) (bytesPerMs * (workMs + SYNCS * syncMs));
  }
}
