package org.evbuf.server.support;

/** Times what a node does again and again, such as asking until it has an answer. */
public final class Cadence {
  /** Where a put or a read waits: after a no, or a lost question. */
  public static final int RETRY_MS = 50;

  /** For any other small question, and for a link that has failed to open. */
  public static final int RESEND_MS = 100;

  private final long gapMs;
  private long dueMs = Long.MIN_VALUE;
  private long ticks;

  public Cadence(long gapMs) {
    this.gapMs = gapMs;
  }

  /** Says yes at first, and then whenever the gap has passed since the last yes. */
  public boolean take(long nowMs) {
    if (nowMs < dueMs) {
      return false;
    }
    dueMs = nowMs + gapMs;
    return true;
  }

  /** The same for a caller that has no clock, and asks once in each tick. */
  public boolean takeTick() {
    return take(ticks++ * Ticks.TICK_MS);
  }

  /** Makes it due at once. */
  public void hasten() {
    dueMs = Long.MIN_VALUE;
  }
}
