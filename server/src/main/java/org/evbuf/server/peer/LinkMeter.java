package org.evbuf.server.peer;

/** How quick the way from a peer has been, in this second and the last. */
final class LinkMeter {
  static final int NO_ROUND_TRIP = Integer.MAX_VALUE;

  private static final class Second {
    long roundTripMs = NO_ROUND_TRIP;
    long bytes;
    long busyMs;
  }

  private Second current = new Second();
  private Second previous = new Second();
  private long arrivedMs;

  void onRoundTrip(long ms) {
    current.roundTripMs = Math.min(current.roundTripMs, Math.max(0, ms));
  }

  /** The link was at a packet since it was sent, or since the one before it arrived. */
  void onData(int bytes, int transitMs, long nowMs) {
    current.bytes += bytes;
    current.busyMs += Math.min(transitMs, nowMs - arrivedMs);
    arrivedMs = nowMs;
  }

  void nextSecond() {
    if (current.bytes == 0 && previous.busyMs >= LinkMonitor.CONGESTED_MS) {
      // On a slow link one packet may take seconds, and its rate is not nil meanwhile.
      current.bytes = previous.bytes;
      current.busyMs = previous.busyMs;
    }
    previous = current;
    current = new Second();
  }

  /** The shortest, which leaves out what packets waited for a busy node. */
  int roundTripMs() {
    return (int) Math.min(current.roundTripMs, previous.roundTripMs);
  }

  /** What the data link carried while it had something to carry. Small packets show only little. */
  int bytesPerS() {
    long rate = 1000 * (current.bytes + previous.bytes) / (current.busyMs + previous.busyMs + 1);
    return (int) Math.min(rate, Integer.MAX_VALUE);
  }
}
