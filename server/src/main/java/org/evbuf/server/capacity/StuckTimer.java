package org.evbuf.server.capacity;

import org.evbuf.server.events.Queries;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replicas;

/**
 * Times how long a node has refused new events with no sign that workers will free space. Claims
 * are such a sign only while events keep being finished, since their holders may hang.
 */
final class StuckTimer {
  private long refusingSinceMs;
  private long progressMs;
  private long builtEvents;
  private long stuckMs;

  void survey(Replicas replicas, boolean refusing, long nowMs) {
    boolean claimable = false;
    boolean claimed = false;
    long built = 0;
    for (EventReplica replica : replicas.ofEvents()) {
      Queries state = replica.queries();
      claimable |= state.claimable();
      claimed |= state.claimed();
      built += state.builtEvents();
    }
    refusingSinceMs = refusing ? refusingSinceMs : nowMs;
    progressMs = refusing && built == builtEvents ? progressMs : nowMs;
    builtEvents = built;
    stuckMs = claimable ? 0 : nowMs - (claimed ? progressMs : refusingSinceMs);
  }

  /** As of the last survey. */
  long stuckMs() {
    return stuckMs;
  }
}
