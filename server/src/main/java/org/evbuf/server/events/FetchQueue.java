package org.evbuf.server.events;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;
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

  /** How many of those have been lacking since each time, as they are in no order of age. */
  private final NavigableMap<Long, Integer> dueSince = new TreeMap<>();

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
    due.addFirst(counted(new Lack(event, localMs.getAsLong())));
  }

  private Lack counted(Lack nowDue) {
    dueSince.merge(nowDue.sinceMs, 1, Integer::sum);
    return nowDue;
  }

  private Lack take(Deque<Lack> from) {
    Lack first = from.remove();
    if (from == due) {
      dueSince.computeIfPresent(first.sinceMs, (sinceMs, count) -> count == 1 ? null : count - 1);
    }
    return first;
  }

  void clear() {
    while (!late.isEmpty()) {
      late.remove().event.awaitsLateCopy = false;
    }
    due.clear();
    dueSince.clear();
  }

  Stream<Event> events() {
    return Stream.concat(due.stream(), late.stream())
        .map(Lack::event)
        .filter(Event::lacksAny)
        .distinct();
  }

  /**
   * Every event that has lacked a payload since that time or longer, and some that no longer do.
   */
  Stream<Event> queuedSince(long timeMs) {
    dropSatisfied();
    Predicate<Lack> old = lack -> lack.sinceMs <= timeMs;
    return Stream.concat(late.stream().takeWhile(old), due.stream().filter(old)).map(Lack::event);
  }

  /** How long the oldest payload has been lacking, at most. */
  long ageMs() {
    dropSatisfied();
    long nowMs = localMs.getAsLong();
    return nowMs
        - Math.min(
            late.isEmpty() ? nowMs : late.element().sinceMs,
            due.isEmpty() ? nowMs : dueSince.firstKey());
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
      take(from);
    } else if (ask.test(event)) {
      due.add(counted(take(from)));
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
      take(due);
    }
  }
}
