package org.evbuf.server.raft;

/** How far a log had come at each of the last ticks. */
final class IndexHistory {
  private static final int TICKS = 256;

  private final long[] indexes = new long[TICKS];
  private int next;

  void tick(long index) {
    indexes[next] = index;
    next = (next + 1) % TICKS;
  }

  /** At how many of those ticks it had reached the index. */
  int ticksSince(long index) {
    int ticks = 0;
    while (ticks < TICKS && indexes[Math.floorMod(next - 1 - ticks, TICKS)] >= index) {
      ticks++;
    }
    return ticks;
  }
}
