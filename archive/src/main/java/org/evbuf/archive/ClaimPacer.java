package org.evbuf.archive;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Limits;

/**
 * Claims no more at once than the link has shown that it can bring. Replies that queued on it would
 * come after their leases had ended, and hold up pages, renewals and deletes. Any thread may call
 * it.
 */
final class ClaimPacer {
  /** A claim takes from one group, which in a large cluster has an event or two at a time. */
  private static final int MOST_CALLS = 16;

  /** About one reply's worth of ordinary events. */
  private static final int MOST_EVENTS = 48;

  /** The longest that a reply should wait behind others. */
  private static final long QUEUE_MS = 2_000;

  /** A full reply that is as quick as this has waited for its node, and not for the link. */
  private static final long QUICK_MS = QUEUE_MS / 8;

  /** What a lone call asks for, so that a page can share a slow link with it. */
  private static final long LONE_REPLY_BYTES = Limits.MAX_BATCH_BYTES / 4;

  private int calls = 1;
  private int loneEvents = MOST_EVENTS / 4;

  /** How many calls may be under way. */
  synchronized int calls() {
    return calls;
  }

  /** How many events each may ask for. */
  synchronized int events() {
    return calls > 1 ? MOST_EVENTS : loneEvents;
  }

  /** Call it as soon as the claims have come. */
  void onClaimed(List<Claim> claims) {
    List<Claim> carried = claims.stream().filter(claim -> claim.grant().inline()).toList();
    if (!carried.isEmpty()) {
      long tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - carried.get(0).sentNanos());
      onReply(carried.size(), carried.stream().mapToLong(ClaimPacer::bytesOf).sum(), tookMs);
    }
  }

  /** A small reply can show that a link is fast, but only a late one that it is slow. */
  synchronized void onReply(int events, long bytes, long tookMs) {
    long fitting = 1 + bytes * QUEUE_MS / Math.max(1, tookMs) / Limits.MAX_BATCH_BYTES;
    int earned = events == MOST_EVENTS && tookMs < QUICK_MS ? calls + 1 : calls;
    calls = (int) Math.min(MOST_CALLS, tookMs > QUEUE_MS ? fitting : Math.max(fitting, earned));
    loneEvents = (int) Math.max(1, Math.min(MOST_EVENTS, LONE_REPLY_BYTES * events / (bytes + 1)));
  }

  /** Fragments that came damaged are read anew, and not waited for here. */
  private static long bytesOf(Claim claim) {
    return claim.grant().result().length
        + claim.fragments().thenApply(Event::bytesOf).exceptionally(unread -> 0L).getNow(0L);
  }
}
