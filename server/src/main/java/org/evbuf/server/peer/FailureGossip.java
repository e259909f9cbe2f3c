package org.evbuf.server.peer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.server.peer.PeerMessage.Sighting;

/**
 * The two groups of the cluster in which filters failed last, which tell any owner when another
 * than its own did. Only what was news here goes on, along the links of the busy signal.
 */
public final class FailureGossip {
  /** An echo seems later by the time that it spent under way, which is seldom this long. */
  private static final int ECHO_MS = 100;

  /** It ends the echoes of slow links. Any node is within a third of it. */
  private static final int MAX_HOPS = 18;

  private record Untold(long group, long atMs, int hops) {}

  private final Map<Long, Long> failedMs = new HashMap<>();
  private final List<Untold> untold = new ArrayList<>();

  public void hear(Sighting failure, long nowMs) {
    long atMs = nowMs - failure.agoMs();
    long oldestMs = failedMs.size() < 2 ? Long.MIN_VALUE : Collections.min(failedMs.values());
    if (atMs > failedMs.getOrDefault(failure.group(), oldestMs) + ECHO_MS) {
      failedMs.put(failure.group(), atMs);
      if (failedMs.size() > 2) {
        failedMs.values().remove(oldestMs);
      }
      if (failure.hops() < MAX_HOPS) {
        untold.add(new Untold(failure.group(), atMs, failure.hops() + 1));
      }
    }
  }

  public List<Sighting> takeUntold(long nowMs) {
    List<Sighting> news =
        untold.stream().map(it -> new Sighting(it.group, nowMs - it.atMs, it.hops)).toList();
    untold.clear();
    return news;
  }

  /** When a filter last failed in another group than this, or {@link Long#MIN_VALUE}. */
  public long failedElsewhereMs(int group) {
    return failedMs.entrySet().stream()
        .filter(other -> other.getKey() != group)
        .mapToLong(Map.Entry::getValue)
        .reduce(Long.MIN_VALUE, Math::max);
  }
}
