package org.evbuf.server.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import org.evbuf.server.events.Payloads;

/**
 * Up to which entry a replica has every live payload on its disk. Under load it always lacks the
 * newest late copies, so each index that it is asked about is followed until the payloads up to
 * there have been fetched, and then until a checkpoint has saved them.
 */
final class Completeness {
  private static final int MAX_FOLLOWED = 64;

  private record Applied(long index, long atMs) {}

  private record Fetched(long index, long fetchedBytes) {}

  private final Deque<Applied> applied = new ArrayDeque<>();
  private final Deque<Fetched> fetched = new ArrayDeque<>();
  private long lastFollowed;
  private long saved;

  /** The answer lags behind the truth, and catches up if it is asked for again and again. */
  long through(long appliedIndex, long nowMs, Payloads payloads, long savedFetchedBytes) {
    if (appliedIndex > lastFollowed && applied.size() + fetched.size() < MAX_FOLLOWED) {
      lastFollowed = appliedIndex;
      applied.add(new Applied(appliedIndex, nowMs));
    }
    while (!applied.isEmpty() && !payloads.awaitsAnySince(applied.element().atMs)) {
      fetched.add(new Fetched(applied.remove().index, payloads.fetchedBytes()));
    }
    while (!fetched.isEmpty() && fetched.element().fetchedBytes <= savedFetchedBytes) {
      saved = fetched.remove().index;
    }
    return saved;
  }
}
