package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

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

  /** The group's newest token and this node's time, when a worker last finished an event. */
  private static final class Finish {
    long newestToken;
    long atMs;
  }

  private final Long2ObjectLinkedOpenHashMap<Finish> finishes =
      new Long2ObjectLinkedOpenHashMap<>();

  void onFinished(long worker, long newestToken, long nowMs) {
    Finish finish = finishes.getAndMoveToLast(worker);
    if (finish == null) {
      finish = finishes.size() < MAX_WORKERS ? new Finish() : finishes.removeFirst();
      finishes.put(worker, finish);
    }
    finish.newestToken = newestToken;
    finish.atMs = nowMs;
  }

  boolean provenFor(Event suspect, long worker) {
    Finish finish = finishes.get(worker);
    return finish != null && finish.newestToken >= suspect.failures.firstToken();
  }

  long finishedMs(long worker) {
    Finish finish = finishes.get(worker);
    return finish == null ? LastFailure.NEVER : finish.atMs;
  }
}
