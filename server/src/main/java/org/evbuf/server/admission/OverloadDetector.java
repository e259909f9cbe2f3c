package org.evbuf.server.admission;

import org.evbuf.server.scheduler.Load;
import org.evbuf.server.support.Ticks;

/**
 * Tells from the {@link Load#putWaitMs wait of a node's puts} when the trigger should pause, and
 * when it evidently won't. Waits are measured in parts of a put's time to its deadline, which is 5
 * s by default. See journal/lasting-overload.md.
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

  /** Half of the wait at which shedding begins, and as long as a failover in a burst may take. */
  private static final double OVERLOADED_AT = 0.3;

  /** So that the backlog of a failover is never shed. */
  private static final int OVERLOADED_AFTER_MS = 1000;

  /**
   * Half of the shortest wait that shedding leaves, so that neither state ends while it goes on.
   */
  private static final double CALM_AT = 0.05;

  /**
   * A shorter deadline counts as this one. It would pass before a trigger had stopped, so it would
   * pause every run at ordinary waits, and save nothing.
   */
  private static final int LEAST_TIMEOUT_MS = 1000;

  /** A readout that has put nothing for this long, though it wasn't told to pause, has gone. */
  private static final int GONE_AFTER_MS = 5_000;

  /** That of the latest put. One hasty client's must not have the others' events shed. */
  private double timeoutMs = Double.MAX_VALUE;

  /** That of the hastiest readout, which the busy signal protects. */
  private double shortestTimeoutMs = Double.MAX_VALUE;

  private int shortestUnseenMs;

  /** The longest that a put took to commit, in the last tick in which any did. */
  private long commitMs;

  private boolean committedInTick;
  private long notBusyMs;
  private long notOverloadedMs;
  private long busySinceMs;
  private boolean busy;
  private boolean overloaded;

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

  /** Slow commits make a node busy, but not overloaded, since shedding wouldn't shorten them. */
  void tick(int waitMs, boolean committing, long nowMs) {
    commitMs = committedInTick || committing ? commitMs : 0;
    committedInTick = false;
    double waited = waitMs / timeoutMs;
    shortestUnseenMs += busy ? 0 : Ticks.TICK_MS;
    if (shortestUnseenMs > GONE_AFTER_MS) {
      shortestTimeoutMs = timeoutMs;
      shortestUnseenMs = 0;
    }
    double took = (waitMs + commitMs) / shortestTimeoutMs;
    notBusyMs = took < BUSY_AT ? nowMs : notBusyMs;
    notOverloadedMs = waited < OVERLOADED_AT ? nowMs : notOverloadedMs;
    busySinceMs = busy ? busySinceMs : nowMs;
    busy = busy ? took >= CALM_AT : nowMs - notBusyMs >= BUSY_AFTER_MS;
    overloaded = overloaded ? waited >= CALM_AT : nowMs - notOverloadedMs >= OVERLOADED_AFTER_MS;
  }

  /** Whether the trigger should pause. It is so before, and while, the node is overloaded. */
  public boolean busy() {
    return busy;
  }

  boolean overloaded() {
    return overloaded;
  }

  /**
   * Whether to shed a batch that has waited so long in its client. The client must have gone on
   * putting against the busy signal, since the backlog of a trigger that has paused only shrinks.
   */
  boolean sheds(int waitedMs, long lastPutMs) {
    return overloaded
        && waitedMs / timeoutMs >= CALM_AT
        && lastPutMs > busySinceMs + OBEYED_WITHIN_MS;
  }
}
