package org.evbuf.monitor;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evbuf.monitor.Stage.State;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.RecentCounts.Passage;
import org.evbuf.protocol.RecentCounts.StageId;

/**
 * Judges each stage by its own waits and rates. Workers take the oldest events of any run, so the
 * runs that they attend to are judged together.
 */
final class StageSurvey {
  /** Events that are ready for this long are a backlog, and no longer just in passing. */
  static final long BACKLOG_AFTER_MS = 2_000;

  static final long UNARCHIVED_AFTER_MS = 30_000;

  /** Rates are about as old as a new backlog, so only by now do they show why it began. */
  private static final long SLOW_AFTER_MS = 2 * BACKLOG_AFTER_MS;

  /** Fewer may be bad events that healthy workers have left over, and that go into quarantine. */
  private static final int LEAST_FAILING = 10;

  /** A worker waits between its failures. One that has claimed nothing for longer is gone. */
  private static final long FAILING_WORKERS_PAUSE_MS = 30_000;

  /** One run's events in one stage. */
  private record Queue(Summary.Run run, Summary.Backlog backlog, StageId id) {
    boolean isArchive() {
      return backlog.stage().equals(Stage.ARCHIVE);
    }

    /** The types that wait while filters take younger events of the same run. */
    List<String> unattendedTypes() {
      return isArchive() || backlog.held() ? List.of() : StageSurvey.unattendedTypes(run);
    }

    long waiting() {
      long delayed = id.stage() == 0 ? RoomFindings.delayed(run) : 0;
      // Unlike the ledger, the backlog counts a group twice just after it has changed its owner.
      long events =
          isArchive() ? backlog.events() : Math.min(backlog.events(), ledgerOfStage().ready());
      return Math.max(0, events - delayed - readyOf(run, unattendedTypes()));
    }

    long oldestMs() {
      return unattendedTypes().isEmpty()
          ? backlog.oldestMs()
          : Math.min(backlog.oldestMs(), oldestOfAttendedTypeMs(run));
    }

    long claimed() {
      Ledger ledger = run.ledger();
      if (isArchive()) {
        return Math.max(0, ledger.kept() + ledger.quarantined() - backlog.events());
      }
      return ledgerOfStage().claimed();
    }

    private Ledger.Stage ledgerOfStage() {
      Ledger ledger = run.ledger();
      return ledger.stages().isEmpty()
          ? new Ledger.Stage("", ledger.ready(), ledger.claimed())
          : ledger.stages().get(id.stage());
    }
  }

  /** The queues that are judged together. Each run has its own hold. */
  private record Pool(String stage, State state, Optional<Long> heldRun) {}

  private record Flow(Series in, Series out) {
    double outRate() {
      return out.stoppedDespite(in) ? 0 : out.rate();
    }

    /** How fast the backlog shrinks, or 0 if that may be chance. */
    double gain() {
      return outRate() > (1 + Survey.LEAST_GROWTH) * in.rate() ? outRate() - in.rate() : 0;
    }
  }

  private final List<Queue> queues;
  private final long archiveQueues;

  /** By stage, the longest wait in any run whose events its workers claim. */
  private final Map<String, Long> attendedMs;

  private final Traffic traffic;
  private final boolean counted;
  private final boolean heldUp;

  /** {@code heldUp} is whether the cluster itself has just kept workers from their events. */
  StageSurvey(ClusterMap map, List<Summary.Run> runs, Traffic traffic, boolean heldUp) {
    this.traffic = traffic;
    this.heldUp = heldUp;
    counted = map.level() >= NodeReport.FLOW_LEVEL;
    queues =
        runs.stream()
            .flatMap(run -> run.backlogs().stream().map(backlog -> queueOf(map, run, backlog)))
            .toList();
    archiveQueues = queues.stream().filter(Queue::isArchive).count();
    attendedMs =
        queues.stream()
            .map(Queue::backlog)
            .filter(each -> !each.held() && each.unclaimedMs() < BACKLOG_AFTER_MS)
            .collect(toMap(Summary.Backlog::stage, Summary.Backlog::oldestMs, Math::max));
  }

  private static Queue queueOf(ClusterMap map, Summary.Run run, Summary.Backlog backlog) {
    int stage = map.run(run.run()).orElseThrow().settings().stages().numberOf(backlog.stage());
    return new Queue(run, backlog, new StageId(run.run(), stage));
  }

  /** The worst first. */
  List<Stage> stages() {
    return queues.stream()
        .collect(groupingBy(this::poolOf, LinkedHashMap::new, toList()))
        .entrySet()
        .stream()
        .map(pool -> describe(pool.getKey(), pool.getValue()))
        .sorted(Comparator.comparing(Stage::state))
        .toList();
  }

  private Pool poolOf(Queue queue) {
    Summary.Backlog backlog = queue.backlog;
    if (backlog.held()) {
      return new Pool(backlog.stage(), State.HELD, Optional.of(queue.id.run()));
    }
    State state = State.OK;
    if (!queue.isArchive() && !heldUp) {
      state = isFailing(backlog) ? State.FAILING : isUnclaimed(queue) ? State.UNCLAIMED : State.OK;
    }
    return new Pool(backlog.stage(), state, Optional.empty());
  }

  /** Such events back off, so they show in no queue's age. */
  private static boolean isFailing(Summary.Backlog backlog) {
    return backlog.failing() >= LEAST_FAILING && backlog.unclaimedMs() < FAILING_WORKERS_PAUSE_MS;
  }

  /** Its workers may only be between two batches, or busy with another run's older events. */
  private boolean isUnclaimed(Queue queue) {
    Summary.Backlog backlog = queue.backlog;
    return backlog.unclaimedMs() >= BACKLOG_AFTER_MS
        && flowOf(List.of(queue)).map(flow -> flow.outRate() == 0).orElse(true)
        && attendedMs.getOrDefault(backlog.stage(), -1L) < backlog.oldestMs();
  }

  /** Below level 15 the whole cluster's counts must do, which they can only if these are all. */
  private Optional<Flow> flowOf(List<Queue> some) {
    boolean archive = some.get(0).isArchive();
    if (some.stream().anyMatch(queue -> !queue.unattendedTypes().isEmpty())) {
      return Optional.empty();
    } else if (counted) {
      List<StageId> ids = some.stream().map(Queue::id).toList();
      return Optional.of(
          new Flow(traffic.series(ids, Passage.ENTERED), traffic.series(ids, Passage.LEFT)));
    }
    boolean all = some.size() == (archive ? archiveQueues : queues.size() - archiveQueues);
    return all ? Optional.of(ofCluster(archive)) : Optional.empty();
  }

  private Flow ofCluster(boolean archive) {
    return archive
        ? new Flow(traffic.series(Count.KEPT, Count.QUARANTINED), traffic.series(Count.ARCHIVED))
        : new Flow(traffic.series(Count.BUILT), traffic.series(Count.DELETED, Count.KEPT));
  }

  private Stage describe(Pool pool, List<Queue> some) {
    long waiting = some.stream().mapToLong(Queue::waiting).sum();
    long claimed = some.stream().mapToLong(Queue::claimed).sum();
    long oldestMs = some.stream().mapToLong(Queue::oldestMs).max().orElseThrow();
    Optional<Flow> flow = flowOf(some);
    State state = pool.state;
    if (state == State.OK && !heldUp) {
      boolean served = some.stream().anyMatch(queue -> queue.backlog.served());
      state =
          pool.stage.equals(Stage.ARCHIVE)
              ? judgeArchive(flow, oldestMs)
              : flow.map(known -> judge(known, waiting, claimed, oldestMs, served))
                  .orElseGet(() -> judgeWithoutRates(waiting, oldestMs, served));
    }
    return new Stage(
        pool.stage,
        some.stream().map(queue -> queue.id.run()).toList(),
        state,
        waiting,
        claimed,
        oldestMs,
        flow.map(known -> Traffic.tenths(known.in.rate())).orElse(null),
        flow.map(known -> Traffic.tenths(known.outRate())).orElse(null),
        state == State.DRAINING
            ? flow.map(known -> Math.round(waiting / known.gain())).orElse(-1L)
            : -1);
  }

  /** An archiver holds its events until their file is whole, so its rate comes in bursts. */
  private static State judgeArchive(Optional<Flow> flow, long oldestMs) {
    if (oldestMs < UNARCHIVED_AFTER_MS) {
      return State.OK;
    }
    return flow.filter(known -> known.gain() > 0).isPresent() ? State.DRAINING : State.BEHIND;
  }

  private State judge(Flow flow, long waiting, long claimed, long oldestMs, boolean served) {
    boolean starting = flow.out.resuming() || (served && flow.out.sum(Series.SECONDS) == 0);
    if (flow.outRate() == 0 && !starting) {
      // A claim ends an event's wait even if it comes to nothing, so their number has to tell.
      int seconds = traffic.total(Count.FAILED_CLAIMS) > 0 ? Survey.LATELY_S : Series.SECONDS;
      boolean piledUp = !flow.in.pausedWithin(seconds) && waiting + claimed > flow.in.sum(seconds);
      return oldestMs >= BACKLOG_AFTER_MS || piledUp ? State.UNFINISHED : State.OK;
    } else if (!isBacklog(waiting, oldestMs, flow.in.rate())) {
      return State.OK;
    }
    return starting ? State.BEHIND : flow.gain() > 0 ? State.DRAINING : State.SLOW;
  }

  private State judgeWithoutRates(long waiting, long oldestMs, boolean served) {
    Flow farm = ofCluster(false);
    if (!served && oldestMs >= BACKLOG_AFTER_MS) {
      return State.UNFINISHED;
    } else if (!isBacklog(waiting, oldestMs, farm.outRate())) {
      return State.OK;
    }
    return farm.gain() > 0 ? State.DRAINING : State.BEHIND;
  }

  /** A few old events are none. */
  private static boolean isBacklog(long waiting, long oldestMs, double perSecond) {
    return oldestMs >= SLOW_AFTER_MS && 1000.0 * waiting >= BACKLOG_AFTER_MS * perSecond;
  }

  /** The types that wait while filters take younger events of the same run, in all its stages. */
  static List<String> unattendedTypes(Summary.Run run) {
    boolean attended =
        run.backlogs().stream()
            .filter(each -> !each.held() && !each.stage().equals(Stage.ARCHIVE))
            .allMatch(each -> each.unclaimedMs() < BACKLOG_AFTER_MS && !isFailing(each));
    long servedMs = oldestOfAttendedTypeMs(run);
    return run.types().stream()
        .filter(type -> attended && type.unclaimedMs() - SLOW_AFTER_MS >= servedMs)
        .map(Summary.Type::name)
        .toList();
  }

  private static long oldestOfAttendedTypeMs(Summary.Run run) {
    return run.types().stream()
        .filter(type -> type.unclaimedMs() < BACKLOG_AFTER_MS)
        .mapToLong(Summary.Type::oldestMs)
        .max()
        .orElse(Long.MAX_VALUE);
  }

  static long readyOf(Summary.Run run, List<String> types) {
    return run.ledger().types().stream()
        .filter(type -> types.contains(type.name()))
        .mapToLong(Ledger.OfType::ready)
        .sum();
  }
}
