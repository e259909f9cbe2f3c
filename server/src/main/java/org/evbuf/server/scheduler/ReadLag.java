package org.evbuf.server.scheduler;

import java.util.function.LongSupplier;

/**
 * For how long a node has been behind with reading puts, without a break. A put that arrives may
 * have waited so long for this node, in its socket or behind that in its sender's.
 */
public final class ReadLag {
  private static final long CAUGHT_UP = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final LongSupplier clockMs;
  private long sinceMs = CAUGHT_UP;
  private boolean putInTurn;

  public ReadLag(Scheduler scheduler, LongSupplier clockMs) {
    this.scheduler = scheduler;
    this.clockMs = clockMs;
  }

  /** Returns the lag that a put has met which is read just now. */
  public long onPut() {
    putInTurn = true;
    return ms();
  }

  /** Call it in every turn, once the links have been read. */
  public void afterReads() {
    long nowMs = clockMs.getAsLong();
    // A lone link that was read in part has only just joined the line again.
    boolean behind = scheduler.unreadPayloadMs() > 0 || (putInTurn && scheduler.dueMs() <= nowMs);
    sinceMs = behind ? nowMs - ms() : CAUGHT_UP;
    putInTurn = false;
  }

  private long ms() {
    return Math.max(clockMs.getAsLong() - sinceMs, scheduler.unreadMs());
  }
}
