package org.evbuf.client.core.claim;

import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Selection;

/**
 * Keeps the replies to claims that are under way within what the link brings in about a second, or
 * in half a lease. More would come after their calls' deadlines or leases, and hold up renewals and
 * verdicts.
 */
final class ClaimWindow {
  static final int MAX_QUEUE_MS = 1_000;

  /** For the longest queue. */
  private static final int MIN_BYTES = 512 << 10;

  /** The room that one request's reply is expected to take. */
  record Reservation(long bytes, long sentMs, long receivedBytesBefore) {}

  private final EventSizes sizes = new EventSizes();
  private long windowBytes;
  private long reservedBytes;
  private long receivedBytes;

  /** Filters must keep up from their first claim. Archivers may be far away, and start slowly. */
  ClaimWindow(Queue queue) {
    windowBytes = queue == Queue.KEPT ? MIN_BYTES : 4L * Limits.MAX_BATCH_BYTES;
  }

  /** How long replies may queue on the link beside a claim with this lease. */
  static int queueMs(int leaseMs) {
    return Math.min(MAX_QUEUE_MS, leaseMs / 2);
  }

  boolean full() {
    return reservedBytes >= windowBytes;
  }

  /** How many events each of so many calls may ask for, so that none has to wait for room. */
  int share(Selection selection, int calls) {
    long eventBytes = sizes.expectedBytes(selection);
    long events = eventBytes == 0 ? Long.MAX_VALUE : windowBytes / eventBytes / calls;
    return (int) Math.max(1, Math.min(events, Limits.MAX_BATCH_EVENTS));
  }

  Reservation reserve(Selection selection, int events, long nowMs) {
    long eventBytes = sizes.expectedBytes(selection);
    long bytes =
        Math.min(eventBytes == 0 ? Long.MAX_VALUE : events * eventBytes, Limits.MAX_BATCH_BYTES);
    reservedBytes += bytes;
    return new Reservation(bytes, nowMs, receivedBytes);
  }

  void release(Reservation reservation) {
    reservedBytes -= reservation.bytes;
  }

  void onReply(Selection selection, int events, long bytes) {
    receivedBytes += bytes;
    sizes.onReply(selection, events, bytes);
  }

  /**
   * Learns from all that came while a reply of this size was awaited. A late reply shrinks the
   * window at once, and prompt ones at most double it in a round trip.
   */
  void resize(Reservation answered, long bytes, long queueMs, long nowMs) {
    long tookMs = Math.max(1, nowMs - answered.sentMs);
    long fittingBytes = (receivedBytes - answered.receivedBytesBefore) * queueMs / tookMs;
    // By then a ping has overtaken a claim that waits for its node, and not for the link.
    boolean late = tookMs > queueMs * 3 / 2;
    long leastBytes = late ? MIN_BYTES * queueMs / MAX_QUEUE_MS : windowBytes;
    windowBytes = Math.max(leastBytes, Math.min(fittingBytes, windowBytes + bytes));
  }
}
