package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongToIntFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.Stages;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/**
 * An owner's timers: leases, the time an event may fill, and the retry window. They run on {@link
 * LogClock log time}, so a new owner takes them up where the last one left them.
 */
public final class Timers {
  private static final int MAX_STEPS = 2;

  /** However short its lease, a worker may have to give up a silent link, and dial this node. */
  private static final int MIN_LEASE_GRACE_MS = 3_000;

  /** The bounds of the wait for a quiet group's first tick. */
  private static final int MIN_TICK_MS = 250;

  private static final int SETTLED_TICK_MS = 10_000;

  /** A replica that returns looks full until it has caught up on the deletes that it missed. */
  private static final int STALE_FILL_MS = 3_000;

  private final EventIndex index;
  private final Deadlines deadlines;
  private final RetryWindow retryWindow;
  private final StateComparison comparison;
  private final long startMs;
  private final Stamped resumption;

  /** When this owner last proposed anything but a tick or a comparison. */
  private long busyMs;

  /** Whether the group refuses fragments for lack of room. */
  private boolean full;

  /** When the fullest replica was last seen under 85%. */
  private long roomyMs;

  private LongUnaryOperator shareFullForMs = run -> 0;

  private IntSupplier nodeLevel = () -> Release.FIRST_LEVEL;

  private int nextRun;

  /** The most events that one entry changes as a rule, so that applying it is a short step. */
  private final int stepEvents;

  public Timers(EventMachine machine, int stepEvents) {
    this.stepEvents = stepEvents;
    index = machine.index;
    comparison = machine.comparison;
    retryWindow = new RetryWindow(index, stepEvents);
    index.clockMs.resume();
    startMs = index.clockMs.getAsLong();
    resumption = resumptionOf(index);
    busyMs = startMs;
    roomyMs = startMs;
    deadlines = new Deadlines(index);
    for (Event event = index.leased.first; event != null; event = event.next) {
      event.deadlineMs =
          deadlines.withGrace(event.dueMs, Math.max(MIN_LEASE_GRACE_MS, 2 * event.leaseMs));
    }
    index.earliestDeadlineMs = startMs;
    index.active.inUse().forEach(run -> run.leftOutWait.onTakeOver(startMs));
  }

  /** Its stamp parts the events that have waited through the gap from all later ones. */
  private static Stamped resumptionOf(EventIndex index) {
    long oldestWaitingMs =
        index.active.inUse().stream()
            .flatMap(Run::waitingLists)
            .flatMap(list -> Stream.ofNullable(list.first))
            .mapToLong(event -> event.sinceMs)
            .reduce(Long.MAX_VALUE, Math::min);
    Outages.Gap gap = index.clockMs.gapUntilNow();
    return Stamped.of(
        gap.atMs() + 1,
        new Command.Resume(
            index.counters.outages.plus(gap, index.clockMs.localMs(), oldestWaitingMs)));
  }

  /** The entry that must come before any other that this owner stamps. */
  public Stamped resumption() {
    return resumption;
  }

  /** Call it whenever this owner takes calls and commits, with how long those wait at its node. */
  public void onServing(long unreadMs, boolean full) {
    this.full = full;
    deadlines.onServing(unreadMs);
  }

  /** No fragment can get in, so every event's wait for one starts again. */
  public void onRefusingPuts() {
    deadlines.onRefusingPuts();
  }

  /** Takes, by run, for how long its share of the buffer has been nearly used up. */
  public void followShares(LongUnaryOperator fullForMs) {
    shareFullForMs = fullForMs;
  }

  /**
   * Takes whether every replica has room for the numbers of finished events, and by run how much of
   * its share it has taken.
   */
  public void followRoomForNumbers(boolean enough, LongToIntFunction sharePermille) {
    retryWindow.followRoomForNumbers(enough, sharePermille);
  }

  /** Takes the level at which this node writes, to which it raises the group. */
  public void followLevel(IntSupplier level) {
    nodeLevel = level;
  }

  /** That of the entries which it stamps. */
  public int level() {
    return Math.max(index.counters.level, nodeLevel.getAsInt());
  }

  /** The log entry for a command that is being proposed. */
  public Stamped stamp(Command command) {
    long nowMs = index.clockMs.getAsLong();
    if (!(command instanceof Command.Tick || command instanceof Command.Compare)) {
      busyMs = nowMs;
    }
    return new Stamped(level(), nowMs, command);
  }

  /**
   * The commands that are due.
   *
   * @param goneBudgetBytes the heap that deleted events may take; past it the retry window shrinks
   * @param fillPermille of the fullest replica
   */
  public List<Command> due(long goneBudgetBytes, int fillPermille) {
    long nowMs = index.clockMs.getAsLong();
    List<Command> commands = new ArrayList<>();
    index.endDelays(nowMs);
    if (index.earliestDeadlineMs < nowMs) {
      expire(commands);
    }
    roomyMs = fillPermille < BusySignal.FALL_PERMILLE ? nowMs : roomyMs;
    addSteps(nowMs, commands);
    retryWindow.addDue(nowMs, goneBudgetBytes, commands);
    retryWindow.addMerges(fillPermille, commands);
    index.blocks.retention.addDue(nowMs, fillPermille, commands);
    boolean awaitsCommit = deadlines.takeAwaitsCommit();
    if (commands.isEmpty() && (awaitsCommit || tickDue(nowMs) || level() > index.counters.level)) {
      commands.add(new Command.Tick());
    }
    return commands;
  }

  /** Nobody waits for it, so it can go with a later round. */
  public Optional<Command> comparisonDue() {
    return comparison.due(resumption.timeMs());
  }

  /** The runs take turns, and together change a few steps' worth of events. */
  private void addSteps(long nowMs, List<Command> commands) {
    double steps = 0;
    List<Run> runs = index.active.withTimersDue(nowMs);
    for (int visited = 0; visited < runs.size() && steps < MAX_STEPS; visited++) {
      nextRun = (nextRun + 1) % runs.size();
      Run run = runs.get(nextRun);
      if (run.events.heldCount() > 0) {
        int step = run.fewerIfWide(stepEvents);
        int events = Discards.addDue(run, step, commands) + run.keptSpans.addDue(step, commands);
        if (!awaitsMap(run)) {
          events += endLeftOutWait(run, nowMs, step, commands);
          events += timeOut(run, nowMs, step, commands);
          events += markForSpace(run, nowMs, step, commands);
        }
        steps += (double) events / step;
      }
    }
  }

  /** Marks the events that have waited in vain for what was left out, and returns how many. */
  private int endLeftOutWait(Run run, long nowMs, int step, List<Command> commands) {
    LeftOutWait wait = run.leftOutWait;
    if (wait.size() == 0) {
      return 0;
    } else if (!full) {
      return markLeftOut(run, wait.overdue(deadlines, step), commands);
    }
    // Live readouts may be held up here or at another group. So events go on without them only if
    // nothing else makes room, and then not the newest, where those readouts are.
    int most = Math.min(step, (wait.size() + 1) / 2);
    boolean roomComes = workersMakeRoom(run, nowMs);
    int marked = roomComes ? 0 : markLeftOut(run, wait.overdue(deadlines, most), commands);
    if (roomComes || marked > 0) {
      wait.restart(nowMs);
    }
    return marked;
  }

  /**
   * A few built events free next to nothing: they may only be passing through the reserve. Another
   * run's count only while its workers are seen to finish some.
   */
  private boolean workersMakeRoom(Run waiting, long nowMs) {
    long events = 0;
    for (Run run : index.active.inUse()) {
      for (int stage = 0; stage <= Stages.ARCHIVE; stage++) {
        if ((run.equals(waiting) || run.isServed(stage, nowMs)) && canGoOn(run, stage)) {
          events += run.eventsIn(stage);
        }
      }
    }
    return events > new Queries(index).fillingEvents();
  }

  private boolean canGoOn(Run run, int stage) {
    return !run.stages().holds(stage) && !index.resultRoom.stalls(run, stage);
  }

  /** Marked events would only queue behind those of the first stage, even if that is held. */
  private boolean hasEventsToFilter(Run run) {
    return IntStream.range(0, run.stages().filters())
        .anyMatch(stage -> run.awaitsFiltersIn(stage) && (stage == 0 || canGoOn(run, stage)));
  }

  private static int markLeftOut(Run run, List<Long> events, List<Command> commands) {
    if (!events.isEmpty()) {
      commands.add(new Command.MarkEvents(run.number, events, Incomplete.LEFT_OUT));
    }
    return events.size();
  }

  /** If so, no event may be given up yet, as it may lack nothing that it waits for. */
  private boolean awaitsMap(Run run) {
    return run.config().leftOutInMap() && index.awaitsMap();
  }

  private void expire(List<Command> commands) {
    List<Command.Lease> expired = new ArrayList<>();
    long earliestMs = Long.MAX_VALUE;
    for (Event event = index.leased.last;
        event != null && expired.size() < stepEvents;
        event = event.previous) {
      earliestMs = Math.min(earliestMs, event.deadlineMs);
      if (deadlines.leaseEnded(event)) {
        expired.add(new Command.Lease(event.key(), event.token, event.renewals));
      }
    }
    index.earliestDeadlineMs = earliestMs;
    if (!expired.isEmpty()) {
      commands.add(new Command.Expire(expired));
    }
  }

  /**
   * Log time since the last entry is lost if the owner changes. So a quiet group that holds events
   * writes empty entries, at growing intervals that keep two thirds of each owner's time.
   */
  private boolean tickDue(long nowMs) {
    long firstMs = Math.max(MIN_TICK_MS, Math.min((nowMs - startMs) / 3, SETTLED_TICK_MS));
    long unloggedMs = nowMs - Math.max(busyMs, index.counters.timeMs);
    return unloggedMs >= Math.max(firstMs, (nowMs - busyMs) / 3)
        && index.active.inUse().stream().anyMatch(run -> !run.events.isEmpty());
  }

  /**
   * Closing a run or a block marks its filling events, which may be most of the index. While they
   * are many, this gives the entry that marks the oldest few in the same way.
   */
  public @Nullable Command stepToward(RunConfig config) {
    Run run = index.runs.get(config.run());
    Predicate<Event> shutOut = event -> config.shutsOut(event.number);
    if (run == null || oldest(run, stepEvents + 1, shutOut).size() <= run.fewerIfWide(stepEvents)) {
      return null;
    }
    LeftOutSets leftOut = new LeftOutSets(config.leftOut());
    int step = run.fewerIfWide(stepEvents);
    List<Long> completed = oldest(run, step, shutOut.and(leftOut::complete));
    // Short steps might never catch up with the events that begin meanwhile.
    if (completed.size() >= step / 2) {
      return new Command.MarkEvents(run.number, completed, Incomplete.LEFT_OUT);
    }
    List<Long> lacking = oldest(run, step, shutOut.and(event -> !leftOut.complete(event)));
    Incomplete reason = config.closureOf(lacking.get(0));
    return new Command.MarkEvents(
        run.number,
        lacking.stream().filter(event -> config.closureOf(event) == reason).toList(),
        reason);
  }

  /** Before a close, marks the events that lack only what was left out. */
  public Optional<Command> lastStepToward(RunConfig config) {
    return Optional.ofNullable(index.runs.active(config.run()))
        .map(run -> completeOnceShutOut(run, config, stepEvents))
        .filter(completed -> !completed.isEmpty())
        .map(completed -> new Command.MarkEvents(config.run(), completed, Incomplete.LEFT_OUT));
  }

  /** The oldest filling events that the config shuts out, and that lack only what it leaves out. */
  static List<Long> completeOnceShutOut(Run run, RunConfig config, int max) {
    LeftOutSets leftOut = new LeftOutSets(config.leftOut());
    return oldest(run, max, event -> config.shutsOut(event.number) && leftOut.complete(event));
  }

  private static List<Long> oldest(Run run, int max, Predicate<Event> wanted) {
    return Stream.iterate(run.filling.first, Objects::nonNull, event -> event.next)
        .filter(wanted)
        .limit(max)
        .map(event -> event.number)
        .toList();
  }

  /** Returns how many events it marks. */
  private int timeOut(Run run, long nowMs, int step, List<Command> commands) {
    int afterMs = run.config().settings().incompleteAfterMs();
    List<Event> overdue = olderThan(afterMs, run, step);
    if (!overdue.isEmpty()) {
      index.count(
          RecentCounts.Count.TIMED_OUT, giveUp(run, overdue, Incomplete.TIMED_OUT, commands));
      RunSurvey.onTimingOut(run, overdue, nowMs);
    }
    return overdue.size();
  }

  /** Likewise. While the filters have events to take, they can make room. */
  private int markForSpace(Run run, long nowMs, int step, List<Command> commands) {
    int afterMs = run.config().settings().fullAfterMs();
    long fullForMs =
        afterMs == 0 ? 0 : Math.max(nowMs - roomyMs, shareFullForMs.applyAsLong(run.number));
    if (fullForMs <= Math.min(afterMs, STALE_FILL_MS) || hasEventsToFilter(run)) {
      return 0;
    }
    List<Event> overdue = olderThan(afterMs, run, step);
    if (!overdue.isEmpty()) {
      CoverageMark.MARKED_FOR_SPACE.reached();
      index.count(RecentCounts.Count.TIMED_OUT, giveUp(run, overdue, Incomplete.SPACE, commands));
    }
    return overdue.size();
  }

  /** Returns how many are marked for this reason, and not as lacking only what was left out. */
  private static int giveUp(
      Run run, List<Event> oldest, Incomplete reason, List<Command> commands) {
    List<Long> leftOut =
        oldest.stream().filter(run.leftOutWait::includes).map(event -> event.number).toList();
    markLeftOut(run, leftOut, commands);
    commands.add(new Command.MarkOldest(run.number, lastOf(oldest).order, reason));
    return oldest.size() - leftOut.size();
  }

  /** The first events that have been filling for longer than a timeout, which is off at 0. */
  private List<Event> olderThan(int afterMs, Run run, int max) {
    return afterMs == 0
        ? List.of()
        : run.filling.leading(max, event -> deadlines.passed(event.sinceMs + afterMs, afterMs));
  }

  private static Event lastOf(List<Event> events) {
    return events.get(events.size() - 1);
  }
}
