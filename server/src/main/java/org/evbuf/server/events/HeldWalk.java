package org.evbuf.server.events;

import java.util.function.Consumer;

/** Visits a group's held events in key order, a slice at a time. */
final class HeldWalk {
  private final EventIndex index;
  private long run;
  private long event;

  HeldWalk(EventIndex index) {
    this.index = index;
  }

  /** Visits about so many bytes of the index, and says whether that was the last. */
  boolean step(int itemBytes, Consumer<Event> visit) {
    long leftBytes = itemBytes;
    for (Run each : index.runs.from(run)) {
      event = each.number == run ? event : 0;
      run = each.number;
      for (Event held : each.events.held(event, -1)) {
        if (leftBytes <= 0) {
          event = held.number;
          return false;
        }
        leftBytes -= held.reservedBytes();
        visit.accept(held);
      }
    }
    return true;
  }
}
