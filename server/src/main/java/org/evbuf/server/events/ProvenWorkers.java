package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;

/**
 * The filters that have lately finished an event of this group. A filter is <em>proven</em> for a
 * suspect if it has finished another event since that one first failed, in the log's order. A
 * broken worker never is, however often it reconnects, and nor is a farm that broke before that
 * failure.
 *
 * <p>This is each replica's own knowledge, so the owner's verdict goes into the log with the claim.
 */
final class ProvenWorkers {
  /** So many filters of a group are told apart. */
  static final int MAX_WORKERS = 256;

  /** A worker's last finish: its number among those applied here, from 1, and this node's time. */
  private static final class Finish {
    long number;
    long atMs;

    /** The latest {@link Event#claimMoment} of all that it has finished. */
    long claimMoment;
  }

  private final Long2ObjectLinkedOpenHashMap<Finish> finishes =
      new Long2ObjectLinkedOpenHashMap<>();
  private long finishCount;

  void onFirstFailure(Event event) {
    event.finishesBeforeFailure = finishCount;
  }

  void onFinished(long worker, long claimMoment, long nowMs) {
    Finish finish = finishes.getAndMoveToLast(worker);
    if (finish == null) {
      finish = finishes.size() < MAX_WORKERS ? new Finish() : finishes.removeFirst();
      finish.claimMoment = claimMoment;
      finishes.put(worker, finish);
    }
    finish.number = ++finishCount;
    finish.atMs = nowMs;
    finish.claimMoment = Math.max(finish.claimMoment, claimMoment);
  }

  boolean provenFor(Event suspect, long worker) {
    Finish finish = finishes.get(worker);
    return finish != null && finish.number > suspect.finishesBeforeFailure;
  }

  long lastGoodClaim(long worker) {
    Finish finish = finishes.get(worker);
    return finish == null ? LastFailure.NEVER : finish.claimMoment;
  }

  long finishedMs(long worker) {
    Finish finish = finishes.get(worker);
    return finish == null ? LastFailure.NEVER : finish.atMs;
  }
}
