package org.evbuf.client.core.claim;

import org.evbuf.protocol.Limits;

/**
 * Keeps the replies to claims that are under way within what the link brings in about a second.
 * More would come after their calls' deadlines, and hold up renewals and verdicts.
 */
final class ClaimWindow {
  private static final int QUEUE_MS = 1_000;

  /** By now a ping has overtaken a claim that waits for its node, and not for the link. */
  private static final int LATE_MS = 1_500;

  private static final int MIN_BYTES = 512 << 10;

  /** The room that one request's reply is expected to take. */
  record Reservation(long bytes, long sentMs, long receivedBytesBefore) {}

  private long windowBytes = 4L * Limits.MAX_BATCH_BYTES;
  private long reservedBytes;
  private long receivedBytes;

  /** The mean of the last reply that had events, or 0 before the first. */
  private long eventBytes;

  boolean full() {
    return reservedBytes >= windowBytes;
  }

  /** How many events each of so many calls may ask for, so that none has to wait for room. */
  int share(int calls) {
    long events = eventBytes == 0 ? Long.MAX_VALUE : windowBytes / eventBytes / calls;
    return (int) Math.max(1, Math.min(events, Limits.MAX_BATCH_EVENTS));
  }

  Reservation reserve(int events, long nowMs) {
    long bytes =
        Math.min(eventBytes == 0 ? Long.MAX_VALUE : events * eventBytes, Limits.MAX_BATCH_BYTES);
    reservedBytes += bytes;
    return new Reservation(bytes, nowMs, receivedBytes);
  }

  void release(Reservation reservation) {
    reservedBytes -= reservation.bytes;
  }

  void onReply(int events, long bytes) {
    receivedBytes += bytes;
    eventBytes = events == 0 ? eventBytes : Math.max(1, bytes / events);
  }

  /**
   * Learns from all that came while a reply of this size was awaited. A late reply shrinks the
   * window at once, and prompt ones at most double it in a round trip.
   */
  void resize(Reservation answered, long bytes, long nowMs) {
    long tookMs = Math.max(1, nowMs - answered.sentMs);
    long fittingBytes = (receivedBytes - answered.receivedBytesBefore) * QUEUE_MS / tookMs;
    long leastBytes = tookMs > LATE_MS ? MIN_BYTES : windowBytes;
    windowBytes = Math.max(leastBytes, Math.min(fittingBytes, windowBytes + bytes));
  }
}
