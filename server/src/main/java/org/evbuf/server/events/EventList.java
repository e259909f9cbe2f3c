package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evbuf.protocol.Runs;
import org.jspecify.annotations.Nullable;

/** A list that is linked through its events, each of which is in one at a time. */
final class EventList {
  private static final int MOST_CHOICES = 64;

  @Nullable Event first;
  @Nullable Event last;
  int size;

  /**
   * For each recent choice of streams, an event up to which none is of those streams. So an
   * archiver of a rare stream walks past the others' backlog once, and not at every claim.
   */
  private @Nullable Map<Runs, Event> passed;

  /** It and all before it have been passed over as not fresh. */
  private @Nullable Event lastStale;

  private @Nullable Milestones milestones;

  void addLast(Event event) {
    unlink(event);
    link(event, last, null);
  }

  void addFirst(Event event) {
    unlink(event);
    insert(event, null, first);
  }

  /** Puts an event that comes back in front of the first that is younger. */
  void addInOrder(Event event) {
    unlink(event);
    if (milestones == null) {
      milestones = new Milestones();
    }
    Event previous = milestones.lastBefore(event.order, first);
    insert(event, previous, previous == null ? first : previous.next);
  }

  private void insert(Event event, @Nullable Event previous, @Nullable Event next) {
    link(event, previous, next);
    if (passed != null) {
      passed.keySet().removeIf(wanted -> isInStreamsOf(wanted, event));
    }
  }

  @Nullable Event firstInStreamsOf(Runs wanted) {
    if (passed == null || passed.size() > MOST_CHOICES) {
      passed = new HashMap<>();
    }
    Event before = passed.get(wanted);
    Event found = before == null ? first : before.next;
    while (found != null && !isInStreamsOf(wanted, found)) {
      before = found;
      found = found.next;
    }
    if (before != null) {
      passed.put(wanted, before);
    }
    return found;
  }

  /** Events don't become fresh again, so a backlog is walked past once. */
  @Nullable Event firstFresh(Predicate<Event> fresh) {
    Event found = lastStale == null ? first : lastStale.next;
    while (found != null && !fresh.test(found)) {
      lastStale = found;
      found = found.next;
    }
    return found;
  }

  void onStreamsChanged() {
    passed = null;
  }

  /** Its first event, and the first that each recent choice of streams has not passed over. */
  Stream<Event> heads() {
    Stream<Event> ofStreams =
        passed == null ? Stream.empty() : passed.values().stream().map(before -> before.next);
    return Stream.concat(Stream.ofNullable(first), ofStreams).filter(Objects::nonNull).distinct();
  }

  private static void stepBack(Map<Runs, Event> passed, Event leaving) {
    Event previous = leaving.previous;
    if (previous == null) {
      passed.values().removeIf(leaving::equals);
    } else {
      passed.replaceAll((wanted, event) -> event.equals(leaving) ? previous : event);
    }
  }

  static boolean isInStreamsOf(Runs wanted, Event event) {
    return wanted.includesStreams(event.run.number, event.streams(), event.quarantined);
  }

  /** A copy, so that the caller may move the events. */
  List<Event> leading(Predicate<Event> whilst) {
    return leading(size, whilst);
  }

  List<Event> leading(int max, Predicate<Event> whilst) {
    List<Event> events = new ArrayList<>();
    for (Event event = first;
        event != null && events.size() < max && whilst.test(event);
        event = event.next) {
      events.add(event);
    }
    return events;
  }

  Stream<Event> lastFirst() {
    return Stream.iterate(last, Objects::nonNull, event -> event.previous);
  }

  List<Event> all() {
    return leading(event -> true);
  }

  private void link(Event event, @Nullable Event previous, @Nullable Event next) {
    event.run.onChange();
    event.list = this;
    event.previous = previous;
    event.next = next;
    if (previous == null) {
      first = event;
    } else {
      previous.next = event;
    }
    if (next == null) {
      last = event;
    } else {
      next.previous = event;
    }
    size++;
  }

  static void unlink(Event event) {
    EventList list = event.list;
    if (list == null) {
      return;
    }
    event.run.onChange();
    if (list.milestones != null) {
      list.milestones.onLeaving(event);
    }
    if (list.size == 1) {
      list.milestones = null;
    }
    if (list.passed != null) {
      stepBack(list.passed, event);
    }
    if (event.equals(list.lastStale)) {
      list.lastStale = event.previous;
    }
    if (event.previous == null) {
      list.first = event.next;
    } else {
      event.previous.next = event.next;
    }
    if (event.next == null) {
      list.last = event.previous;
    } else {
      event.next.previous = event.previous;
    }
    list.size--;
    event.list = null;
    event.previous = null;
    event.next = null;
  }
}
