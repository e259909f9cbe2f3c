package org.evbuf.server.metrics;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.RecentCounts.OfStage;
import org.evbuf.protocol.RecentCounts.Passage;
import org.evbuf.protocol.RecentCounts.StageId;

/** Cuts a node's running totals into the whole seconds of its clock, and keeps the last few. */
public final class CountHistory {
  private record Second(long[] counts, Map<StageId, long[]> passages) {}

  private final Deque<Second> seconds = new ArrayDeque<>();
  private long[] totalsBefore = new long[RecentCounts.Count.KINDS];
  private long second;

  public CountHistory(long nowMs) {
    second = Math.floorDiv(nowMs, 1000);
  }

  /**
   * Call at each tick. Only when a second has ended, it asks for the totals and the new passages.
   */
  public void tick(long nowMs, Supplier<long[]> totals, Supplier<Map<StageId, long[]>> passages) {
    long ended = Math.floorDiv(nowMs, 1000) - second;
    if (ended <= 0) {
      return;
    }
    second += ended;
    long[] now = totals.get();
    long[] counts = new long[now.length];
    Arrays.setAll(counts, kind -> now[kind] - totalsBefore[kind]);
    totalsBefore = now;
    seconds.addFirst(new Second(counts, passages.get()));
    for (long paused = 1; paused < Math.min(ended, RecentCounts.SECONDS + 1); paused++) {
      seconds.addFirst(new Second(new long[now.length], Map.of()));
    }
    while (seconds.size() > RecentCounts.SECONDS) {
      seconds.removeLast();
    }
  }

  public RecentCounts recent(long nowMs) {
    List<OfStage> stages =
        seconds.stream()
            .flatMap(each -> each.passages.keySet().stream())
            .distinct()
            .map(this::of)
            .toList();
    return RecentCounts.of(
        (int) (nowMs - 1000 * second), seconds.stream().map(Second::counts).toList(), stages);
  }

  private OfStage of(StageId stage) {
    long[] none = new long[Passage.KINDS];
    return OfStage.of(
        stage, seconds.stream().map(each -> each.passages.getOrDefault(stage, none)).toList());
  }
}
