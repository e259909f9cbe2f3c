package org.evbuf.client.core.claim;

import java.time.Duration;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Limits;

/**
 * The lease that a worker loop asks for. A worker that has stalled, as Python does while a native
 * call keeps its lock, is likely to stall again on the same event. So for a while it asks for
 * longer.
 */
final class LeaseLength {
  /** A stall may begin just as a renewal is due, and the next may be longer. */
  private static final int LEASE_PER_STALL = 3;

  /** How many of its own lengths a longer lease is asked for. */
  private static final int PERIOD_LEASES = 4;

  private static final int HEARTBEATS_PER_LEASE = 10;

  private final Duration usual;
  private final long usualMs;
  private final long capMs;
  private long longerMs;
  private long periodEndMs;

  /** The most that this period's later stalls have called for. */
  private long nextMs;

  LeaseLength(WorkOptions options) {
    usual = options.lease();
    usualMs = PendingClaim.ms(usual);
    capMs = Math.min(Limits.MAX_LENGTHENED_LEASE_MS, PendingClaim.ms(options.longestHold()));
  }

  /** How often the worker must show that it lives. */
  long heartbeatMs() {
    return Math.max(Limits.MIN_LEASE_MS, usualMs) / HEARTBEATS_PER_LEASE;
  }

  /** Any longer silence is a stall. */
  long stallMs() {
    return Math.max(Limits.MIN_LEASE_MS, usualMs) / LEASE_PER_STALL;
  }

  /** The most that it grows to, for this worker's stalls or for an event that stalled others. */
  int longestMs() {
    return (int) Math.max(usualMs, capMs);
  }

  Duration at(long nowMs) {
    shrink(nowMs);
    return longerMs == 0 ? usual : Duration.ofMillis(longerMs);
  }

  /** Returns whether the lease has grown. */
  boolean lengthenFor(long silenceMs, long nowMs) {
    long wantedMs = Math.min(capMs, LEASE_PER_STALL * silenceMs);
    if (wantedMs <= usualMs) {
      return false;
    }
    shrink(nowMs);
    nextMs = Math.max(nextMs, wantedMs);
    boolean grows = wantedMs > longerMs;
    if (grows) {
      beginPeriod(nowMs);
    }
    return grows;
  }

  private void shrink(long nowMs) {
    while (longerMs > 0 && nowMs >= periodEndMs) {
      beginPeriod(periodEndMs);
    }
  }

  private void beginPeriod(long atMs) {
    longerMs = nextMs;
    nextMs = 0;
    periodEndMs = atMs + PERIOD_LEASES * longerMs;
  }
}
