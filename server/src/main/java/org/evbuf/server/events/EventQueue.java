package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Stages;
import org.evbuf.server.events.QueueHeads.Head;
import org.jspecify.annotations.Nullable;

/**
 * What a group has for filters, or for archivers. Each stage and trigger type of each run has a
 * list of its own, so a claim never walks past other events.
 */
final class EventQueue {
  private final Queue queue;
  private final ResultRoom resultRoom;
  private final Counters counters;
  private final ActiveRuns active;

  EventQueue(Queue queue, ResultRoom resultRoom, Counters counters, ActiveRuns active) {
    this.counters = counters;
    this.queue = queue;
    this.resultRoom = resultRoom;
    this.active = active;
  }

  /** Of the runs' first events, the one whose turn is first. */
  @Nullable Event first(Optional<Runs> wanted) {
    return first(wanted, true);
  }

  @Nullable Event first(Optional<Runs> wanted, boolean suspects) {
    return earliest(wanted, list -> orNext(firstOf(list, wanted), suspects));
  }

  /** The same among the events that are fresh. */
  @Nullable Event firstFresh(Optional<Runs> wanted, boolean suspects, Predicate<Event> fresh) {
    return earliest(wanted, list -> orNext(list.firstFresh(fresh), suspects));
  }

  private @Nullable Event earliest(
      Optional<Runs> wanted, Function<EventList, @Nullable Event> firstOf) {
    Run changing = active.countAllButOne();
    Event oldest = changing == null ? null : earlier(null, changing, wanted, firstOf);
    for (NavigableSet<Head> heads : active.headsIn(queue).orders()) {
      for (Head head : heads) {
        if (oldest != null && goesBefore(oldest, head.event())) {
          break;
        }
        oldest = earlier(oldest, head.event().run, wanted, firstOf);
      }
    }
    return oldest;
  }

  private @Nullable Event earlier(
      @Nullable Event best,
      Run run,
      Optional<Runs> wanted,
      Function<EventList, @Nullable Event> firstOf) {
    Event oldest = best;
    int stage = offeredStage(run, wanted);
    boolean aside = stage != Stages.NONE && offersAside(run, stage);
    for (int type = 0; stage != Stages.NONE && type <= run.types.last(); type++) {
      if (takesType(wanted, run, type)) {
        oldest = earlier(oldest, run.waiting.ifAny(stage, type), firstOf);
        oldest = earlier(oldest, aside ? run.aside.ifAny(stage, type) : null, firstOf);
      }
    }
    return oldest;
  }

  private @Nullable Event earlier(
      @Nullable Event oldest,
      @Nullable EventList list,
      Function<EventList, @Nullable Event> firstOf) {
    Event event = list == null ? null : firstOf.apply(list);
    return event != null && (oldest == null || goesBefore(event, oldest)) ? event : oldest;
  }

  /** Of the first events of all stages that give out claims, the one that has waited longest. */
  @Nullable Event oldest() {
    Event oldest = null;
    for (Run run : active.inUse()) {
      Event first = run.oldestOffered(queue);
      if (first != null && (oldest == null || first.sinceMs < oldest.sinceMs)) {
        oldest = first;
      }
    }
    return oldest;
  }

  /** When it joined its queue in log time, less the outages since and its run's head start. */
  long turnMs(Event event) {
    return counters.backdated(event.sinceMs) - event.run.config().settings().headStartMs();
  }

  private boolean goesBefore(Event event, Event other) {
    long leadMs = turnMs(other) - turnMs(event);
    return leadMs == 0 ? event.order < other.order : leadMs > 0;
  }

  private @Nullable Event firstOf(EventList list, Optional<Runs> wanted) {
    return queue == Queue.KEPT && wanted.isPresent() && wanted.get().choosesStreams()
        ? list.firstInStreamsOf(wanted.get())
        : list.first;
  }

  /** The event, or the next one that a filter may have if it takes no suspects. */
  private @Nullable Event orNext(@Nullable Event event, boolean suspects) {
    Event first = event;
    while (!suspects
        && first != null
        && queue == Queue.READY
        && ClaimSelector.mayHaveKilled(first)) {
      first = first.next;
    }
    return first;
  }

  /** It counts every stream of the runs. */
  int size(Optional<Runs> wanted) {
    if (wanted.isEmpty() && active.sum(RunFigure.EVENTS_SET_ASIDE) == 0) {
      return (int) active.sum(queue == Queue.KEPT ? RunFigure.KEPT_EVENTS : RunFigure.READY_EVENTS);
    }
    int size = 0;
    for (Run run : active.inUse()) {
      int stage = offeredStage(run, wanted);
      boolean aside = stage != Stages.NONE && offersAside(run, stage);
      for (int type = 0; stage != Stages.NONE && type <= run.types.last(); type++) {
        if (takesType(wanted, run, type)) {
          size +=
              sizeOf(run.waiting.ifAny(stage, type))
                  + (aside ? sizeOf(run.aside.ifAny(stage, type)) : 0);
        }
      }
    }
    return size;
  }

  private static int sizeOf(@Nullable EventList list) {
    return list == null ? 0 : list.size;
  }

  /** For each type that such a claim takes, the first that waits in the event's run and stage. */
  List<Event> headsBeside(Event event, Optional<Runs> wanted) {
    List<Event> heads = new ArrayList<>(1);
    for (int type = 0; type <= event.run.types.last(); type++) {
      EventList list = event.run.waiting.ifAny(event.stage, type);
      Event head =
          list != null && takesType(wanted, event.run, type) ? firstOf(list, wanted) : null;
      if (type == event.type) {
        heads.add(event);
      } else if (head != null) {
        heads.add(head);
      }
    }
    return heads;
  }

  private static boolean takesType(Optional<Runs> wanted, Run run, int type) {
    return wanted.isEmpty() || run.types.isAmong(type, wanted.get().types());
  }

  void addListsTo(List<EventList> lists) {
    for (Run run : active.inUse()) {
      for (int stage = 0; stage < (queue == Queue.KEPT ? 1 : run.stages().filters()); stage++) {
        addListsTo(lists, run, run.waiting, queue == Queue.KEPT ? Stages.ARCHIVE : stage);
        if (queue == Queue.READY && offersAside(run, stage)) {
          addListsTo(lists, run, run.aside, stage);
        }
      }
    }
  }

  private static void addListsTo(List<EventList> lists, Run run, StageLists from, int stage) {
    for (int type = 0; type <= run.types.last(); type++) {
      EventList list = from.ifAny(stage, type);
      if (list != null) {
        lists.add(list);
      }
    }
  }

  /** The run's stage from which such a claim may take events now, or {@link Stages#NONE}. */
  private int offeredStage(Run run, Optional<Runs> wanted) {
    Runs choice = wanted.orElse(Runs.ALL);
    return choice.includes(run.number) ? run.stageFor(queue, choice.stage()) : Stages.NONE;
  }

  private boolean offersAside(Run run, int stage) {
    return run.aside.size(stage) > 0 && resultRoom.offersAside(run, stage);
  }
}
