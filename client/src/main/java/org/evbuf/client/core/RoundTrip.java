package org.evbuf.client.core;

/** How long owners have lately taken to answer, which tells how busy the cluster is. */
final class RoundTrip {
  private static final double WEIGHT = 1.0 / 8;
  private static final int MAX_OVERDUE_MS = 1_000;

  private double usualMs;
  private double workerMs;

  void record(long tookMs) {
    usualMs += WEIGHT * (tookMs - usualMs);
  }

  /** A worker asks seldom, so one slow answer to a poll or a claim must count at once. */
  void recordWorker(long tookMs) {
    // Bounded, or one answer from a node that was frozen would be remembered for long.
    long seenMs = Math.min(tookMs, MAX_OVERDUE_MS);
    workerMs = Math.max((double) seenMs, workerMs + 2 * WEIGHT * (seenMs - workerMs));
  }

  /** Of puts. */
  long usualMs() {
    return (long) usualMs;
  }

  /**
   * How long a request may take before its group's replicas are asked about it. With a fixed limit,
   * every client would ask about every group just when nodes are busy.
   */
  long overdueMs() {
    long lateMs = (long) (3 * Math.max(usualMs, workerMs));
    return Math.max(Peer.OVERDUE_MS, Math.min(lateMs, MAX_OVERDUE_MS));
  }

  /**
   * How long a node may be silent before it is pinged. Readouts wait longer than workers, as they
   * have no other node to turn to, and their pings would double the messages of a node that is
   * merely slow.
   */
  long doubtMs() {
    long lateMs =
        (long)
            Math.max(
                Math.min(5 * usualMs, MAX_OVERDUE_MS), Math.min(3 * workerMs, MAX_OVERDUE_MS) / 2);
    return Math.max(Peer.OVERDUE_MS, lateMs);
  }
}
