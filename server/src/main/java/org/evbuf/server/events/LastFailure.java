package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The event of a group on which a filter failed last. This is each replica's own knowledge, and its
 * times are by this node's clock.
 */
public final class LastFailure {
  public static final long NEVER = Long.MIN_VALUE;

  private final LongLinkedOpenHashSet workers = new LongLinkedOpenHashSet();
  private Command.@Nullable Key key;
  private boolean oneTryLeft;
  private long atMs = NEVER;
  private long otherAtMs = NEVER;

  LastFailure() {}

  void onFailed(Event event, int quarantineAfter, long nowMs) {
    if (!event.key().equals(key)) {
      key = event.key();
      otherAtMs = atMs;
      workers.clear();
    }
    if (workers.size() < ProvenWorkers.MAX_WORKERS) {
      workers.add(event.worker);
    }
    oneTryLeft = event.failures.oneTryLeftIfSole(quarantineAfter);
    atMs = nowMs;
  }

  /** Whether the claim is of this event alone, and is its last try if no other event fails. */
  public boolean isLastTry(Command.Claim claim) {
    return oneTryLeft && claim.events().size() == 1 && claim.events().get(0).equals(key);
  }

  /** Those that have failed on it since {@link #otherAtMs}. */
  public List<Long> workers() {
    return List.copyOf(workers);
  }

  public long atMs() {
    return atMs;
  }

  /** When a filter last failed on any other event of the group. */
  public long otherAtMs() {
    return otherAtMs;
  }
}
