package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.Stages;
import org.evbuf.server.rulings.Doubts;
import org.evbuf.server.rulings.Rulings;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;
import org.evbuf.server.store.Segments;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/** A group's events and the lists they wait in. Every change of stage goes through here. */
final class EventIndex {
  static final Comparator<Event> IN_ORDER = Comparator.comparingLong(event -> event.order);

  final IncrementalSnapshot snapshot;
  final Payloads payloads;
  final LogClock clockMs;
  final Counters counters = new Counters();
  final FingerprintKey fingerprintKey = new FingerprintKey();
  final Receipts receipts = new Receipts();
  final Salvage salvage = new Salvage(this);
  final BlockTallies blocks = new BlockTallies(this);
  final RunIndex runs;
  final Rulings rulings;

  final ActiveRuns active = new ActiveRuns();

  /** The node's map, as long as it owns the group. Nothing that is replicated depends on it. */
  ClusterMap map = ClusterMap.NONE;

  final ResultRoom resultRoom = new ResultRoom(this);
  final EventQueue ready = new EventQueue(Queue.READY, resultRoom, counters, active);
  final EventQueue kept = new EventQueue(Queue.KEPT, resultRoom, counters, active);
  final EventList leased = new EventList();

  /** By {@link RecentCounts.Count}, until an owner's {@link RunSurvey} takes them. */
  final long[] counts = new long[RecentCounts.Count.KINDS];

  /** The heap of the events that have begun since it was last taken. */
  long begunBytes;

  final ProvenWorkers provenWorkers = new ProvenWorkers();
  final FirstFailures firstFailures = new FirstFailures();
  final LastFailure lastFailure = new LastFailure();
  final Backoff backoff = new Backoff();

  /** No lease's {@link Event#deadlineMs} is earlier. */
  long earliestDeadlineMs;

  /** Waiting events that this replica, as the owner, has named in a claim not yet applied. */
  final EventList promised = new EventList();

  /**
   * Events as they were read: in long runs of order, and side by side in memory, so quick to link.
   */
  private List<Event> unlinked = new ArrayList<>();

  /** Whether the runs have been read, and only events are left. */
  private boolean runsRead;

  EventIndex(Segments segments, LongSupplier localMs) {
    clockMs = new LogClock(localMs, counters);
    snapshot = new IncrementalSnapshot(segments);
    runs = new RunIndex(snapshot);
    Doubts doubts = new Doubts(ItemKind.DOUBTS.ordinal(), snapshot);
    rulings = new Rulings(ItemKind.RULINGS.ordinal(), snapshot, doubts, new Queries(this)::closed);
    payloads = new Payloads(segments, snapshot, localMs, new CopyChecker(fingerprintKey));
  }

  @Nullable Event find(long run, long event) {
    Run found = runs.active(run);
    return found == null ? null : found.events.get(event);
  }

  /** Whether an earlier owner has relied on a newer map than this node's. */
  boolean awaitsMap() {
    return map.version() < counters.leastMapVersion;
  }

  void forEachHeld(Consumer<Event> action) {
    active.inUse().forEach(run -> run.events.held().forEach(action));
  }

  EventQueue waitingIn(Queue queue) {
    return queue == Queue.READY ? ready : kept;
  }

  /** The list for the event to join. */
  EventList listOf(Event event) {
    return switch (event.state) {
      case FILLING -> event.run.filling;
      case WAITING ->
          (event.isSetAside() ? event.run.aside : event.run.waiting).of(event.stage, event.type);
      case CLAIMED -> leased;
      case GONE -> event.run.gone;
    };
  }

  Event begin(Run run, long number, int type, boolean fingerprinted) {
    if (run.events.isEmpty()) {
      active.onChange();
    }
    Event event = new Event(run, number, type, fingerprinted);
    run.types.onBegun(event);
    run.events.add(event);
    Share share = run.shareOf(number);
    share.onBegun(number);
    if (share.equals(run.own)) {
      run.spacing.onBegun(number);
    }
    begunBytes += Footprint.ofEvent(event.cellCount);
    count(RecentCounts.Count.BEGUN, 1);
    run.count(event, 1);
    advance(event, EventState.FILLING, 0);
    return event;
  }

  void count(RecentCounts.Count kind, int events) {
    counts[kind.ordinal()] += events;
  }

  /**
   * Makes the event wait at the back of a later stage: this one, unless a kept span overrules it.
   */
  void moveOn(Event event, int wanted) {
    int stage = event.run.keptSpans.cover(event.number) ? Stages.ARCHIVE : wanted;
    advance(event, EventState.WAITING, stage);
    event.run.countPassage(stage, RecentCounts.Passage.ENTERED);
    event.laterAttempts = 0;
    event.dueMs = 0;
    // Archivers are told who failed on the event. A later filter starts afresh.
    event.run.setFailures(
        event, event.isKept() ? event.failures.inNextQueue() : Failures.NONE, event.released);
    if (event.isKept()) {
      payloads.fetchSoon(event);
      count(RecentCounts.Count.KEPT, event.quarantined ? 0 : 1);
    } else if (stage == 0 && event.run.stages().claimAfterMs() > 0) {
      delay(event, event.run.stages().claimAfterMs());
      // Its age counts from then, so that the wait is taken for no backlog.
      event.sinceMs = event.dueMs;
    }
  }

  /** Moves the event to the back of its next list. */
  private void advance(Event event, EventState state, int stage) {
    snapshot.touch(event);
    event.order = ++counters.orders;
    event.sinceMs = counters.timeMs;
    snapshot.touch(counters);
    snapshot.touch(event.run);
    place(event, state, stage);
    event.claimsWithoutRoom = 0;
    listOf(event).addLast(event);
  }

  /**
   * Moves the event between a queue and a claim. It keeps its age, and so its place in the queue.
   */
  void swap(Event event, EventState state) {
    snapshot.touch(event);
    place(event, state, event.stage);
    if (state == EventState.CLAIMED) {
      listOf(event).addFirst(event);
    } else if (event.isSetAside()) {
      listOf(event).addLast(event);
    } else {
      listOf(event).addInOrder(event);
    }
  }

  /** Takes a waiting event out of its queue for a while. */
  void delay(Event event, int delayMs) {
    event.dueMs = counters.timeMs + delayMs;
    backoff.add(event);
  }

  /** Events whose back-off is over join the back of their queue, so they starve no others. */
  void endDelays(long nowMs) {
    if (backoff.anyDue(nowMs)) {
      backoff.takeDue(nowMs, event -> listOf(event).addLast(event));
    }
  }

  /** An entry with this stamp is about to be applied. */
  void passTime(long stampMs) {
    clockMs.onApplied(stampMs);
    snapshot.touch(counters);
    endDelays(counters.timeMs);
  }

  private void place(Event event, EventState state, int stage) {
    event.run.count(event, -1);
    event.state = state;
    event.stage = stage;
    event.run.count(event, 1);
  }

  void delete(Event event) {
    payloads.release(event);
    advance(event, EventState.GONE, 0);
    event.failures = Failures.NONE;
    event.stream = "";
    event.result = Decision.NO_RESULT;
    event.lender = Stages.NONE;
    event.dropHeldColumns();
    event.run.events.onGone(event);
  }

  void forget(Event event) {
    Run run = event.run;
    run.shareOf(event.number).onForgotten(event.number);
    snapshot.remove(event);
    run.count(event, -1);
    run.events.remove(event);
    EventList.unlink(event);
    if (run.events.isEmpty()) {
      active.onChange();
    }
  }

  void retireIfDone(Run run) {
    if (run.config().closed() && run.events.isEmpty() && !run.retired) {
      CoverageMark.RUN_RETIRED.reached();
      run.retired = true;
      run.shares().forEach(Share::keepHoles);
      active.remove(run);
      runs.pack(run);
    }
  }

  Stream<Item> eagerItems() {
    return Stream.concat(
        Stream.of(
                Stream.of(counters),
                Stream.of(fingerprintKey).filter(key -> key.value != FingerprintKey.NONE),
                receipts.items(),
                salvage.items(),
                rulings.items(),
                blocks.items(),
                runs.retired())
            .<Item>flatMap(some -> some),
        runs.from(0).stream());
  }

  Item readItem(ByteBuf in) {
    ItemKind kind = ItemKind.ALL[in.readByte()];
    if (kind.isCounters()) {
      counters.read(kind, in);
      return counters;
    } else if (kind == ItemKind.FINGERPRINT_KEY) {
      fingerprintKey.value = in.readLong();
      return fingerprintKey;
    } else if (kind == ItemKind.RECEIPTS) {
      receipts.read(in);
      return receipts;
    } else if (kind == ItemKind.SALVAGE || kind == ItemKind.GAP) {
      return salvage.read(kind, in);
    } else if (kind == ItemKind.RULINGS) {
      return rulings.read(in);
    } else if (kind == ItemKind.DOUBTS) {
      return rulings.doubts().read(in);
    } else if (kind.isOfBlocks()) {
      return blocks.read(kind, in);
    } else if (kind == ItemKind.RETIRED_RUNS) {
      return runs.readRetired(in);
    }
    long shareId = in.readLong();
    Run run = runs.getOrAdd(Share.runOf(shareId));
    if (kind == ItemKind.RUN) {
      run.read(in);
      return run;
    }
    return kind.isEvent()
        ? readEvent(kind, run, in)
        : run.shareWithId(shareId).finished.read(kind, in);
  }

  /** Passes over the next item if it is an event. */
  static boolean skipEvent(ByteBuf in) {
    ItemKind kind = ItemKind.ALL[in.getByte(in.readerIndex())];
    if (kind.isEvent()) {
      Event.skip(kind, in.skipBytes(1 + Long.BYTES));
    }
    return kind.isEvent();
  }

  /** Reads a copy of an event, unless it has been forgotten or a newer copy has been read. */
  @Nullable Event readEventIfCurrent(ByteBuf in) {
    endRuns();
    ItemKind kind = ItemKind.ALL[in.readByte()];
    Run run = runs.active(in.readLong());
    long number = in.getLong(in.readerIndex());
    return run == null || run.events.contains(number) || run.forgot(number)
        ? null
        : readEvent(kind, run, in);
  }

  private Event readEvent(ItemKind kind, Run run, ByteBuf in) {
    Event event = Event.read(kind, run, in);
    unlinked.add(event);
    run.events.add(event);
    return event;
  }

  private void endRuns() {
    if (!runsRead) {
      runsRead = true;
      runs.loaded();
      runs.from(0).forEach(run -> run.shares().forEach(share -> share.finished.dropMerged()));
    }
  }

  /** Links the items that have been read. */
  void link() {
    List<Event> events = linkAllButEvents();
    events.sort(IN_ORDER);
    events.forEach(this::link);
  }

  /** Returns the events, which must then be linked {@link #IN_ORDER}. */
  List<Event> linkAllButEvents() {
    endRuns();
    for (Run run : List.copyOf(runs.from(0))) {
      if (run.retired) {
        runs.pack(run);
      } else {
        active.add(run);
      }
    }
    rulings.dropClosed();
    blocks.link();
    clockMs.resume();
    List<Event> events = unlinked;
    unlinked = new ArrayList<>();
    return events;
  }

  void link(Event event) {
    event.run.count(event, 1);
    event.run.shareOf(event.number).listed++;
    if (event.token == 0 && event.dueMs > counters.timeMs) {
      backoff.add(event);
    } else {
      listOf(event).addLast(event);
    }
  }
}
