package org.evbuf.server.metrics;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.function.Supplier;
import org.evbuf.protocol.RecentCounts;

/** Cuts a node's running totals into the whole seconds of its clock, and keeps the last few. */
public final class CountHistory {
  private final Deque<long[]> seconds = new ArrayDeque<>();
  private long[] totalsBefore = new long[RecentCounts.Count.KINDS];
  private long second;

  public CountHistory(long nowMs) {
    second = Math.floorDiv(nowMs, 1000);
  }

  /** Call at each tick. It asks for the totals only when a second has ended. */
  public void tick(long nowMs, Supplier<long[]> totals) {
    long ended = Math.floorDiv(nowMs, 1000) - second;
    if (ended <= 0) {
      return;
    }
    second += ended;
    long[] now = totals.get();
    long[] counts = new long[now.length];
    Arrays.setAll(counts, kind -> now[kind] - totalsBefore[kind]);
    totalsBefore = now;
    seconds.addFirst(counts);
    for (long paused = 1; paused < Math.min(ended, RecentCounts.SECONDS + 1); paused++) {
      seconds.addFirst(new long[now.length]);
    }
    while (seconds.size() > RecentCounts.SECONDS) {
      seconds.removeLast();
    }
  }

  public RecentCounts recent(long nowMs) {
    return RecentCounts.of((int) (nowMs - 1000 * second), seconds);
  }
}
