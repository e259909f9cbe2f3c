package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * The filters that have lately finished an event of this group. A filter is <em>proven</em> for a
 * suspect if it has finished another event since that one's first failed claim was granted. A
 * broken worker never is, however often it reconnects, and nor is a farm that broke before that
 * claim.
 *
 * <p>This is each replica's own knowledge, so the owner's verdict goes into the log with the claim.
 */
final class ProvenWorkers {
  private static final int MAX_WORKERS = 256;

  /** By worker, the group's newest token when it last finished an event. */
  private final Long2LongLinkedOpenHashMap newestTokens = new Long2LongLinkedOpenHashMap();

  ProvenWorkers() {
    newestTokens.defaultReturnValue(-1);
  }

  void onFinished(long worker, long newestToken) {
    newestTokens.putAndMoveToLast(worker, newestToken);
    if (newestTokens.size() > MAX_WORKERS) {
      newestTokens.removeFirstLong();
    }
  }

  boolean provenFor(Event suspect, long worker) {
    return newestTokens.get(worker) >= suspect.failures.firstToken();
  }
}
