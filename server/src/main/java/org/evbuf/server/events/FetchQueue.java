package org.evbuf.server.events;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The events whose payloads a replica lacks, in the order in which to fetch them. Most are deleted
 * before their turn, and are dropped from here as it comes.
 */
final class FetchQueue {
  private record Lack(Event event, long sinceMs) {}

  private final LongSupplier localMs;

  /** Events that came in bare entries, the oldest first. */
  private final Deque<Lack> late = new ArrayDeque<>();

  /** Events that are due at once, or have been asked for and may not have come. */
  private final Deque<Lack> due = new ArrayDeque<>();

  private boolean dueGoFirst;

  /** Takes the node's own clock. Log time steps back when a follower becomes the owner. */
  FetchQueue(LongSupplier localMs) {
    this.localMs = localMs;
  }

  void addLate(Event event) {
    if (!event.awaitsLateCopy) {
      event.awaitsLateCopy = true;
      late.add(new Lack(event, localMs.getAsLong()));
    }
  }

  /** Ahead of the others: of a whole state, the oldest events are about to be deleted. */
  void addDue(Event event) {
    due.addFirst(new Lack(event, localMs.getAsLong()));
  }

  void clear() {
    while (!late.isEmpty()) {
      late.remove().event.awaitsLateCopy = false;
    }
    due.clear();
  }

  Stream<Event> events() {
    return Stream.concat(due.stream(), late.stream())
        .map(Lack::event)
        .filter(Event::lacksAny)
        .distinct();
  }

  /** Roughly how long the oldest payload has been lacking. */
  long ageMs() {
    dropSatisfied();
    long nowMs = localMs.getAsLong();
    return nowMs
        - Math.min(
            late.isEmpty() ? nowMs : late.element().sinceMs,
            due.isEmpty() ? nowMs : due.element().sinceMs);
  }

  /**
   * Offers events until one is turned down. The two queues take turns, so that a payload which no
   * peer has holds up no other.
   */
  void offer(long lateAfterMs, Predicate<Event> ask) {
    dropSatisfied();
    long sinceMs = localMs.getAsLong() - lateAfterMs;
    dueGoFirst = !dueGoFirst || late.isEmpty() || late.element().sinceMs > sinceMs;
    for (int left = dueGoFirst ? due.size() : 0; left > 0; left--) {
      if (!moveToDue(due, ask)) {
        return;
      }
    }
    while (!late.isEmpty() && late.element().sinceMs <= sinceMs) {
      Event event = late.element().event;
      if (!moveToDue(late, ask)) {
        return;
      }
      event.awaitsLateCopy = false;
    }
  }

  private boolean moveToDue(Deque<Lack> from, Predicate<Event> ask) {
    Event event = from.element().event;
    if (!event.lacksAny()) {
      from.remove();
    } else if (ask.test(event)) {
      due.add(from.remove());
    } else {
      return false;
    }
    return true;
  }

  private void dropSatisfied() {
    while (!late.isEmpty() && !late.element().event.lacksAny()) {
      late.remove().event.awaitsLateCopy = false;
    }
    while (!due.isEmpty() && !due.element().event.lacksAny()) {
      due.remove();
    }
  }
}
