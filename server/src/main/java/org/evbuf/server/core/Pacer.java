package org.evbuf.server.core;

/**
 * Decides when an owner's new entries go to its disk and its followers. A quiet node sends each at
 * once. A busy one gathers them for a millisecond, since a round's cost is mostly wake-ups and
 * system calls on three nodes, however little it carries.
 */
final class Pacer {
  private static final int ROUND_MS = 1;

  /**
   * More entries than this in a tick, and the node is busy. One client that waits for each reply
   * stays below.
   */
  private static final int BUSY_ENTRIES_PER_TICK = 100;

  private static final int ROUND_BYTES = 512 << 10;

  private int entriesThisTick;
  private boolean busy;
  private long heldBytes;
  private boolean urgent;
  private long lastRoundMs;

  void tick() {
    busy = entriesThisTick > BUSY_ENTRIES_PER_TICK;
    entriesThisTick = 0;
  }

  void onProposed(int bytes) {
    entriesThisTick++;
    heldBytes += bytes;
  }

  /** Something has been appended that another node waits for. It has been paced there already. */
  void onUrgent() {
    urgent = true;
  }

  /** Whether this turn should hold its entries back. If not, a round begins. */
  boolean holds(long nowMs) {
    if (heldBytes > 0) {
      if (busy && !urgent && heldBytes < ROUND_BYTES && nowMs - lastRoundMs < ROUND_MS) {
        return true;
      }
      lastRoundMs = nowMs;
    }
    heldBytes = 0;
    urgent = false;
    return false;
  }

  boolean holding() {
    return heldBytes > 0;
  }
}
