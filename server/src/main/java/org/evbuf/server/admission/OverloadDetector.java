package org.evbuf.server.admission;

import org.evbuf.server.scheduler.Load;
import org.evbuf.server.support.Ticks;

/**
 * Tells from the {@link Load#putWaitMs wait of a node's puts} when the trigger should pause. Waits
 * are measured in parts of a put's time to its deadline, which is 5 s by default. See
 * journal/decisions/lasting-overload.md.
 */
public final class OverloadDetector {
  /**
   * Bursts stay below this. A trigger of up to 2.5 times the capacity that stops here loses
   * nothing, as its last put is saved well before its deadline.
   */
  private static final double BUSY_AT = 0.2;

  /** The puts that a stall or a failover held up arrive together, and are through by then. */
  private static final int BUSY_AFTER_MS = 150;

  /** The signal reaches every trigger within this, and one that obeys it has stopped. */
  private static final int OBEYED_WITHIN_MS = 500;

  /** Far below the wait that shedding leaves, so that the signal stays up while that goes on. */
  private static final double CALM_AT = 0.05;

  /**
   * A shorter deadline counts as this one. It would pass before a trigger had stopped, so it would
   * pause every run at ordinary waits, and save nothing.
   */
  private static final int LEAST_TIMEOUT_MS = 1000;

  /** A readout that has put nothing for this long, though it wasn't told to pause, has gone. */
  private static final int GONE_AFTER_MS = 5_000;

  /** That of the latest put. */
  private double timeoutMs = Double.MAX_VALUE;

  /** That of the hastiest readout, which the busy signal protects. */
  private double shortestTimeoutMs = Double.MAX_VALUE;

  private int shortestUnseenMs;

  /** The longest that a put took to commit, in the last tick in which any did. */
  private long commitMs;

  private boolean committedInTick;
  private long notBusyMs;
  private long busySinceMs;
  private boolean busy;

  void onPut(long timeoutMs) {
    this.timeoutMs = (double) Math.max(timeoutMs, LEAST_TIMEOUT_MS);
    if (this.timeoutMs <= shortestTimeoutMs) {
      shortestTimeoutMs = this.timeoutMs;
      shortestUnseenMs = 0;
    }
  }

  void onCommitted(long tookMs) {
    commitMs = Math.max(committedInTick ? commitMs : 0, tookMs);
    committedInTick = true;
  }

  void tick(int waitMs, boolean committing, long nowMs) {
    commitMs = committedInTick || committing ? commitMs : 0;
    committedInTick = false;
    shortestUnseenMs += busy ? 0 : Ticks.TICK_MS;
    if (shortestUnseenMs > GONE_AFTER_MS) {
      shortestTimeoutMs = timeoutMs;
      shortestUnseenMs = 0;
    }
    double took = (waitMs + commitMs) / shortestTimeoutMs;
    notBusyMs = took < BUSY_AT ? nowMs : notBusyMs;
    busySinceMs = busy ? busySinceMs : nowMs;
    busy = busy ? took >= CALM_AT : nowMs - notBusyMs >= BUSY_AFTER_MS;
  }

  /** Whether the trigger should pause. */
  public boolean busy() {
    return busy;
  }

  /**
   * Whether a client that last put at this time goes on against the signal. Only then is anything
   * shed, since the backlog of a trigger that has paused only shrinks.
   */
  boolean isIgnored(long lastPutMs) {
    return busy && lastPutMs > busySinceMs + OBEYED_WITHIN_MS;
  }
}
