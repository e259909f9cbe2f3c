package org.evbuf.client.core.rpc;

/** How long owners have lately taken to answer, which tells how busy the cluster is. */
public final class RttEstimator {
  /** As in TCP (RFC 6298). */
  private static final double WEIGHT = 1.0 / 8;

  /** A call that takes longer is stuck, however busy the cluster is. */
  public static final int STUCK_MS = 1_000;

  private double usualMs;
  private double workerMs;

  public void record(long tookMs) {
    usualMs += WEIGHT * (tookMs - usualMs);
  }

  /** A worker asks seldom, so one slow answer to a poll or a claim must count at once. */
  public void recordWorker(long tookMs) {
    // Bounded, or one answer from a node that was frozen would be remembered for long.
    long seenMs = Math.min(tookMs, STUCK_MS);
    workerMs = Math.max((double) seenMs, workerMs + 2 * WEIGHT * (seenMs - workerMs));
  }

  /** The smoothed round trip of puts. */
  public long usualMs() {
    return (long) usualMs;
  }

  /**
   * How long a request may take before its group's replicas are asked about it. With a fixed limit,
   * every client would ask about every group just when nodes are busy.
   */
  public long overdueMs() {
    long lateMs = (long) (3 * Math.max(usualMs, workerMs));
    return Math.max(NodeConnection.OVERDUE_MS, Math.min(lateMs, STUCK_MS));
  }

  /**
   * How long a node may be silent before it is pinged. Readouts wait longer than workers, as they
   * have no other node to turn to, and their pings would double the messages of a node that is
   * merely slow.
   */
  public long pingAfterMs() {
    long lateMs =
        (long) Math.max(Math.min(5 * usualMs, STUCK_MS), Math.min(3 * workerMs, STUCK_MS) / 2);
    return Math.max(NodeConnection.OVERDUE_MS, lateMs);
  }
}
