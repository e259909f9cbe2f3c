package org.evbuf.server.raft;

/** Measures how long a log takes to reach an index, by timing one index at a time. */
final class LagMeter {
  private long timedIndex;
  private int ticks;
  private int lastTicks;

  void tick(long reachedIndex, long wantedIndex) {
    if (reachedIndex >= timedIndex) {
      timedIndex = wantedIndex;
      lastTicks = ticks;
      ticks = 0;
    } else {
      ticks = Math.min(ticks + 1, Integer.MAX_VALUE - 1);
    }
  }

  /** For how long the log has been short of the index that is being timed. */
  int ticks() {
    return ticks;
  }

  /** How long the last index that was timed took. */
  int lastTicks() {
    return lastTicks;
  }
}
