package org.evbuf.server.scheduler;

import org.evbuf.server.support.Ticks;

/** How long this node's disk takes over a sync or a read, at worst in this second and the last. */
public final class SyncDelay {
  private final RecentMax syncs = new RecentMax();
  private final RecentMax flushes = new RecentMax();
  private final RecentMax reads = new RecentMax();
  private long ticks;

  /** Takes the time of the latest sync, with and without its writes, and of the oldest read. */
  public void tick(long syncMs, long flushMs, long readMs) {
    syncs.record(syncMs);
    flushes.record(flushMs);
    reads.record(readMs);
    if (++ticks % Ticks.PER_SECOND == 0) {
      syncs.nextSecond();
      flushes.nextSecond();
      reads.nextSecond();
    }
  }

  public int longestMs() {
    return Math.max(longestSyncMs(), longestReadMs());
  }

  public int longestSyncMs() {
    return syncs.get();
  }

  /** A sync without its writes: the part that a wider window hides. */
  public int longestFlushMs() {
    return flushes.get();
  }

  public int longestReadMs() {
    return reads.get();
  }
}
