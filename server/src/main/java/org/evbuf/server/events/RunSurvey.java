package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.evbuf.protocol.Holdup;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.RecentCounts.Passage;
import org.evbuf.protocol.RecentCounts.StageId;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Stages;
import org.evbuf.protocol.TypeBacklog;

/**
 * What an owner says of its group's events, for one term. Times are in {@link LogClock log time}.
 */
public final class RunSurvey {
  /** An event that has been filling for this long is late. */
  private static final int LATE_MS = 1000;

  /** After this long it is stuck: no readout holds a fragment back for so long. */
  static final int STUCK_MS = 4000;

  /** A filter's claim is overdue after so long, but one that is renewed only after two leases. */
  private static final int OVERDUE_MS = 20_000;

  /** A quarantine is named for as long as it is among the recent counts. */
  private static final int JUST_GONE_MS = 1000 * RecentCounts.SECONDS;

  private static final int[] NO_COUNTS = {};
  private static final int LATE_SAMPLE = 512;
  private static final int STUCK_SAMPLE = 64;

  /** Outlasts the last report of a former owner, which counts the same events. */
  private static final int TAKEN_OVER_MS = 5000;

  private final EventIndex index;
  private final int group;
  private final long startMs;

  public RunSurvey(EventMachine machine, int group) {
    this.group = group;
    index = machine.index;
    startMs = index.clockMs.getAsLong();
    // What was applied before this term has been counted by the owner of that time.
    Arrays.fill(index.counts, 0);
    index.active.all().forEach(run -> Arrays.fill(run.passages, 0));
  }

  /** Adds what has been applied since the last call to totals by {@link Count}. */
  public void moveCountsTo(long[] totals) {
    for (int kind = 0; kind < totals.length; kind++) {
      totals[kind] += index.counts[kind];
      index.counts[kind] = 0;
    }
  }

  /** Likewise for the stages that have had any, by {@link Passage}. */
  public void movePassagesTo(Map<StageId, long[]> totals) {
    for (Run run : index.active.all()) {
      for (int cell = 0; cell < run.passages.length; cell++) {
        if (run.passages[cell] != 0) {
          StageId stage = new StageId(run.number, cell / Passage.KINDS);
          totals.computeIfAbsent(stage, first -> new long[Passage.KINDS])[cell % Passage.KINDS] +=
              run.passages[cell];
          run.passages[cell] = 0;
        }
      }
    }
  }

  /** The runs that have had events or refusals in this group, and are not yet retired. */
  public List<Long> usedRuns(Set<Long> refused) {
    return index.active.all().stream()
        .filter(run -> run.begun() > 0 || refused.contains(run.number))
        .map(run -> run.number)
        .toList();
  }

  /**
   * Describes a run.
   *
   * @param quietMs how long this node has had no fragment at all: that time makes no subdetector
   *     late, as the others sent nothing either
   * @param maxCounts nothing is counted by subdetector if the run has more
   */
  public NodeReport.Run describe(
      long runNumber, long quietMs, int maxCounts, Optional<Holdup> holdup) {
    Run run = Objects.requireNonNull(index.runs.get(runNumber));
    long nowMs = index.clockMs.getAsLong();
    Ledger ledger = run.ledger();
    if (nowMs - run.timedOutMs >= STUCK_MS || run.timedOutMs < startMs) {
      run.timedOutWithout = NO_COUNTS;
    }
    boolean counted = run.subdetectors() <= maxCounts;
    return new NodeReport.Run(
        runNumber,
        ledger,
        counted ? late(run, nowMs, quietMs) : NO_COUNTS,
        stuck(run, nowMs, counted),
        nowMs - run.completedMs,
        run.failingIn(Stages.ARCHIVE) > 0,
        nowMs - startMs < TAKEN_OVER_MS && ledger.begun() > 0
            ? List.of(new NodeReport.Share(group, ledger))
            : List.of(),
        run.spacing.estimate(run.config().placement(), run.begun()).withEventBytes(eventBytes(run)),
        new NodeReport.Filtering(
            Math.max(0, nowMs - run.oldestOfferedMs()),
            run.claimedMs < 0 ? Long.MAX_VALUE : nowMs - run.claimedMs,
            run.lastHeldMs,
            run.withheld(),
            backlogs(run, nowMs),
            typeBacklogs(run, nowMs)),
        ledger.claimed() > 0 ? overdue(run, nowMs) : List.of(),
        run.lastQuarantined.stream()
            .filter(event -> event.state != EventState.GONE || nowMs - event.sinceMs < JUST_GONE_MS)
            .map(event -> event.number)
            .toList(),
        holdup,
        run.shares().stream().map(share -> share.highest).max(Long::compareUnsigned).orElse(0L));
  }

  private static List<NodeReport.Backlog> backlogs(Run run, long nowMs) {
    List<NodeReport.Backlog> backlogs = new ArrayList<>();
    for (int stage = 0; stage <= Stages.ARCHIVE; stage++) {
      long claimedMs = run.claimedIn(stage) > 0 ? nowMs : run.stageClaimedMs[stage];
      if (run.eventsIn(stage) > 0 || (claimedMs >= 0 && nowMs - claimedMs < STUCK_MS)) {
        Event first = run.waiting.first(stage);
        backlogs.add(
            new NodeReport.Backlog(
                stage,
                (long) run.eventsIn(stage) - run.claimedIn(stage),
                first == null ? 0 : Math.max(0, nowMs - first.sinceMs),
                claimedMs < 0 ? Long.MAX_VALUE : Math.max(0, nowMs - claimedMs),
                first == null || stage != Stages.ARCHIVE ? "" : streamsOf(first),
                run.failingIn(stage),
                run.isServed(stage, nowMs)));
      }
    }
    return backlogs;
  }

  private static List<TypeBacklog> typeBacklogs(Run run, long nowMs) {
    List<TypeBacklog> backlogs = new ArrayList<>();
    for (int type = 1; type <= run.types.last(); type++) {
      long oldestMs = 0;
      for (int stage = 0; stage < run.stages().filters(); stage++) {
        EventList list = run.offers(stage) ? run.waiting.ifAny(stage, type) : null;
        if (list != null && list.first != null) {
          oldestMs = Math.max(oldestMs, nowMs - list.first.sinceMs);
        }
      }
      backlogs.add(
          new TypeBacklog(
              run.types.declared.nameOf(type), oldestMs, run.types.sinceClaimMs(type, nowMs)));
    }
    return backlogs;
  }

  /** As an archiver would name them. */
  private static String streamsOf(Event event) {
    return event.streams().isEmpty() ? Runs.nameOfNoStream(event.quarantined) : event.streams();
  }

  /** The mean size of the newest event in each stage that has them built. */
  private static long eventBytes(Run run) {
    return (long)
        Stream.concat(run.waitingLists(), Stream.of(run.gone))
            .map(list -> list.last)
            .filter(Objects::nonNull)
            .mapToLong(Event::savedBytes)
            .average()
            .orElse(0);
  }

  /**
   * The oldest claims are at the end of the list. One that an earlier owner gave may never have
   * reached its worker, unless that has renewed it.
   */
  private List<NodeReport.Overdue> overdue(Run run, long nowMs) {
    List<NodeReport.Overdue> found = new ArrayList<>();
    for (Event event = index.leased.last;
        event != null && found.size() < NodeReport.Run.MOST_NAMED;
        event = event.previous) {
      long heldMs = nowMs - (event.claimedMs == 0 ? startMs : event.claimedMs);
      if (heldMs < OVERDUE_MS) {
        break;
      } else if (event.run.equals(run)
          && event.isWithFilter()
          && (event.renewals == 0 ? event.claimedMs >= startMs : heldMs >= 2L * event.leaseMs)) {
        found.add(
            new NodeReport.Overdue(
                event.worker, event.workerName, event.number, heldMs, event.renewals > 0));
      }
    }
    return found;
  }

  /** A failover loses some log time, so the events of earlier terms may be older than they look. */
  private int[] late(Run run, long nowMs, long quietMs) {
    long sinceMs = Math.max(startMs, nowMs - STUCK_MS + 1);
    int most = run.fewerIfWide(LATE_SAMPLE);
    List<Event> sample = new ArrayList<>();
    for (Event event = run.filling.last;
        event != null && event.sinceMs >= sinceMs && sample.size() < most;
        event = event.previous) {
      if (nowMs - quietMs - event.sinceMs >= LATE_MS) {
        sample.add(event);
      }
    }
    if (sample.isEmpty() && run.timedOutWithout.length == 0) {
      return NO_COUNTS;
    }
    int[] counts = Arrays.copyOf(run.timedOutWithout, run.subdetectors());
    sample.forEach(event -> countAbsent(event, counts));
    return Arrays.stream(counts).anyMatch(count -> count > 0) ? counts : NO_COUNTS;
  }

  /**
   * Searches for the last stuck event from both ends of the list, so it walks only the shorter
   * part.
   */
  private static Optional<NodeReport.Stuck> stuck(Run run, long nowMs, boolean counted) {
    long untilMs = nowMs - STUCK_MS;
    Event oldest = run.filling.first;
    if (oldest == null || oldest.sinceMs > untilMs) {
      return Optional.empty();
    }
    Event old = oldest;
    Event young = Objects.requireNonNull(run.filling.last);
    int steps = 0;
    for (; young.sinceMs > untilMs && old.next != null && old.next.sinceMs <= untilMs; steps++) {
      old = old.next;
      young = Objects.requireNonNull(young.previous);
    }
    boolean fromBack = young.sinceMs <= untilMs;
    Event newest = fromBack ? young : old;
    int[] lacking = counted ? new int[run.subdetectors()] : NO_COUNTS;
    Event event = newest;
    for (int sampled = 0; counted && event != null && sampled < STUCK_SAMPLE; sampled++) {
      countAbsent(event, lacking);
      event = event.previous;
    }
    return Optional.of(
        new NodeReport.Stuck(
            fromBack ? run.filling.size - steps : steps + 1,
            nowMs - oldest.sinceMs,
            nowMs - newest.sinceMs,
            lacking));
  }

  /** Notes what the events lack that time out before they could be seen as stuck. */
  static void onTimingOut(Run run, List<Event> overdue, long nowMs) {
    if (nowMs - run.timedOutMs > 2 * LATE_MS || run.timedOutWithout.length == 0) {
      run.timedOutWithout = new int[run.subdetectors()];
      run.timedOutMs = nowMs;
    }
    for (Event event : overdue) {
      if (nowMs - event.sinceMs <= STUCK_MS + LATE_MS) {
        countAbsent(event, run.timedOutWithout);
      }
    }
  }

  private static void countAbsent(Event event, int[] counts) {
    BitSet leftOut = event.run.leftOut().of(event.number);
    for (int subdetector = 0; subdetector < counts.length; subdetector++) {
      counts[subdetector] += event.isAbsent(subdetector) && !leftOut.get(subdetector) ? 1 : 0;
    }
  }
}
