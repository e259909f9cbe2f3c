package org.evbuf.server.events;

import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Stages;
import org.jspecify.annotations.Nullable;

/**
 * The first event that each counted run has in one queue, so that a claim need not ask every run.
 * An outage shifts turns, but keeps the order of those with one head start. So each head start has
 * an order of its own.
 */
final class QueueHeads {
  /** With what it was sorted by. */
  record Head(Event event, long headStartMs, long sinceMs, long order) {
    private static final Comparator<Head> BY_TURN =
        Comparator.comparingLong(Head::sinceMs).thenComparingLong(Head::order);

    /** Of all the run's lists that any claim may take from. */
    static @Nullable Head of(Run run, Queue queue) {
      Head first = null;
      int end = queue == Queue.KEPT ? Stages.ARCHIVE + 1 : run.stages().filters();
      for (int stage = queue == Queue.KEPT ? Stages.ARCHIVE : 0; stage < end; stage++) {
        for (int type = 0; run.offers(stage) && type <= run.types.last(); type++) {
          first = earlier(first, run.waiting.ifAny(stage, type));
          first = earlier(first, run.aside.ifAny(stage, type));
        }
      }
      return first;
    }

    private static @Nullable Head earlier(@Nullable Head head, @Nullable EventList list) {
      Event event = list == null ? null : list.first;
      if (event == null) {
        return head;
      }
      Head other =
          new Head(event, event.run.config().settings().headStartMs(), event.sinceMs, event.order);
      return head == null || BY_TURN.compare(other, head) < 0 ? other : head;
    }
  }

  private final Map<Long, NavigableSet<Head>> byHeadStart = new TreeMap<>();

  void add(@Nullable Head head) {
    if (head != null) {
      byHeadStart
          .computeIfAbsent(
              head.headStartMs,
              first -> new TreeSet<>(Head.BY_TURN.thenComparingLong(each -> each.event.run.number)))
          .add(head);
    }
  }

  void remove(@Nullable Head head) {
    if (head != null) {
      byHeadStart.computeIfPresent(
          head.headStartMs, (same, heads) -> heads.remove(head) && heads.isEmpty() ? null : heads);
    }
  }

  /** Each is in the order of its events' turns. */
  Collection<NavigableSet<Head>> orders() {
    return byHeadStart.values();
  }
}
