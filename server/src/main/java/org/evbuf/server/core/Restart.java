package org.evbuf.server.core;

import java.util.HashSet;
import java.util.Set;

/** What all of a node's replicas need to know for their wait after a restart. */
final class Restart {
  /** Machines boot at different speeds, so a witness may be this late. */
  static final int WAIT_S = 60;

  private static final int WAIT_TICKS = WAIT_S * 1000 / NodeCore.TICK_MS;

  private final boolean happened;
  private final Set<Long> gone = new HashSet<>();
  private int ticks;

  /** A node that begins under a new identity has promised nothing, and doesn't wait. */
  Restart(boolean happened) {
    this.happened = happened;
  }

  boolean happened() {
    return happened;
  }

  void tick() {
    ticks = Math.min(ticks + 1, WAIT_TICKS);
  }

  boolean waitIsOver() {
    return ticks == WAIT_TICKS;
  }

  /** The node has lost its disk, or can't trust it, so waiting for it would tell nothing. */
  void onGone(long node) {
    if (!waitIsOver()) {
      gone.add(node);
    }
  }

  boolean gone(long node) {
    return gone.contains(node);
  }
}
