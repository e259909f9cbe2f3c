package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.Stages;
import org.evbuf.protocol.Tokens;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Invariant;

/** Applies claims and what becomes of them. A token is checked in the same step as its effect. */
final class Claims {
  /** What a failed claim leads to. An entry is applied by the rules that it was written under. */
  enum Rules {
    /** Formats 1 and 2: only a filter's expiry counts, and nothing backs off. */
    UNSTAMPED,
    CURRENT
  }

  /** What it would say of a suspect if its claim failed. */
  enum Evidence {
    NONE,
    PROVEN,
    DOUBTED
  }

  private static final int MOMENTS_PER_MS = 1_000;

  private final EventIndex index;
  private final int group;
  private long claimMoment = LastFailure.NEVER;

  Claims(EventIndex index, int group) {
    this.index = index;
    this.group = group;
  }

  void claim(Command.Claim claim, Evidence evidence) {
    claimMoment = Math.max(claimMoment + 1, MOMENTS_PER_MS * index.clockMs.localMs());
    for (Event event : stillOffered(index, claim)) {
      // Only an owner with the current state proposes claims, and it names a waiting event once.
      Invariant.check(event.state == EventState.WAITING, "a claim of an event that isn't waiting");
      grant(event, claim, evidence);
    }
    index.snapshot.touch(index.counters);
  }

  /**
   * A claim may follow its run's discard or a kept span's step in the log, if it was proposed
   * before that was applied.
   */
  static List<Event> stillOffered(EventIndex index, Command.Claim claim) {
    List<Event> offered = new ArrayList<>(claim.events().size());
    for (Command.Key key : claim.events()) {
      Run run = Objects.requireNonNull(index.runs.get(key.run()));
      if (claim.queue() == Queue.KEPT || !run.discarding) {
        Event event = Objects.requireNonNull(run.events.get(key.event()), "a claim of no event");
        if (event.queue() == claim.queue()) {
          offered.add(event);
        }
      }
    }
    return offered;
  }

  private void grant(Event event, Command.Claim claim, Evidence evidence) {
    if (claim.queue() == Queue.READY) {
      event.run.claimedMs = index.counters.timeMs;
      event.run.types.onClaimedByFilter(event, index.counters.timeMs);
    }
    event.run.stageClaimedMs[event.stage] = index.counters.timeMs;
    index.snapshot.touch(event);
    event.token = index.counters.nextToken(group);
    event.claimMoment = claimMoment;
    event.workerProven = evidence == Evidence.PROVEN;
    if (evidence == Evidence.DOUBTED) {
      event.failures = event.failures.unconfirmed();
    }
    event.worker = claim.worker();
    // All of a worker's events share one copy, so the name adds nothing to their heap.
    event.workerName = claim.name().intern();
    event.leaseMs = claim.leaseMs();
    event.renewals = 0;
    event.claimedMs = index.counters.timeMs;
    event.outlastedLease = false;
    startLease(event);
    event.filterAttempts += event.isKept() ? 0 : 1;
    event.laterAttempts += event.stage == 0 ? 0 : 1;
    index.swap(event, EventState.CLAIMED);
  }

  private void startLease(Event event) {
    event.dueMs = index.counters.timeMs + event.leaseMs;
    // The owner counts from now, so that a slow commit takes nothing from the worker's time.
    event.deadlineMs = index.clockMs.getAsLong() + event.leaseMs;
    index.earliestDeadlineMs = Math.min(index.earliestDeadlineMs, event.deadlineMs);
  }

  /** {@code borrowed} is whether the result takes its room from its stage's reserve. */
  Answer act(Action action, byte[] result, boolean borrowed, Rules rules) {
    Event event = index.find(action.run(), action.event());
    if (action.token() == 0) {
      return Answer.STALE_TOKEN;
    }
    if (event == null) {
      // The token that finished the event is forgotten with it, so this may be a repeat. Unlike a
      // put, a claim's token shows that its event did begin.
      Run run = index.runs.get(action.run());
      boolean ours = Tokens.mayBeOf(action.token(), index.counters.tokenTag, group);
      return action.kind().finishes() && ours && run != null && run.forgot(action.event())
          ? Answer.FINISHED
          : Answer.STALE_TOKEN;
    }
    if (action.token() != event.token) {
      boolean repeated = event.wasEndedBy(action.kind(), action.token());
      event.outlastedLease |= !repeated && action.kind().finishes();
      return repeated ? Answer.OK : Answer.STALE_TOKEN;
    }
    if (!action.queues().has(event.queue())) {
      return Answer.DENIED;
    }
    if (action.kind().handsOn() && stageAfter(event, action) == Stages.NONE) {
      return Answer.INVALID;
    }
    index.snapshot.touch(event);
    if (action.kind().finishes()) {
      event.run.onServed(event.stage, index.counters.timeMs);
      if (event.isSetAside()) {
        event.run.results.onRetried(event.stage, Decision.extraBytes(action.stream(), result));
      }
    }
    switch (action.kind()) {
      case RENEW -> renew(event);
      case RELEASE -> {
        event.run.setFailures(event, event.failures, true);
        if (rules == Rules.CURRENT) {
          fail(event);
        } else {
          requeue(event);
        }
      }
      case GIVE_BACK -> requeue(event);
      case DELETE -> delete(event);
      case KEEP, PASS -> handOn(event, action, result, borrowed);
    }
    return Answer.OK;
  }

  /** Whether the action names the event's claim, and may act on it. */
  static boolean reaches(Action action, Event event) {
    return event.token != 0 && event.token == action.token() && action.queues().has(event.queue());
  }

  /**
   * The stage that a keep or a pass asks for, or {@link Stages#NONE} if there is no such later one.
   */
  static int stageAfter(Event event, Action action) {
    if (action.kind() == Action.Kind.PASS) {
      return event.run.stages().after(event.stage, action.stream());
    }
    return event.isKept() ? Stages.NONE : Stages.ARCHIVE;
  }

  /** Returns whether the lease was still the one named. */
  boolean expire(Command.Lease lease, Rules rules) {
    Event event = index.find(lease.key().run(), lease.key().event());
    if (event == null || event.token != lease.token() || event.renewals != lease.renewals()) {
      return false;
    }
    index.snapshot.touch(event);
    event.run.setFailures(event, event.failures, false);
    if (rules == Rules.CURRENT) {
      fail(event);
    } else {
      expireUnstamped(event);
    }
    return true;
  }

  /** The claim was released or ran out. The event backs off, or filters give up on it. */
  private void fail(Event event) {
    boolean filtering = event.isWithFilter();
    index.count(RecentCounts.Count.FAILED_CLAIMS, filtering ? 1 : 0);
    event.run.setFailures(
        event,
        filtering
            ? event.failures.plus(event.worker, event.token, event.workerProven)
            : event.failures.plusArchiver(),
        event.released);
    if (filtering) {
      if (event.failures.count() == 1) {
        index.provenWorkers.onFirstFailure(event);
        index.firstFailures.add(event);
      }
      index.lastFailure.onFailed(event, quarantineAfter(event), index.clockMs.localMs());
      if (event.failures.exhausted(quarantineAfter(event))) {
        quarantine(event);
        return;
      }
    }
    long token = event.token;
    requeue(event);
    int delayMs = Backoff.delayMs(event.failures.count(), token);
    if (delayMs > 0) {
      CoverageMark.BACKED_OFF.reached();
      index.delay(event, delayMs);
    }
  }

  private void expireUnstamped(Event event) {
    if (event.isWithFilter()) {
      event.run.setFailures(event, event.failures.plusUnstampedExpiry(event.worker), false);
      if (event.failures.confirmed() && event.failures.count() >= quarantineAfter(event)) {
        quarantine(event);
        return;
      }
    }
    requeue(event);
  }

  private static int quarantineAfter(Event event) {
    return event.run.config().settings().quarantineAfter();
  }

  private void quarantine(Event event) {
    CoverageMark.QUARANTINED.reached();
    index.count(RecentCounts.Count.QUARANTINED, 1);
    event.run.count(event, -1);
    event.quarantined = true;
    event.run.count(event, 1);
    endClaim(event);
    index.moveOn(event, Stages.ARCHIVE);
  }

  private void renew(Event event) {
    event.renewals++;
    startLease(event);
  }

  private void requeue(Event event) {
    if (event.verdictRefused && !event.isSetAside()) {
      event.run.count(event, -1);
      event.claimsWithoutRoom++;
      event.run.count(event, 1);
    }
    endClaim(event);
    if (event.isSpared()) {
      index.moveOn(event, Stages.ARCHIVE);
    } else {
      index.swap(event, EventState.WAITING);
    }
  }

  static void endClaim(Event event) {
    event.token = 0;
    event.dueMs = 0;
    event.workerProven = false;
    event.verdictRefused = false;
  }

  private void delete(Event event) {
    if (event.isSpared()) {
      CoverageMark.DELETE_OVERRULED.reached();
      event.addPassToken(-event.token);
      leaveStage(event, Stages.ARCHIVE);
      return;
    }
    if (event.isWithFilter()) {
      event.run.deleted++;
      index.blocks.onGoing(event, BlockTally.Fate.DELETED);
      index.count(RecentCounts.Count.DELETED, 1);
      onFiltered(event);
    } else {
      event.run.archived++;
      index.blocks.onGoing(event, BlockTally.Fate.ARCHIVED);
      index.count(RecentCounts.Count.ARCHIVED, 1);
    }
    event.deleteToken = event.token;
    endClaim(event);
    index.delete(event);
  }

  private void onFiltered(Event event) {
    event.run.onFiltered(event, index.counters.timeMs);
    index.provenWorkers.onFinished(event.worker, event.claimMoment, index.clockMs.localMs());
  }

  /** Its result takes the place of the one that an earlier stage gave. */
  private void handOn(Event event, Action action, byte[] result, boolean borrowed) {
    event.run.count(event, -1);
    if (action.kind() == Action.Kind.KEEP) {
      event.keepToken = event.token;
      event.stream = action.stream().intern();
    } else {
      CoverageMark.PASSED_ON.reached();
      event.addPassToken(event.token);
    }
    event.result = result.length == 0 ? Decision.NO_RESULT : result;
    event.lender = (byte) (borrowed ? event.stage : Stages.NONE);
    event.run.count(event, 1);
    leaveStage(event, stageAfter(event, action));
  }

  private void leaveStage(Event event, int next) {
    onFiltered(event);
    endClaim(event);
    index.moveOn(event, next);
  }
}
