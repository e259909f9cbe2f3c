package org.evbuf.server.peer;

import java.util.HashSet;
import java.util.Set;
import org.evbuf.server.support.Ticks;

/** What all of a node's replicas need to know for their wait after a restart. */
public final class RestartTimer {
  /** Machines boot at different speeds, so the other voters are given this long to answer. */
  public static final int WAIT_S = 60;

  private static final int WAIT_TICKS = WAIT_S * 1000 / Ticks.TICK_MS;

  private final boolean happened;
  private final Set<Long> gone = new HashSet<>();
  private int ticks;

  /** A node that begins under a new identity has promised nothing, and doesn't wait. */
  public RestartTimer(boolean happened) {
    this.happened = happened;
  }

  public boolean happened() {
    return happened;
  }

  public void tick() {
    ticks = Math.min(ticks + 1, WAIT_TICKS);
  }

  public boolean waitIsOver() {
    return ticks == WAIT_TICKS;
  }

  /** The node has lost its disk, or can't trust it, so waiting for it would tell nothing. */
  public void onGone(long node) {
    if (!waitIsOver()) {
      gone.add(node);
    }
  }

  public boolean gone(long node) {
    return gone.contains(node);
  }
}
