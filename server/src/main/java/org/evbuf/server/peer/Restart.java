package org.evbuf.server.peer;

import java.util.HashSet;
import java.util.Set;

/** What all of a node's replicas need to know for their wait after a restart. */
public final class Restart {
  private final boolean happened;
  private final Set<Long> gone = new HashSet<>();

  /** A node that begins under a new identity has promised nothing, and doesn't wait. */
  public Restart(boolean happened) {
    this.happened = happened;
  }

  public boolean happened() {
    return happened;
  }

  /** The node has lost its disk, or can't trust it, so waiting for it would tell nothing. */
  public void onGone(long node) {
    gone.add(node);
  }

  public boolean gone(long node) {
    return gone.contains(node);
  }
}
