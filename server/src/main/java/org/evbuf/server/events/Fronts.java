package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Incomplete;

/**
 * An owner's {@link Front} for each run, and the events that block one.
 *
 * <p>An event is <em>abandoned</em> if every readout that it lacks has gone on to later ones, and
 * none sends it. A late readout has to get past those to reach the events that it can complete. So
 * they are given up for space, and no others, while they hold a readout up. They do so if one has
 * the first place, or if they take most of the room of the run's half-built events: nothing is lent
 * beyond those, or readouts could live on the reserves and leave that room unused.
 */
public final class Fronts {
  /** What the owner's node knows beyond this group. */
  public interface Readouts {
    /** By subdetector, the highest event of the run that has its fragment. */
    long[] reach(long run, int subdetectors);

    /** The room that the run's half-built events take in an average group. */
    long meanHalfBuiltBytes(long run);

    /**
     * Whether abandoned events have held up a readout of the run for so long, and its filters have
     * had no event that is now at least this old.
     */
    boolean blocked(long run, int forMs, long leastAgeMs);
  }

  /** A readout of the run counts as having been held up so long ago. */
  public record HoldUp(long run, int agoMs) {}

  /** An abandoned event has had this part of the run's time to be completed. */
  private static final int LEAST_AGE_DIVISOR = 6;

  private static final int WEIGH_MS = 2_000;
  private static final long ANY_EVENT = -1;

  private final EventIndex index;
  private final int stepEvents;
  private final Map<Long, Front> byRun = new TreeMap<>();

  /** By run, the highest of its abandoned events, if they take most of that room. */
  private final Map<Long, Long> clogEnds = new TreeMap<>();

  private final long startMs;
  private boolean datedBack;
  private long weighedMs;
  private long searchedMs;

  public Fronts(EventMachine machine, int stepEvents) {
    this.stepEvents = stepEvents;
    index = machine.index;
    startMs = index.clockMs.getAsLong();
  }

  /** The events whose fragments in this put a full group has room for. */
  public LongSet admit(long run, FragmentTable rows, IntPredicate unsettled, Reserve reserve) {
    Run found = index.runs.active(run);
    return found == null
        ? LongSet.of()
        : byRun
            .computeIfAbsent(run, first -> new Front())
            .admit(found, rows, unsettled, reserve, lastNew(run), index.clockMs.getAsLong());
  }

  /** The group has no room for any of this put. Deleted or kept events may hold that room. */
  public void onAllRefused(long run, FragmentTable rows, IntPredicate unsettled, Reserve reserve) {
    Run found = index.runs.active(run);
    if (found != null && reserve.heapBytes() == Reserve.OVERDRAWN) {
      byRun
          .computeIfAbsent(run, first -> new Front())
          .onOverdrawn(found, rows, unsettled, reserve, index.clockMs.getAsLong());
    }
  }

  private long lastNew(long run) {
    return clogEnds.getOrDefault(run, ANY_EVENT);
  }

  /**
   * Where a readout is held up by abandoned events, by deleted ones that have yet to be forgotten,
   * by kept ones that have yet to be archived, or by another event's turn. Call it a few times a
   * second.
   */
  public List<HoldUp> holdUps(Readouts readouts) {
    List<HoldUp> holdUps = new ArrayList<>();
    for (long number : List.copyOf(byRun.keySet())) {
      Run run = index.runs.active(number);
      Front front = Objects.requireNonNull(byRun.get(number));
      if (run != null) {
        front.prune(run, index.clockMs.getAsLong());
        Event first = front.inTheWay(run);
        boolean keptBehindNext = front.takeKeptBehindNext();
        if (front.isDeniedLoans(lastNew(number))
            || (first != null && isPassed(first, reach(run, readouts)))) {
          holdUps.add(new HoldUp(number, 0));
        } else if (keptBehindNext) {
          // A turn is part of the time before the last resort. The readout is owed the rest of
          // that time however late the turn began, as on a node that has restarted.
          holdUps.add(new HoldUp(number, Reserve.turnMs(run.config().settings().fullAfterMs())));
        }
      }
      if (run == null || front.isEmpty()) {
        byRun.remove(number);
      }
    }
    return holdUps;
  }

  /** Adds a step that gives up abandoned events, in a group that has been full for this long. */
  public void addDue(long stuckMs, Readouts readouts, List<Command> commands) {
    long nowMs = index.clockMs.getAsLong();
    if (!datedBack && stuckMs > nowMs - startMs) {
      dateBackHeldEvents();
    }
    if (stuckMs == 0 || nowMs - startMs < Front.RESEND_MS) {
      clogEnds.clear();
      return;
    }
    if (nowMs - weighedMs >= WEIGH_MS) {
      weighedMs = nowMs;
      findClogs(readouts);
    }
    if (nowMs - searchedMs < Front.RESEND_MS / 10) {
      return;
    }
    for (Run run : index.active.inUse()) {
      int afterMs = run.config().settings().fullAfterMs();
      if (run.filling.size > 0
          && run.ready.size == 0
          && readouts.blocked(run.number, afterMs, LastResort.leastAgeMs(stuckMs, afterMs))) {
        searchedMs = nowMs;
        List<Long> events =
            abandoned(run, readouts)
                .limit(run.fewerIfWide(stepEvents))
                .map(event -> event.number)
                .toList();
        if (!events.isEmpty()) {
          commands.add(new Command.MarkEvents(run.number, events, Incomplete.SPACE));
          return;
        }
      }
    }
  }

  /** The group was full under the last owner, which may have lent room to any of them. */
  private void dateBackHeldEvents() {
    datedBack = true;
    for (Run run : index.active.inUse()) {
      run.held.values().forEach(event -> event.begunMs = Run.LONG_AGO);
    }
  }

  private void findClogs(Readouts readouts) {
    clogEnds.clear();
    for (Run run : index.active.inUse()) {
      List<Event> events = run.filling.size == 0 ? List.of() : abandoned(run, readouts).toList();
      long indexBytes = Footprint.ofEvent(run.subdetectors());
      long bytes = events.stream().mapToLong(event -> event.payloadBytes() + indexBytes).sum();
      // In a group that the clog has missed, a single event would be most of them.
      if (bytes > 0
          && 2 * bytes > Math.max(run.halfBuiltBytes(), readouts.meanHalfBuiltBytes(run.number))) {
        clogEnds.put(
            run.number,
            events.stream().map(event -> event.number).max(Long::compareUnsigned).orElseThrow());
      }
    }
  }

  /** Beyond the lowest refusal, an event may lack only what is refused too. */
  private Stream<Event> abandoned(Run run, Readouts readouts) {
    long begunByMs =
        index.clockMs.getAsLong() - run.config().settings().fullAfterMs() / LEAST_AGE_DIVISOR;
    long[] reach = reach(run, readouts);
    Front front = byRun.get(run.number);
    Long refused = front == null ? null : front.lowestRefused();
    return Stream.iterate(run.filling.first, Objects::nonNull, event -> event.next)
        .takeWhile(event -> event.sinceMs <= begunByMs)
        .filter(event -> refused == null || Long.compareUnsigned(event.number, refused) < 0)
        .filter(event -> isPassed(event, reach));
  }

  /** By subdetector, an event that its readout has got to, whether or not that had room. */
  private long[] reach(Run run, Readouts readouts) {
    long[] reach = readouts.reach(run.number, run.subdetectors());
    Front front = byRun.get(run.number);
    if (front != null) {
      front.waits.extend(reach);
    }
    return reach;
  }

  private static boolean isPassed(Event event, long[] reach) {
    for (int subdetector = 0; subdetector < event.subdetectors; subdetector++) {
      if (!event.has(subdetector)
          && Long.compareUnsigned(reach[subdetector], event.number) <= 0
          && !event.run.leftOut().of(event.number).get(subdetector)) {
        return false;
      }
    }
    return true;
  }
}
