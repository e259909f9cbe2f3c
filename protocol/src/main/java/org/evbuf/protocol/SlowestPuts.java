package org.evbuf.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Keeps the slowest puts of the last five to ten minutes. One thread may use it. */
public final class SlowestPuts {
  private static final int KEPT = 10;
  private static final int PERIOD_MS = 300_000;
  private static final Comparator<SlowPut> SLOWEST_FIRST =
      Comparator.comparingInt(put -> -put.tookMs());

  private List<SlowPut> present = new ArrayList<>();
  private List<SlowPut> earlier = List.of();
  private long periodEndMs = Long.MIN_VALUE;

  /** Whether a put this slow would be kept, so that no other need be described. */
  public boolean wants(long tookMs, long nowMs) {
    if (tookMs < SlowPut.LEAST_MS) {
      return false;
    }
    age(nowMs);
    return present.size() < KEPT || tookMs > present.get(KEPT - 1).tookMs();
  }

  /** A range's puts are slow together, so of one group's in one second only the slowest is kept. */
  public void add(SlowPut put) {
    present.removeIf(other -> together(put, other) && other.tookMs() < put.tookMs());
    if (present.stream().noneMatch(other -> together(put, other))) {
      present.add(put);
      present.sort(SLOWEST_FIRST);
      present.subList(Math.min(KEPT, present.size()), present.size()).clear();
    }
  }

  private static boolean together(SlowPut one, SlowPut other) {
    return one.group() == other.group() && Math.abs(one.madeMs() - other.madeMs()) < 1000;
  }

  /** The slowest first. */
  public List<SlowPut> list(long nowMs) {
    age(nowMs);
    return Stream.concat(present.stream(), earlier.stream())
        .sorted(SLOWEST_FIRST)
        .limit(KEPT)
        .toList();
  }

  /** As {@link #list}, and forgets them. */
  public List<SlowPut> take(long nowMs) {
    List<SlowPut> taken = list(nowMs);
    present.clear();
    earlier = List.of();
    return taken;
  }

  private void age(long nowMs) {
    if (nowMs >= periodEndMs) {
      earlier = nowMs - PERIOD_MS < periodEndMs ? present : List.of();
      present = new ArrayList<>();
      periodEndMs = nowMs + PERIOD_MS;
    }
  }
}
