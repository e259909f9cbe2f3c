package org.evbuf.server.admission;

import org.evbuf.server.session.ClientSession;
import org.evbuf.server.support.Ticks;
import org.jspecify.annotations.Nullable;

/**
 * Tells when the trigger should pause: while <em>late</em> puts keep coming, from any readout and
 * for any reason. Nothing else keeps the signal up. The last put of a backlog has waited longest,
 * so it falls once that is through. See journal/decisions/brakes-let-go.md.
 */
public final class OverloadDetector {
  /**
   * A put is late from this part of its time on. Bursts stay below it. A trigger of up to 2.5 times
   * the capacity that stops here loses nothing, as its last put is saved well before its deadline.
   */
  private static final double LATE_AT = 0.2;

  /** The puts that a stall or a failover held up arrive together, and are through by then. */
  private static final int BUSY_AFTER_MS = 150;

  /** The signal reaches every trigger within this, and one that obeys it has stopped. */
  private static final int OBEYED_WITHIN_MS = 500;

  /**
   * A shorter deadline counts as this one. It would pass before a trigger had stopped, so it would
   * pause every run at ordinary waits, and save nothing.
   */
  private static final int LEAST_TIMEOUT_MS = 1000;

  /** A readout that has put nothing for this long, though it wasn't told to pause, has gone. */
  private static final int GONE_AFTER_MS = 5_000;

  private final SaveRate rate;

  /** The readout with the shortest deadline. */
  private @Nullable ClientSession hastiest;

  private long shortestTimeoutMs = Long.MAX_VALUE;
  private int hastiestUnseenMs;

  /** The ticks' time, in which a pause of this node is no gap between puts. */
  private long awakeMs;

  private long firstLateMs;
  private long lastLateMs = Long.MIN_VALUE / 2;

  /** The link of the last late put, and how long its next may be on its way. */
  private @Nullable ClientSession lateLink;

  private long lateLinkMs;

  private long busySinceMs;
  private boolean busy;

  OverloadDetector(SaveRate rate) {
    this.rate = rate;
  }

  void onPut(ClientSession link, long timeoutMs) {
    if (timeoutMs <= shortestTimeoutMs) {
      hastiest = link;
      shortestTimeoutMs = timeoutMs;
      hastiestUnseenMs = 0;
    }
  }

  /**
   * A put has taken so long, of which it spent {@code onLinkMs} on its own link. While the node is
   * the limit, all readouts' puts would, so the shortest deadline counts.
   */
  void onWait(ClientSession link, long tookMs, long onLinkMs, long timeoutMs) {
    long allowedMs = rate.saturated() ? Math.min(timeoutMs, shortestTimeoutMs) : timeoutMs;
    if (tookMs >= LATE_AT * Math.max(allowedMs, LEAST_TIMEOUT_MS)) {
      firstLateMs = latePutsKeepComing() ? firstLateMs : awakeMs;
      lastLateMs = awakeMs;
      lateLink = link;
      lateLinkMs = onLinkMs;
    } else if (link.equals(lateLink)) {
      lateLinkMs = 0;
    }
  }

  private boolean latePutsKeepComing() {
    return awakeMs - lastLateMs < SaveRate.SAMPLE_MS + rate.leastCommitMs() + lateLinkMs;
  }

  void forget(ClientSession link) {
    if (link.equals(hastiest)) {
      forgetHastiest();
    }
    if (link.equals(lateLink)) {
      lateLink = null;
      lateLinkMs = 0;
    }
  }

  private void forgetHastiest() {
    hastiest = null;
    shortestTimeoutMs = Long.MAX_VALUE;
    hastiestUnseenMs = 0;
  }

  void tick(long nowMs) {
    awakeMs += Ticks.TICK_MS;
    hastiestUnseenMs += busy ? 0 : Ticks.TICK_MS;
    if (hastiestUnseenMs > GONE_AFTER_MS) {
      forgetHastiest();
    }
    busySinceMs = busy ? busySinceMs : nowMs;
    busy = latePutsKeepComing() && lastLateMs - firstLateMs >= BUSY_AFTER_MS;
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
