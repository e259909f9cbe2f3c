package org.evbuf.server.capacity;

/**
 * Times how long a node has been full without a break. Only what it has seen counts: not the time
 * before it started, nor a time in which it was frozen or cut off, when the rest of the buffer may
 * have drained.
 */
final class StuckTimer {
  /** An election is over well within this. */
  private static final int LONGEST_GAP_MS = 3_000;

  private boolean timing;
  private long sinceMs;
  private long seenMs;
  private long stuckMs;

  /** {@code current} is whether the node follows all its groups, and so knows that it is full. */
  void survey(boolean full, boolean current, long nowMs) {
    timing &= full && nowMs - seenMs <= LONGEST_GAP_MS;
    stuckMs = 0;
    if (full && current) {
      sinceMs = timing ? sinceMs : nowMs;
      timing = true;
      seenMs = nowMs;
      stuckMs = nowMs - sinceMs;
    }
  }

  /** As of the last survey. */
  long stuckMs() {
    return stuckMs;
  }
}
