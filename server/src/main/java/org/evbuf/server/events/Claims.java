package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RecentCounts;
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
    for (Command.Key key : stillOffered(index, claim)) {
      Event event = index.find(key.run(), key.event());
      // Only an owner with the current state proposes claims, and it names a waiting event once.
      Invariant.check(
          event != null && event.stage == Stage.waitingIn(claim.queue()),
          "a claim of an event that isn't waiting");
      grant(Objects.requireNonNull(event), claim, evidence);
    }
    index.snapshot.touch(index.counters);
  }

  /**
   * A claim may follow its run's discard in the log, if it was proposed before that was applied.
   */
  static List<Command.Key> stillOffered(EventIndex index, Command.Claim claim) {
    List<Command.Key> offered = new ArrayList<>(claim.events().size());
    for (Command.Key key : claim.events()) {
      if (Objects.requireNonNull(index.runs.get(key.run())).offers(claim.queue())) {
        offered.add(key);
      }
    }
    return offered;
  }

  private void grant(Event event, Command.Claim claim, Evidence evidence) {
    if (claim.queue() == Queue.READY) {
      event.run.claimedMs = index.counters.timeMs;
    }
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
    if (claim.queue() == Queue.READY) {
      event.filterAttempts++;
      index.swap(event, Stage.CLAIMED);
    } else {
      event.archiveAttempts++;
      index.swap(event, Stage.ARCHIVING);
    }
  }

  private void startLease(Event event) {
    event.dueMs = index.counters.timeMs + event.leaseMs;
    // The owner counts from now, so that a slow commit takes nothing from the worker's time.
    event.deadlineMs = index.clockMs.getAsLong() + event.leaseMs;
    index.earliestDeadlineMs = Math.min(index.earliestDeadlineMs, event.deadlineMs);
  }

  Answer act(Action action, byte[] result, Rules rules) {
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
      boolean repeated =
          (action.kind() == Action.Kind.DELETE && action.token() == event.deleteToken)
              || (action.kind() == Action.Kind.KEEP && action.token() == event.keepToken);
      event.outlastedLease |= !repeated && action.kind().finishes();
      return repeated ? Answer.OK : Answer.STALE_TOKEN;
    }
    if (action.kind() == Action.Kind.KEEP && event.stage == Stage.ARCHIVING) {
      return Answer.INVALID;
    }
    index.snapshot.touch(event);
    switch (action.kind()) {
      case RENEW -> renew(event);
      case RELEASE -> {
        event.released = true;
        if (rules == Rules.CURRENT) {
          fail(event);
        } else {
          requeue(event);
        }
      }
      case GIVE_BACK -> requeue(event);
      case DELETE -> delete(event);
      case KEEP -> keep(event, action.stream(), result);
    }
    return Answer.OK;
  }

  /** Returns whether the lease was still the one named. */
  boolean expire(Command.Lease lease, Rules rules) {
    Event event = index.find(lease.key().run(), lease.key().event());
    if (event == null || event.token != lease.token() || event.renewals != lease.renewals()) {
      return false;
    }
    index.snapshot.touch(event);
    event.released = false;
    if (rules == Rules.CURRENT) {
      fail(event);
    } else {
      expireUnstamped(event);
    }
    return true;
  }

  /** The claim was released or ran out. The event backs off, or filters give up on it. */
  private void fail(Event event) {
    boolean filtering = event.stage == Stage.CLAIMED;
    // One lost lease is no fault of an archiver's: it was stopped, or the group was.
    event.run.archivingFailed |= !filtering && (event.released || event.failures.count() > 0);
    index.count(RecentCounts.Count.FAILED_CLAIMS, filtering ? 1 : 0);
    event.failures =
        filtering
            ? event.failures.plus(event.worker, event.token, event.workerProven)
            : event.failures.plusArchiver();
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
    int delayMs = Backoff.delayMs(event.failures.count(), event.token);
    requeue(event);
    if (delayMs > 0) {
      CoverageMark.BACKED_OFF.reached();
      index.delay(event, delayMs);
    }
  }

  private void expireUnstamped(Event event) {
    if (event.stage == Stage.CLAIMED) {
      event.failures = event.failures.plusUnstampedExpiry(event.worker);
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
    passToArchivers(event);
  }

  private void passToArchivers(Event event) {
    endClaim(event);
    event.failures = event.failures.inNextQueue();
    index.advance(event, Stage.KEPT);
  }

  private void renew(Event event) {
    event.renewals++;
    startLease(event);
  }

  private void requeue(Event event) {
    endClaim(event);
    index.swap(event, event.stage == Stage.CLAIMED ? Stage.READY : Stage.KEPT);
  }

  static void endClaim(Event event) {
    event.token = 0;
    event.dueMs = 0;
    event.workerProven = false;
  }

  private void delete(Event event) {
    if (event.stage == Stage.CLAIMED) {
      event.run.deleted++;
      index.count(RecentCounts.Count.DELETED, 1);
      onFiltered(event);
    } else {
      event.run.archived++;
      event.run.archivingFailed = false;
      index.count(RecentCounts.Count.ARCHIVED, 1);
    }
    event.deleteToken = event.token;
    endClaim(event);
    event.failures = Failures.NONE;
    event.run.decisionBytes -= event.decisionBytes();
    event.stream = "";
    event.result = Decision.NO_RESULT;
    index.delete(event);
  }

  private void onFiltered(Event event) {
    event.run.onFiltered(event, index.counters.timeMs);
    index.provenWorkers.onFinished(event.worker, event.claimMoment, index.clockMs.localMs());
  }

  private void keep(Event event, String stream, byte[] result) {
    index.count(RecentCounts.Count.KEPT, 1);
    event.keepToken = event.token;
    event.stream = stream.intern();
    event.result = result.length == 0 ? Decision.NO_RESULT : result;
    event.run.decisionBytes += event.decisionBytes();
    onFiltered(event);
    passToArchivers(event);
  }
}
