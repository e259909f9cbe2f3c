package org.evbuf.server.events;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;

/** Decides when an owner ends the retry window of deleted events. */
final class RetryWindow {
  private final EventIndex index;
  private final int stepEvents;

  RetryWindow(EventIndex index, int stepEvents) {
    this.index = index;
    this.stepEvents = stepEvents;
  }

  /** The time is on the clock of {@link Event#sinceMs}. */
  void addDue(long nowMs, long budgetBytes, List<Command> commands) {
    long shedThroughOrder = shedThroughOrder(budgetBytes);
    for (Run run : index.active) {
      forget(run, nowMs, shedThroughOrder, commands);
    }
  }

  /**
   * The order of the last deleted event that must go early, or 0. The oldest go first, of whichever
   * run, and a fiftieth more than must, so that one entry lasts a while.
   */
  private long shedThroughOrder(long budgetBytes) {
    long goneBytes = new Queries(index).footprint().goneBytes();
    if (goneBytes <= budgetBytes) {
      return 0;
    }
    PriorityQueue<Event> oldest =
        new PriorityQueue<>(Comparator.comparingLong(event -> event.order));
    index.active.stream().map(run -> run.gone.first).filter(Objects::nonNull).forEach(oldest::add);
    long order = 0;
    while (goneBytes > 0.98 * budgetBytes) {
      Event event = oldest.remove();
      goneBytes -= Footprint.ofGoneEvent(event.run.subdetectors());
      order = event.order;
      if (event.next != null) {
        oldest.add(event.next);
      }
    }
    return order;
  }

  private void forget(Run run, long nowMs, long shedThroughOrder, List<Command> commands) {
    int windowMs = run.terms().settings().retryWindowMs();
    Event event = run.gone.first;
    // Waiting a little past the window lets one entry cover many events.
    if (event == null
        || (event.order > shedThroughOrder && nowMs - event.sinceMs <= windowMs + windowMs / 50L)) {
      return;
    }
    for (int events = 1;
        event.next != null
            && (event.next.order <= shedThroughOrder
                || (events < stepEvents && nowMs - event.next.sinceMs > windowMs));
        events++) {
      event = event.next;
    }
    commands.add(new Command.Forget(run.number, event.order));
  }
}
