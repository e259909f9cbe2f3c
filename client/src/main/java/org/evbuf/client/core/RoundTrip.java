package org.evbuf.client.core;

/** How long owners have lately taken to answer puts, which tells how busy the cluster is. */
final class RoundTrip {
  private static final double WEIGHT = 1.0 / 8;
  private static final int MAX_OVERDUE_MS = 1_000;

  private double usualMs;

  void record(long tookMs) {
    usualMs += WEIGHT * (tookMs - usualMs);
  }

  long usualMs() {
    return (long) usualMs;
  }

  /**
   * How long a request may take before its group's replicas are asked about it. With a fixed limit,
   * every client would ask about every group just when nodes are busy.
   */
  long overdueMs() {
    return Math.max(Peer.OVERDUE_MS, Math.min(3 * usualMs(), MAX_OVERDUE_MS));
  }
}
