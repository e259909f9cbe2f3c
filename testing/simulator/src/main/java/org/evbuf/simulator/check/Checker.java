package org.evbuf.simulator.check;

import static org.evbuf.simulator.world.Violation.Rule.EVERY_EVENT_FINISHES;
import static org.evbuf.simulator.world.Violation.Rule.ONE_FENCED_CLAIM;
import static org.evbuf.simulator.world.Violation.Rule.READS_SEE_ALL_SAVED;
import static org.evbuf.simulator.world.Violation.Rule.REFUSED_NOT_DROPPED;
import static org.evbuf.simulator.world.Violation.Rule.SAVED_ONCE_ACKNOWLEDGED;

import com.google.errorprone.annotations.FormatMethod;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evbuf.checker.HistoryClock;
import org.evbuf.checker.Rules;
import org.evbuf.client.Fragment;
import org.evbuf.client.Span;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.protocol.Stages;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;

/**
 * Holds every answer that a client gets against the five promises, the moment it arrives, knowing
 * only what clients sent and got back. A call is announced as it begins, which returns the function
 * to give its result to. A <em>moment</em> is a position in that sequence of beginnings and ends.
 */
public final class Checker {
  static final long NEVER = HistoryClock.NEVER;

  /** No simulated clock runs faster than this. */
  public static final int FASTEST_CLOCK_PERCENT = 110;

  /** The little that the checker must know of the cluster. */
  public interface Groups {
    int groupOf(long run, long event);

    /** How many deleted events each group is sure to have the memory for. */
    long deletedEventsKept();

    /** The highest that a running replica of the token's group has. */
    long termOfIssuer(long token);
  }

  /** Is told what clients have learnt of payloads. */
  public interface Saves {
    /** A put was acknowledged, or a read returned the value. It may be told again. */
    default void onSaved(Key key, byte[] value, long sentUs, BooleanSupplier mayBeDeleted) {}

    default void onDeleted(Key key) {}
  }

  private final Timeline timeline;
  private final Groups groups;
  private final RefusalRules refusals;
  private final SimulatedClock clock = new SimulatedClock();
  private final Rules rules = new Rules(clock);
  private final Map<Integer, Integer> deletesByGroup = new HashMap<>();
  private final Map<Long, RunHistory> runs = new TreeMap<>();
  private final Set<Long> tokens = new HashSet<>();

  /** The groups in which a filter may have finished an event. */
  private final Set<Integer> filteredGroups = new HashSet<>();

  private final HeadStartRule headStarts;
  private final Coverage coverage;
  private Saves saves = new Saves() {};
  private long moment;
  private long lastFullMs = RunHistory.LONG_AGO_MS;

  public Checker(Timeline timeline, Groups groups, Coverage coverage) {
    this.coverage = coverage;
    this.groups = groups;
    this.timeline = timeline;
    refusals = new RefusalRules(timeline);
    headStarts = new HeadStartRule(timeline, clock, groups);
  }

  public RefusalRules refusals() {
    return refusals;
  }

  public void tell(Saves listener) {
    saves = listener;
  }

  // What excuses an answer that would otherwise be wrong.

  public void onClockJump() {
    clock.onJump(timeline.nowMs());
  }

  /** From now on the nodes' clocks may differ in their dates and speeds. */
  public void onWrongClock() {
    headStarts.onWrongClock();
  }

  public void onFull() {
    lastFullMs = timeline.nowMs();
  }

  void onShareFull(long run) {
    run(run).shareLastFullMs = timeline.nowMs();
  }

  /** It excuses some things in the runs so far, and nothing in later ones. */
  public void onSalvage() {
    for (RunHistory run : runs.values()) {
      run.salvaged = true;
      run.orders.onSalvage();
    }
  }

  public Runnable open(long run, RunSettings settings) {
    EndingRules endings = new EndingRules(settings.blocks().size(), clock, timeline::nowMs);
    RunHistory history =
        runs.computeIfAbsent(run, r -> new RunHistory(r, settings, rules, endings));
    return () -> history.knownOpenAt = Math.min(history.knownOpenAt, ++moment);
  }

  public Runnable close(long run) {
    RunHistory history = run(run);
    history.closeSent = true;
    return () -> history.knownClosedAt = Math.min(history.knownClosedAt, ++moment);
  }

  public Consumer<RunRecord> end(long run, Ending ending) {
    return run(run).endings.onSent(ending);
  }

  public Runnable change(long run, RunChange change) {
    run(run).onChangeSent(change);
    return () -> {
      if (!run(run).salvaged) {
        run(run).orders.onDone(change, ++moment);
      }
    };
  }

  public TriggerTypes typesOf(long run) {
    return run(run).settings.types();
  }

  public Stages stagesOf(long run) {
    return run(run).settings.stages();
  }

  /** Only for a run that is known to be closed. The result is its ledger afterwards. */
  public Consumer<Ledger> discard(long run) {
    RunHistory history = run(run);
    history.discardSent = true;
    for (EventHistory event : history.events()) {
      countDelete(event);
      event.onDiscardSent(++moment, timeline.nowMs());
    }
    return ledger -> {
      require(
          ledger.held() == ledger.kept() + ledger.quarantined(),
          EVERY_EVENT_FINISHES,
          "run %d is discarded, yet has %s",
          run,
          ledger);
      history.knownDiscardedAt = Math.min(history.knownDiscardedAt, ++moment);
      history.events().forEach(event -> event.onKnownDiscarded(moment));
    };
  }

  private void countDelete(EventHistory event) {
    if (event.firstDeleteSentMs() == NEVER) {
      deletesByGroup.merge(groups.groupOf(event.run, event.event), 1, Integer::sum);
    }
  }

  public void mark(long run, long firstEvent, long lastEvent) {
    run(run).onMarkSent(firstEvent, lastEvent);
  }

  public void leaveOut(long run, int subdetector) {
    run(run).onLeaveOutSent(subdetector);
  }

  // Puts.

  public Consumer<Answer> put(Key key, byte[] bytes) {
    return put(key, "", bytes);
  }

  public Consumer<Answer> put(Key key, String type, byte[] bytes) {
    TriggerTypes types = run(key.run()).settings.types();
    if (!types.admit(types.numberOf(type), key.subdetector())) {
      return answer ->
          require(
              answer == Answer.INVALID || answer == Answer.NO_MAJORITY,
              SAVED_ONCE_ACKNOWLEDGED,
              "%s is outside type '%s', yet got %s",
              key,
              type,
              answer);
    }
    TypeHistory history = run(key.run()).event(key.event()).type;
    history.onSent(type);
    Consumer<Answer> ofValue = putValue(key, bytes);
    return answer -> {
      ofValue.accept(answer);
      switch (answer) {
        case SAVED, CONFLICT -> history.onShown(type);
        case WRONG_TYPE -> history.onToldWrong(type);
        case FULL, NO_MAJORITY, EVENT_CLOSED, RUN_CLOSED -> history.onRefused(type);
        default -> {}
      }
    };
  }

  private Consumer<Answer> putValue(Key key, byte[] bytes) {
    RunHistory run = run(key.run());
    EventHistory event = run.event(key.event());
    KeyHistory history = event.keys.get(key.subdetector());
    KeyHistory.Value value = history.onSent(bytes);
    history.firstSentUs = Math.min(history.firstSentUs, timeline.nowUs());
    long sentAt = ++moment;
    boolean tooLate =
        (run.knownClosedAt < sentAt
                || run.blocks.shutOut(key.event())
                || run.endings.shutOut(key.event()))
            && !history.storedByAnotherCall(value);
    return answer -> {
      switch (answer) {
        case SAVED -> {
          require(!tooLate, SAVED_ONCE_ACKNOWLEDGED, "%s was saved in a closed run or block", key);
          onStored(key, bytes);
        }
        case CONFLICT -> history.onConflict(value);
        case UNKNOWN -> {}
        case FULL -> {
          require(
              !history.storedBefore(sentAt) || run.salvaged,
              SAVED_ONCE_ACKNOWLEDGED,
              "%s is saved, yet a put of it got FULL",
              key);
          history.onRefused(value);
        }
        case NO_MAJORITY, WRONG_TYPE -> history.onRefused(value);
        // An earlier send of this very call may have stored it.
        case FINISHED ->
            require(
                mayBeForgotten(event), SAVED_ONCE_ACKNOWLEDGED, "%s got FINISHED too soon", key);
        case TOO_LATE, EVENT_CLOSED, RUN_CLOSED -> onTooLate(run, event, key, value, answer);
        default -> require(run.knownOpenAt > sentAt, REFUSED_NOT_DROPPED, "%s got %s", key, answer);
      }
    };
  }

  private void onStored(Key key, byte[] bytes) {
    EventHistory event = run(key.run()).event(key.event());
    KeyHistory history = event.keys.get(key.subdetector());
    history.onStored(bytes, ++moment);
    PartialRules partial = new PartialRules(run(key.run()).settings);
    saves.onSaved(
        key, bytes, history.firstSentUs, () -> partial.mayBeGone(event, key.subdetector()));
  }

  private void onTooLate(
      RunHistory run, EventHistory event, Key key, KeyHistory.Value value, Answer answer) {
    if (answer == Answer.TOO_LATE && mayBeForgotten(event)) {
      return;
    }
    // A closed and drained run keeps only the span of its events, so it can't tell its gaps.
    require(
        answer == Answer.EVENT_CLOSED || run.mayShutOut(key.event()),
        SAVED_ONCE_ACKNOWLEDGED,
        "%s got %s too soon",
        key,
        answer);
    KeyHistory history = event.keys.get(key.subdetector());
    history.onRefused(value);
    history.onAbsentForGood();
  }

  // Reads.

  /** The result is every page of a read that ended without an error. */
  public Consumer<List<Fragment>> read(long run, Span span, Selection selection) {
    long sentAt = ++moment;
    return fragments -> {
      ReadRules read = new ReadRules(run(run), span, selection);
      read.requireCurrent(accept(read, fragments), sentAt, rules);
    };
  }

  private Set<Key> accept(ReadRules read, List<Fragment> fragments) {
    Set<Key> keys = read.keysOf(fragments);
    fragments.forEach(
        each -> onStored(new Key(read.run().run, each.event(), each.subdetector()), each.value()));
    return keys;
  }

  // Claims.

  /** The result is each grant, if any. */
  public Consumer<Grant> claim(Queue queue, int leaseMs) {
    return claim(queue, "", leaseMs, false);
  }

  /** A claim {@code byNumber} doesn't wait for the event's back-off. */
  public Consumer<Grant> claim(Queue queue, String stageName, int leaseMs, boolean byNumber) {
    long askedAt = ++moment;
    long askedMs = timeline.nowMs();
    return grant -> {
      RunHistory run = run(grant.run());
      EventHistory event = run.event(grant.event());
      event.require(
          grant.token() > 0 && tokens.add(grant.token()), "token %d is not new", grant.token());
      event.require(
          run.explains(grant, lastFullMs, durationMs -> mayHaveFilledFor(event, durationMs)),
          "nothing explains %s",
          grant.incomplete());
      event.require(
          run.salvaged || askedAt < run.knownEndedAt.getOrDefault(queue, NEVER),
          "claimed after its run had ended");
      boolean tried = grant.filterAttempts() >= run.quarantineAfter;
      event.require(
          queue == Queue.KEPT || askedAt < run.knownDiscardedAt, "claimed after its run's discard");
      event.require(!grant.quarantined() || (tried && queue == Queue.KEPT), "quarantined early");
      event.require(
          !grant.quarantined()
              || grant.filterAttempts() > 160
              || filteredGroups.contains(groups.groupOf(grant.run(), grant.event()))
              || (!filteredGroups.isEmpty()
                  && grant.filterAttempts() >= Math.max(10, 2 * run.quarantineAfter)),
          "quarantined by workers that finish nothing");
      event.type.onShown(grant.type());
      TriggerTypes types = run.settings.types();
      event.require(
          grant.triggerType().equals(types.numbered(types.numberOf(grant.type())))
              && Lease.gaps(grant).allMatch(grant::readsOut),
          "it is said to have other subdetectors than its type");
      event.require(
          Lease.gaps(grant).count() < event.ownKeys().count() || run.salvaged,
          "claimable with no fragment");
      for (int subdetector = 0; subdetector < event.keys.size(); subdetector++) {
        if (Lease.lacks(grant, subdetector) || !grant.readsOut(subdetector)) {
          event.keys.get(subdetector).onAbsentForGood();
        } else {
          event.require(
              event.keys.get(subdetector).mayBeStored(),
              "claimable without fragment %d",
              subdetector);
        }
      }
      int stage =
          queue == Queue.KEPT
              ? Stages.ARCHIVE
              : stageName.isEmpty() ? 0 : run.settings.stages().names().indexOf(stageName);
      event.require(stage >= 0, "its run has no stage %s", stageName);
      event.require(!run.orders.heldBefore(stage, askedAt), "claimed in a stage that is held");
      if (queue == Queue.READY) {
        requireClaimAfter(run, event, grant);
      }
      Lease lease = new Lease(grant, queue, stage, leaseMs, askedAt, askedMs, ++moment);
      new PartialRules(run.settings).check(event, grant, run.salvaged);
      event.onGranted(lease);
      Lease before = event.before(lease);
      if (before != null) {
        requireMayHaveEnded(event, before);
        if (!byNumber) {
          requireBackOff(event, before, lease);
        }
      }
    };
  }

  private boolean mayHaveFilledFor(EventHistory event, long durationMs) {
    return clock.mayHavePassed(event.firstSentMs(), timeline.nowMs(), durationMs);
  }

  private void requireClaimAfter(RunHistory run, EventHistory event, Grant grant) {
    for (KeyHistory key : event.ownKeys().toList()) {
      event.require(
          Lease.lacks(grant, key.key.subdetector())
              || clock.mayHavePassed(
                  key.firstSentUs / 1000, timeline.nowMs(), run.settings.stages().claimAfterMs()),
          "claimed within its claim-after time");
    }
  }

  /**
   * A filter's claim that names no run. The result is each grant, if any. It may pass older events
   * only if its own group has meanwhile passed over its backlog.
   */
  public Consumer<Grant> claimOfAnyRun() {
    long askedAt = ++moment;
    long askedMs = timeline.nowMs();
    long passedBefore = coverage.count(CoverageMark.BACKLOG_PASSED);
    return grant -> {
      RunHistory run = run(grant.run());
      if (grant.filterAttempts() == 1 && !run.salvaged) {
        headStarts.onFirstClaim(run.event(grant.event()), grant, run.settings, run.orders);
      }
      if (!coverage.passedBacklogSince(groups.groupOf(grant.run(), grant.event()), passedBefore)) {
        headStarts.onFreeChoice(grant, run.settings, askedAt, askedMs);
      }
    };
  }

  private void requireBackOff(EventHistory event, Lease before, Lease lease) {
    long failures = run(event.run).salvaged ? 0 : event.failuresBefore(lease);
    if (failures >= 2
        && !before.mayHave(Action.Kind.GIVE_BACK)
        && !event.mayHaveBeenTakenBack(before)) {
      long leastMs = Math.min(15_000, 25L << Math.min(failures - 2, 16));
      event.require(
          clock.mayHavePassed(before.runsFromMs, timeline.nowMs(), leastMs),
          "no back-off after %d failures",
          failures);
    }
  }

  /** The grants of one claim, after each has been checked by itself. */
  public void onBatch(Queue queue, List<Grant> grants) {
    if (queue == Queue.READY
        && grants.size() > 1
        && grants.stream().noneMatch(grant -> run(grant.run()).salvaged)) {
      for (Grant grant : grants) {
        EventHistory event = run(grant.run()).event(grant.event());
        event.require(
            event.failuresBefore(event.lease(grant.token())) < 2, "a suspect came in a batch");
      }
    }
  }

  /** The fragments that came with a claim, or from a read with its token. */
  public void onFragments(Grant grant, Selection selection, List<Fragment> fragments) {
    Span span = Span.ofEvents(grant.event(), grant.event());
    accept(new ReadRules(run(grant.run()), span, selection), fragments);
    long owed =
        IntStream.range(0, grant.subdetectors())
            .filter(
                s ->
                    selection.includes(s)
                        && grant.readsOut(s)
                        && !Lease.lacks(grant, s)
                        && !PartialRules.isFreed(grant, s))
            .count();
    String event = run(grant.run()).event(grant.event()).toString();
    require(
        fragments.size() == owed,
        READS_SEE_ALL_SAVED,
        "%s: %d fragments of %d",
        event,
        fragments.size(),
        owed);
  }

  /** A read with a claim's token. */
  public Consumer<Answer> fencedRead(Grant grant) {
    EventHistory event = run(grant.run()).event(grant.event());
    Lease lease = event.lease(grant.token());
    long sentAt = ++moment;
    return answer -> {
      if (answer == Answer.OK) {
        event.requireCurrent(lease, sentAt, "a read");
      } else if (answer == Answer.STALE_TOKEN) {
        onStale(event, lease);
      }
    };
  }

  public Consumer<Answer> act(Grant grant, Action.Kind kind) {
    EventHistory event = run(grant.run()).event(grant.event());
    Lease lease = event.lease(grant.token());
    long sentAt = ++moment;
    long sentMs = timeline.nowMs();
    boolean finishing = kind.finishes();
    if (finishing && lease.queue == Queue.READY) {
      filteredGroups.add(groups.groupOf(event.run, event.event));
    }
    boolean repeatsWinner = lease.endedBy == kind && finishing;
    if (kind == Action.Kind.DELETE) {
      countDelete(event);
    }
    // A claim's verdicts take effect in order, so any may wait for the room of a keep.
    boolean needsRoom =
        kind.handsOn()
            || (kind != Action.Kind.RENEW
                && (lease.mayHave(Action.Kind.KEEP) || lease.mayHave(Action.Kind.PASS)));
    event.onSent(lease, kind, sentAt, sentMs);
    return answer -> {
      if (answer == Answer.OK) {
        event.onAccepted(lease, kind, sentAt, ++moment);
        if (kind == Action.Kind.DELETE && !lease.mayBeOverruled) {
          event.keys.forEach(history -> saves.onDeleted(history.key));
        }
        lease.runsFromMs =
            kind == Action.Kind.RENEW ? Math.max(lease.runsFromMs, sentMs) : lease.runsFromMs;
      } else if (answer == Answer.STALE_TOKEN) {
        event.require(!repeatsWinner, "the winning %s could not be repeated", kind);
        lease.onRefused(kind);
        onStale(event, lease);
      } else if (answer == Answer.FINISHED) {
        // An earlier send of this very call may have won.
        event.require(finishing && mayBeForgotten(event), "%s got FINISHED too soon", kind);
        lease.knownEnded(++moment);
      } else if (answer != Answer.UNKNOWN) {
        event.require(
            answer == Answer.NO_MAJORITY || answer == Answer.FULL, "%s got %s", kind, answer);
        if (answer == Answer.FULL && !needsRoom) {
          refusals.onFull(event, kind, sentMs);
        }
        lease.onRefused(kind);
      }
    };
  }

  private void onStale(EventHistory event, Lease lease) {
    requireMayHaveEnded(event, lease);
    lease.knownEnded(++moment);
  }

  private void requireMayHaveEnded(EventHistory event, Lease lease) {
    boolean mayHaveEnded =
        run(event.run).salvaged
            || event.mayHaveBeenTakenBack(lease)
            || (lease.queue == Queue.READY && run(event.run).discardSent)
            || (lease.queue == Queue.KEPT
                && run(event.run).orders.mayKeep(event.event)
                && !lease.grant.streams().contains(Decisions.SPAN))
            || rules.mayHaveEnded(lease, timeline.nowMs());
    event.require(mayHaveEnded, "token %d was withdrawn before its lease ran out", lease.token());
  }

  /** Whether the event's retry window can have ended, by time or by the cap on memory. */
  private boolean mayBeForgotten(EventHistory event) {
    int deletes = deletesByGroup.getOrDefault(groups.groupOf(event.run, event.event), 0);
    return rules.mayBeForgotten(
        run(event.run).settings,
        event.firstDeleteSentMs(),
        timeline.nowMs(),
        deletes > groups.deletedEventsKept());
  }

  // Bookkeeping.

  public Consumer<Optional<HeldEvent.Holder>> takeBack(long run, long event) {
    EventHistory history = run(run).event(event);
    history.onTakeBackSent();
    return ended -> {
      history.onTakeBackAnswered(timeline.nowMs());
      ended.ifPresent(holder -> history.onTakenBack(holder.token(), ++moment));
    };
  }

  public Consumer<SpanLedger> ledger(long run, long firstEvent, long lastEvent) {
    long sentAt = ++moment;
    return ledger -> {
      if (!run(run).salvaged) {
        SpanRules.check(run(run).events(firstEvent, lastEvent), sentAt, ledger);
      }
    };
  }

  public Runnable closeBlock(long run, long block) {
    return run(run).blocks.onCloseSent(block);
  }

  public Consumer<BlockLedger> blockLedger(long run, long block) {
    var check = run(run).blocks.onAsked(block, ++moment);
    return ledger -> {
      if (!run(run).salvaged) {
        check.accept(ledger, ++moment);
      }
    };
  }

  /** The result is whether the run has ended for the queue's workers. */
  public Consumer<Boolean> hasEnded(long run, Queue queue) {
    RunHistory history = run(run);
    return ended -> {
      if (ended) {
        require(
            history.closeSent || history.endings.runMayBeClosed(),
            Violation.Rule.EVERY_EVENT_FINISHES,
            "run %d ended unclosed",
            run);
        history.knownEndedAt.putIfAbsent(queue, ++moment);
      }
    };
  }

  // The end.

  /** The saved events that no worker can have deleted. */
  public List<String> unfinished() {
    return unfinished(EventHistory::saved);
  }

  /** Of those, the complete ones whose fragments were all sent by then, and pass the test. */
  public List<String> unfinishedComplete(long sentBeforeUs, Predicate<Key> test) {
    return unfinished(
        event ->
            event
                .ownKeys()
                .allMatch(
                    key ->
                        key.storedBefore(NEVER)
                            && key.firstSentUs < sentBeforeUs
                            && test.test(key.key)));
  }

  private List<String> unfinished(Predicate<EventHistory> test) {
    return runs.values().stream()
        .flatMap(run -> run.events().stream())
        .filter(event -> !event.mayBeDeleted() && test.test(event))
        .map(EventHistory::toString)
        .toList();
  }

  /** The ledger of a closed and drained run, which must count each event once. */
  public void onFinalLedger(long run, Ledger ledger) {
    long saved = run(run).events().stream().filter(EventHistory::saved).count();
    long mayBeDeleted = run(run).events().stream().filter(EventHistory::mayBeDeleted).count();
    boolean adds =
        ledger.begun()
            == ledger.deleted()
                + ledger.archived()
                + (run(run).discardSent ? ledger.discarded() : 0);
    boolean fits = saved <= ledger.begun() && ledger.begun() <= mayBeDeleted;
    require(
        ledger.types().stream()
                .map(Ledger.OfType::name)
                .toList()
                .equals(run(run).settings.types().names())
            && (ledger.types().isEmpty()
                || ledger.types().stream().mapToLong(Ledger.OfType::finished).sum()
                    == ledger.begun()),
        EVERY_EVENT_FINISHES,
        "the types of run %d don't add up in %s",
        run,
        ledger);
    require(
        adds && fits,
        EVERY_EVENT_FINISHES,
        "run %d saved %d events, but has %s",
        run,
        saved,
        ledger);
  }

  public long savedEvents() {
    return runs.values().stream()
        .flatMap(run -> run.events().stream())
        .filter(EventHistory::saved)
        .count();
  }

  private RunHistory run(long run) {
    RunHistory history = runs.get(run);
    if (history == null) {
      throw new Violation(ONE_FENCED_CLAIM, "run %d was never opened", run);
    }
    return history;
  }

  @FormatMethod
  private static void require(
      boolean holds, Violation.Rule rule, String format, Object... arguments) {
    if (!holds) {
      throw new Violation(rule, format, arguments);
    }
  }
}
