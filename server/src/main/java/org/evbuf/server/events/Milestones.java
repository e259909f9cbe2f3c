package org.evbuf.server.events;

import java.util.IdentityHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds an event's place in a long {@link EventList} without a walk from its front. The list is not
 * sorted, as events that have backed off join its end.
 */
final class Milestones {
  private static final int STEPS_APART = 64;

  /** No event up to a milestone has a higher order than its key. */
  private final NavigableMap<Long, Event> byHighestOrder = new TreeMap<>();

  private final IdentityHashMap<Event, Long> keys = new IdentityHashMap<>();

  /** The event in front of the first that has this order or a higher one. */
  @Nullable Event lastBefore(long order, @Nullable Event first) {
    Map.Entry<Long, Event> start = byHighestOrder.lowerEntry(order);
    Event previous = start == null ? null : start.getValue();
    long highest = start == null ? Long.MIN_VALUE : start.getKey();
    Event next = previous == null ? first : previous.next;
    for (int steps = 1; next != null && next.order < order; steps++) {
      previous = next;
      highest = Math.max(highest, next.order);
      if (steps % STEPS_APART == 0) {
        set(highest, next);
      }
      next = next.next;
    }
    return previous;
  }

  /** Call it while the event is still linked. */
  void onLeaving(Event event) {
    Long key = keys.isEmpty() ? null : keys.remove(event);
    if (key != null) {
      byHighestOrder.remove(key);
      if (event.previous != null) {
        set(key, event.previous);
      }
    }
  }

  private void set(long key, Event event) {
    if (!keys.containsKey(event)) {
      keys.remove(byHighestOrder.put(key, event));
      keys.put(event, key);
    }
  }
}
