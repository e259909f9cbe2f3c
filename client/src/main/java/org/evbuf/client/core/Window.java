package org.evbuf.client.core;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the put bytes on their way to one node. As in TCP, the bound halves when the node turns a
 * put away or keeps it waiting, and then creeps back. So a lasting overload waits in the clients,
 * which can still refuse a put without doubt. It is the node's and not a group's, because a node's
 * groups share its disk.
 */
final class Window {
  private static final int MAX_BYTES = 32 << 20;
  private static final int MIN_BYTES = 64 << 10;
  private static final long GROWTH_PER_ROUND_TRIP_BYTES = 32 << 10;

  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private final Alarm giveTurns;
  private long limitBytes = MAX_BYTES;
  private long sentBytes;

  private long halvedMs = Long.MIN_VALUE;

  Window(Loop loop) {
    giveTurns = new Alarm(loop, this::giveTurns);
  }

  /** Whether a batch may go at once. If not, {@code turn} runs when it may, in order of asking. */
  boolean admits(Runnable turn) {
    boolean admitted = waiting.isEmpty() && sentBytes < limitBytes;
    if (!admitted && !waiting.contains(turn)) {
      waiting.add(turn);
    }
    return admitted;
  }

  private void giveTurns() {
    while (!waiting.isEmpty() && sentBytes < limitBytes) {
      waiting.remove().run();
    }
  }

  void take(int bytes) {
    sentBytes += bytes;
  }

  void giveBack(int bytes) {
    sentBytes -= bytes;
    if (!waiting.isEmpty()) {
      giveTurns.ringSoon();
    }
  }

  void onAccepted(int bytes) {
    // In part by proportion, or one fast client would take seconds to win back a large window.
    long growthBytes = GROWTH_PER_ROUND_TRIP_BYTES * bytes / limitBytes + bytes / 32;
    limitBytes = Math.min(MAX_BYTES, limitBytes + growthBytes);
  }

  /** Puts that were sent before the last halving say nothing new. */
  void onOverload(long sentMs, long nowMs) {
    if (sentMs > halvedMs) {
      halvedMs = nowMs;
      limitBytes = Math.max(MIN_BYTES, Math.min(limitBytes, sentBytes) / 2);
    }
  }
}
