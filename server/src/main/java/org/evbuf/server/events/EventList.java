package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A list that is linked through its events, each of which is in one at a time. */
final class EventList {
  @Nullable Event first;
  @Nullable Event last;
  int size;

  void addLast(Event event) {
    unlink(event);
    link(event, last, null);
  }

  void addFirst(Event event) {
    unlink(event);
    link(event, null, first);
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

  List<Event> all() {
    return leading(event -> true);
  }

  private void link(Event event, @Nullable Event previous, @Nullable Event next) {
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
