package org.evbuf.client.core.rpc;

import java.util.function.LongSupplier;

/**
 * Bounds the bytes that wait for one link's socket. They can't be taken back, and hold memory and
 * the link even after their deadlines.
 */
final class LinkQueue {
  private static final int MAX_BYTES = 2 << 20;

  /** Enough, with the socket's own buffer, to keep a slow link busy. */
  private static final int SLOW_MAX_BYTES = 64 << 10;

  /** A link is slow once bytes have waited this long for its socket. */
  private static final int SLOW_MS = 200;

  /** It stays so until no queue has been seen for this long. */
  private static final int SLOW_ENDS_MS = 2_000;

  private static final int POLL_MS = 10;

  /** A longer gap between polls shows that the client was slow, and not the link. */
  private static final int HELD_UP_MS = 50;

  private final Loop loop;
  private final LongSupplier queuedBytes;
  private final CoalescingTimer timer;
  private long markMs;
  private long bytesSinceMark;
  private long polledMs = Long.MIN_VALUE / 2;
  private long slowUntilMs = Long.MIN_VALUE;

  LinkQueue(Loop loop, LongSupplier queuedBytes) {
    this.loop = loop;
    this.queuedBytes = queuedBytes;
    timer = new CoalescingTimer(loop, this::poll);
  }

  boolean full() {
    long bytes = queuedBytes.getAsLong();
    return bytes >= MAX_BYTES || (bytes >= SLOW_MAX_BYTES && slow());
  }

  boolean slow() {
    return loop.nowMs() < slowUntilMs;
  }

  void onQueued(long bytes) {
    bytesSinceMark += bytes;
    if (queuedBytes.getAsLong() >= SLOW_MAX_BYTES) {
      timer.fireBy(loop.nowMs() + POLL_MS);
    }
  }

  private void poll() {
    long bytes = queuedBytes.getAsLong();
    if (bytes < SLOW_MAX_BYTES) {
      return;
    }
    long nowMs = loop.nowMs();
    if (bytes <= bytesSinceMark || nowMs - polledMs > HELD_UP_MS) {
      markMs = nowMs;
      bytesSinceMark = 0;
    }
    polledMs = nowMs;
    if (slow() || nowMs - markMs >= SLOW_MS) {
      slowUntilMs = nowMs + SLOW_ENDS_MS;
    }
    timer.fireBy(nowMs + POLL_MS);
  }
}
