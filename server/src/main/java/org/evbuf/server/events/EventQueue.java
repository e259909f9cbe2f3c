package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Stages;
import org.jspecify.annotations.Nullable;

/**
 * What a group has for filters, or for archivers. Each stage and trigger type of each run has a
 * list of its own, so a claim never walks past other events.
 */
final class EventQueue {
  private final Queue queue;
  private final ResultRoom resultRoom;
  private final Counters counters;

  /** Every run that has events waiting. Runs whose lists have emptied leave it now and then. */
  private final List<Run> runs = new ArrayList<>();

  private final Set<Run> listed = new HashSet<>();

  /** How many were left when they last did. */
  private int waitingRuns;

  EventQueue(Queue queue, ResultRoom resultRoom, Counters counters) {
    this.counters = counters;
    this.queue = queue;
    this.resultRoom = resultRoom;
  }

  /** The list that the event is about to join. */
  EventList joinedBy(Event event) {
    Run run = event.run;
    EventList list = (event.isSetAside() ? run.aside : run.waiting).of(event.stage, event.type);
    if (list.size == 0 && listed.add(run)) {
      if (runs.size() >= 2 * waitingRuns) {
        listed.removeIf(
            other -> !other.equals(run) && other.waitingLists().allMatch(each -> each.size == 0));
        runs.retainAll(listed);
        waitingRuns = runs.size();
      }
      runs.add(run);
    }
    return list;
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
    Event oldest = null;
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      int stage = offeredStage(run, wanted);
      boolean aside = stage != Stages.NONE && offersAside(run, stage);
      for (int type = 0; stage != Stages.NONE && type <= run.types.last(); type++) {
        if (takesType(wanted, run, type)) {
          oldest = earlier(oldest, run.waiting.ifAny(stage, type), firstOf);
          oldest = earlier(oldest, aside ? run.aside.ifAny(stage, type) : null, firstOf);
        }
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
    for (int i = 0; i < runs.size(); i++) {
      Event first = runs.get(i).oldestOffered(queue);
      if (first != null && (oldest == null || first.sinceMs < oldest.sinceMs)) {
        oldest = first;
      }
    }
    return oldest;
  }

  /** When it joined its queue in log time, less the outages since and its run's head start. */
  long turnMs(Event event) {
    return counters.outages.backdated(event.sinceMs) - event.run.config().settings().headStartMs();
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
    int size = 0;
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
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
    for (Run run : runs) {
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
