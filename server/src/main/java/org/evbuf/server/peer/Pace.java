package org.evbuf.server.peer;

import org.evbuf.server.support.RecentPeak;

/**
 * How many times as long as usual a neighbour is waited for, by the silences from which it has come
 * back. A starved one may take seconds over a turn, and need not know it. To give it up would stop
 * the groups that need it, and cost it more: handshakes, elections and repeats.
 *
 * <p>A neighbour is either heard steadily for long enough to elect an owner and serve, or waited
 * for. All times leave out this node's own pauses. See journal/decisions/crawling-member.md.
 */
final class Pace {
  /** Longer than the time between two pings, and short of giving a node up. */
  private static final long LONG_SILENCE_MS = PeerTable.LIVE_MS * 3 / 4;

  /** After so long without a long silence, it is waited for as any other. */
  private static final long STEADY_MS = 3_000;

  /** One silence may have been an outage, and the next must then be noticed soon. */
  private static final int MOST_GROWTH = 3;

  /** Twice the silence after which the controller replaces a node. */
  private static final int SLOWEST = 20;

  /** How long it counts as stalling, and the most time between two stalls for that. */
  private static final long STALLING_MS = 10_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private RecentPeak longestMs = new RecentPeak();
  private int factor = 1;
  private long steadySinceMs = NEVER;
  private long stallEndedMs = NEVER;
  private long stallingUntilMs = NEVER;

  /** It is heard, after a silence since {@code sinceMs}. */
  void onHeard(long sinceMs, long nowMs) {
    long silentMs = nowMs - sinceMs;
    if (silentMs >= LONG_SILENCE_MS) {
      longestMs.add(silentMs, nowMs);
      long needed = 1 + 2 * longestMs.get() / PeerTable.LIVE_MS;
      factor = (int) Math.min(needed, Math.min(MOST_GROWTH * factor, SLOWEST));
      steadySinceMs = nowMs;
    } else if (factor > 1 && nowMs - steadySinceMs >= STEADY_MS) {
      factor = 1;
      longestMs = new RecentPeak();
    }
    if (silentMs >= PeerTable.LIVE_MS) {
      stallingUntilMs = sinceMs - stallEndedMs < STALLING_MS ? nowMs + STALLING_MS : NEVER;
      stallEndedMs = nowMs;
    } else if (nowMs >= stallingUntilMs) {
      stallingUntilMs = NEVER;
    }
  }

  int factor() {
    return factor;
  }

  /** Whether it has lately been silent again and again, as of when it was last heard. */
  boolean stalls() {
    return stallingUntilMs != NEVER;
  }
}
