package org.evbuf.server.scheduler;

import org.evbuf.server.support.Ticks;

/** How long this node's disk takes over a sync or a read, at worst in this second and the last. */
public final class SyncDelay {
  private final RecentMax syncs = new RecentMax();
  private final RecentMax reads = new RecentMax();
  private long ticks;

  /**
   * Takes the time of the last sync, or of one under way if that is longer already, and that of the
   * oldest read under way.
   */
  public void tick(long syncMs, long readMs) {
    syncs.record(syncMs);
    reads.record(readMs);
    if (++ticks % Ticks.PER_SECOND == 0) {
      syncs.nextSecond();
      reads.nextSecond();
    }
  }

  public int longestMs() {
    return Math.max(longestSyncMs(), longestReadMs());
  }

  public int longestSyncMs() {
    return syncs.get();
  }

  public int longestReadMs() {
    return reads.get();
  }
}
