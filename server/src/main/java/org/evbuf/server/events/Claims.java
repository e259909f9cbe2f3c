package org.evbuf.server.events;

import java.util.Objects;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.server.support.Invariant;
import org.evbuf.server.support.Rare;

/** Applies claims and what becomes of them. A token is checked in the same step as its effect. */
final class Claims {
  private static final int QUARANTINE_WORKERS = 3;

  private final EventIndex index;
  private final int group;

  Claims(EventIndex index, int group) {
    this.index = index;
    this.group = group;
  }

  void claim(Command.Claim claim) {
    for (Command.Key key : claim.events()) {
      Event event = index.find(key.run(), key.event());
      // Only an owner with the current state proposes claims, and it names a waiting event once.
      Invariant.check(
          event != null && event.stage == Stage.waitingIn(claim.queue()),
          "a claim of an event that isn't waiting");
      grant(Objects.requireNonNull(event), claim);
    }
    index.image.touch(index.counters);
  }

  private void grant(Event event, Command.Claim claim) {
    index.image.touch(event);
    event.token = index.counters.nextToken(group);
    event.worker = claim.worker();
    event.leaseMs = claim.leaseMs();
    event.renewals = 0;
    event.deadlineMs = index.clockMs.getAsLong() + event.leaseMs;
    if (claim.queue() == Queue.READY) {
      event.filterAttempts++;
      index.swap(event, Stage.CLAIMED);
    } else {
      event.archiveAttempts++;
      index.swap(event, Stage.ARCHIVING);
    }
  }

  Answer act(Action action) {
    Event event = index.find(action.run(), action.event());
    if (event == null || action.token() == 0) {
      return Answer.STALE_TOKEN;
    }
    if (action.token() != event.token) {
      boolean repeated =
          (action.kind() == Action.Kind.DELETE && action.token() == event.deleteToken)
              || (action.kind() == Action.Kind.KEEP && action.token() == event.keepToken);
      return repeated ? Answer.OK : Answer.STALE_TOKEN;
    }
    if (action.kind() == Action.Kind.KEEP && event.stage == Stage.ARCHIVING) {
      return Answer.INVALID;
    }
    index.image.touch(event);
    switch (action.kind()) {
      case RENEW -> renew(event);
      case RELEASE -> release(event);
      case DELETE -> delete(event);
      case KEEP -> keep(event, action.stream());
    }
    return Answer.OK;
  }

  /** Returns whether the lease was still the one named. */
  boolean expire(Command.Lease lease) {
    Event event = index.find(lease.key().run(), lease.key().event());
    if (event == null || event.token != lease.token() || event.renewals != lease.renewals()) {
      return false;
    }
    index.image.touch(event);
    if (event.stage == Stage.CLAIMED && blame(event)) {
      Rare.QUARANTINED.reached();
      event.token = 0;
      event.run.count(event, -1);
      event.quarantined = true;
      event.run.count(event, 1);
      index.advance(event, Stage.KEPT);
    } else {
      release(event);
    }
    return true;
  }

  /** Counts an expiry against the event, and says whether it is now to be quarantined. */
  private static boolean blame(Event event) {
    event.expiries++;
    if (event.expiredWorkers == 0) {
      event.firstExpiredWorker = event.worker;
      event.secondExpiredWorker = event.worker;
      event.expiredWorkers = 1;
    } else if (event.worker != event.firstExpiredWorker
        && event.worker != event.secondExpiredWorker) {
      event.secondExpiredWorker = event.worker;
      event.expiredWorkers = Math.min(event.expiredWorkers + 1, QUARANTINE_WORKERS);
    }
    return event.expiredWorkers == QUARANTINE_WORKERS
        && event.expiries >= event.run.terms().settings().quarantineAfter();
  }

  private void renew(Event event) {
    event.renewals++;
    event.deadlineMs = index.clockMs.getAsLong() + event.leaseMs;
  }

  private void release(Event event) {
    event.token = 0;
    index.swap(event, event.stage == Stage.CLAIMED ? Stage.READY : Stage.KEPT);
  }

  private void delete(Event event) {
    if (event.stage == Stage.CLAIMED) {
      event.run.deleted++;
    } else {
      event.run.archived++;
    }
    event.deleteToken = event.token;
    event.token = 0;
    index.delete(event);
  }

  private void keep(Event event, String stream) {
    event.keepToken = event.token;
    event.token = 0;
    event.stream = stream.intern();
    index.advance(event, Stage.KEPT);
  }
}
