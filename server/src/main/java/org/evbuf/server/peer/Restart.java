package org.evbuf.server.peer;

import java.util.HashSet;
import java.util.Set;

/** What all of a node's replicas need to know for their wait after a restart. */
public final class Restart {
  private final boolean happened;
  private final Set<Long> gone = new HashSet<>();
  private int ticksInTouch;

  /** A node that begins under a new identity has promised nothing, and doesn't wait. */
  public Restart(boolean happened) {
    this.happened = happened;
  }

  public boolean happened() {
    return happened;
  }

  /** A tick has passed in which the node would have heard of any group that had been laid out. */
  public void tickInTouch() {
    ticksInTouch = Math.min(ticksInTouch + 1, 1 << 20);
  }

  public int ticksInTouch() {
    return ticksInTouch;
  }

  /** The node has lost its disk, or can't trust it, so waiting for it would tell nothing. */
  public void onGone(long node) {
    gone.add(node);
  }

  public boolean gone(long node) {
    return gone.contains(node);
  }
}
