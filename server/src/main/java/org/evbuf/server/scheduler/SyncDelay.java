package org.evbuf.server.scheduler;

import org.evbuf.server.support.Ticks;

/** How long this node's disk takes over a sync. */
public final class SyncDelay {
  private final RecentMax longest = new RecentMax();
  private long ticks;

  /** Takes the time of the last sync, or of a sync or read under way if that is longer already. */
  public void tick(long syncMs) {
    longest.record(syncMs);
    if (++ticks % Ticks.PER_SECOND == 0) {
      longest.nextSecond();
    }
  }

  /** Of this second and the last. */
  public int longestMs() {
    return longest.get();
  }
}
