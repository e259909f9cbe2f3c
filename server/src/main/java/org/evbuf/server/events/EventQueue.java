package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.jspecify.annotations.Nullable;

/** One queue of a group. Each run has a list of its own, so a claim never walks past other runs. */
final class EventQueue {
  private final Queue queue;

  /** Every run that has events waiting. Runs whose lists have emptied leave it now and then. */
  private final List<Run> runs = new ArrayList<>();

  EventQueue(Queue queue) {
    this.queue = queue;
  }

  /** The run's list, for an event that is about to join it. */
  EventList joinedIn(Run run) {
    EventList list = listOf(run);
    if (list.size == 0 && !runs.contains(run)) {
      runs.removeIf(other -> listOf(other).size == 0);
      runs.add(run);
    }
    return list;
  }

  /** Of the runs' first events, the one whose turn is first. */
  @Nullable Event first(Optional<Runs> wanted) {
    return first(wanted, true);
  }

  @Nullable Event first(Optional<Runs> wanted, boolean suspects) {
    Event oldest = null;
    for (int i = 0; i < runs.size(); i++) {
      Event first = includes(wanted, runs.get(i)) ? firstOf(listOf(runs.get(i)), wanted) : null;
      while (!suspects
          && first != null
          && queue == Queue.READY
          && ClaimSelector.mayHaveKilled(first)) {
        first = first.next;
      }
      if (first != null && (oldest == null || goesBefore(first, oldest))) {
        oldest = first;
      }
    }
    return oldest;
  }

  /** When it joined its queue in log time, less its run's head start. */
  static long turnMs(Event event) {
    return event.sinceMs - event.run.config().settings().headStartMs();
  }

  private static boolean goesBefore(Event event, Event other) {
    long leadMs = turnMs(other) - turnMs(event);
    return leadMs == 0 ? event.order < other.order : leadMs > 0;
  }

  private @Nullable Event firstOf(EventList list, Optional<Runs> wanted) {
    return queue == Queue.KEPT && wanted.isPresent() && !wanted.get().streams().isEmpty()
        ? list.firstInStreamsOf(wanted.get())
        : list.first;
  }

  /** It counts every stream of the runs. */
  int size(Optional<Runs> wanted) {
    int size = 0;
    for (int i = 0; i < runs.size(); i++) {
      size += includes(wanted, runs.get(i)) ? listOf(runs.get(i)).size : 0;
    }
    return size;
  }

  void addListsTo(List<EventList> lists) {
    runs.forEach(run -> lists.add(listOf(run)));
  }

  private EventList listOf(Run run) {
    return queue == Queue.READY ? run.ready : run.kept;
  }

  private boolean includes(Optional<Runs> wanted, Run run) {
    return run.offers(queue) && (wanted.isEmpty() || wanted.get().includes(run.number));
  }
}
