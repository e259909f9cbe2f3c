package org.evbuf.server.capacity;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Reserve;

/**
 * Chooses {@link Reserve#next}. A run's lowest event may never be completed, so it loses its turn
 * halfway to the last resort.
 */
final class NextEvents {
  private final Map<Command.Key, Long> sinceMs = new HashMap<>();
  private List<Command.Key> events = List.of();

  /** {@code lowest} is empty while the node has room. */
  void survey(List<Command.Key> lowest, int fullAfterMs, long nowMs) {
    sinceMs.keySet().retainAll(lowest);
    int turnMs = Reserve.turnMs(fullAfterMs);
    events =
        lowest.stream()
            .filter(key -> nowMs - sinceMs.computeIfAbsent(key, first -> nowMs) < turnMs)
            .toList();
  }

  List<Command.Key> events() {
    return events;
  }
}
