package org.evbuf.server.capacity;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evbuf.protocol.Runs;

/** When filters last had an event of a run that had begun by a given time. */
final class SupplyHistory {
  static final long NEVER = Long.MIN_VALUE;

  private record Query(Runs runs, long begunByMs) {}

  /** By run and then by that time. Values rise with their keys. */
  private final NavigableMap<Long, NavigableMap<Long, Long>> suppliedMs = new TreeMap<>();

  /** A full group asks the same for each of its runs, at each tick. */
  private final Map<Query, Long> cache = new HashMap<>();

  /** {@code atMs} must be later than {@link #lastMs}. */
  void add(long run, long begunMs, long atMs) {
    cache.clear();
    NavigableMap<Long, Long> times = suppliedMs.computeIfAbsent(run, first -> new TreeMap<>());
    times.tailMap(begunMs).values().removeIf(timeMs -> timeMs <= atMs);
    times.put(begunMs, atMs);
  }

  /** Returns whether there was anything to forget. */
  boolean forgetBefore(long timeMs) {
    cache.clear();
    boolean forgot = false;
    for (NavigableMap<Long, Long> times : suppliedMs.values()) {
      while (!times.isEmpty() && times.firstEntry().getValue() < timeMs) {
        times.pollFirstEntry();
        forgot = true;
      }
    }
    suppliedMs.values().removeIf(Map::isEmpty);
    return forgot;
  }

  long lastMs(long run, long begunByMs) {
    return lastOf(suppliedMs.getOrDefault(run, Collections.emptyNavigableMap()), begunByMs);
  }

  long lastOfAnyMs(Runs runs, long begunByMs) {
    return cache.computeIfAbsent(new Query(runs, begunByMs), this::search);
  }

  private long search(Query query) {
    return suppliedMs.subMap(query.runs.first(), true, query.runs.last(), true).values().stream()
        .mapToLong(times -> lastOf(times, query.begunByMs))
        .max()
        .orElse(NEVER);
  }

  private static long lastOf(NavigableMap<Long, Long> times, long begunByMs) {
    Map.Entry<Long, Long> last = times.floorEntry(begunByMs);
    return last == null ? NEVER : last.getValue();
  }
}
