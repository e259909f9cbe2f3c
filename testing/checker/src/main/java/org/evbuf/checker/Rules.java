package org.evbuf.checker;

import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.KEEP;

import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.jspecify.annotations.Nullable;

/** The rules on claims, tokens, leases, retries and values. They keep no state. */
public final class Rules {
  private final HistoryClock clock;

  public Rules(HistoryClock clock) {
    this.clock = clock;
  }

  // Claims and tokens.

  /** The first rule that two claims of one event break. The newer has no lower a token. */
  public @Nullable Breach between(ObservedClaim older, ObservedClaim newer) {
    if (older.token() == newer.token() || clock.surelyBefore(newer.grantedAt(), older.askedAt())) {
      return Breach.TOKEN_DID_NOT_RISE;
    } else if (!mayAccept(older.lastAcceptedSentAt(), newer.grantedAt())) {
      return Breach.STALE_TOKEN_ACCEPTED;
    } else if (finishedByFilter(older) && finishedByFilter(newer)) {
      return Breach.FINISHED_TWICE;
    } else if (older.endedIn(DELETE)) {
      return Breach.CLAIMED_AFTER_DELETE;
    } else if (newer.queue() == Queue.READY
        && (older.endedIn(KEEP) || older.queue() == Queue.KEPT)) {
      return Breach.FILTERED_AFTER_KEEP;
    }
    return null;
  }

  private static boolean finishedByFilter(ObservedClaim claim) {
    return claim.queue() == Queue.READY && (claim.endedIn(DELETE) || claim.endedIn(KEEP));
  }

  /** A call must be refused if it was sent after any client knew that its token was stale. */
  public boolean mayAccept(long sentAt, long knownStaleAt) {
    return !clock.surelyBefore(knownStaleAt, sentAt);
  }

  // Leases.

  /** A claim lasts for its whole lease, unless its holder ends it. */
  public boolean mayHaveEnded(ObservedClaim claim, long time) {
    return claim.mayBeGivenUpBy(time)
        || clock.mayHavePassed(claim.leaseFromTime(), time, claim.leaseMs());
  }

  // Retries.

  /**
   * Whether a call may be answered {@code FINISHED}: only once the event's retry window is over.
   *
   * @param deleteSentTime no delete of the event was sent before this
   * @param mayHaveShrunk whether lack of memory can have shortened the window
   */
  public boolean mayBeForgotten(
      RunSettings settings, long deleteSentTime, long time, boolean mayHaveShrunk) {
    int windowMs = mayHaveShrunk ? settings.shortestRetryWindowMs() : settings.retryWindowMs();
    return deleteSentTime != HistoryClock.NEVER
        && clock.mayHavePassed(deleteSentTime, time, windowMs);
  }

  // Values.

  /** A read returns every fragment that was saved before it began, until the event is deleted. */
  public boolean readMayLack(long savedAt, long readBeganAt, boolean mayBeDeleted) {
    return mayBeDeleted || !clock.surelyBefore(savedAt, readBeganAt);
  }

  /** A read or a claim shows only a value that was sent, and not refused. */
  public static boolean mayShow(PutOutcome outcome) {
    return outcome == PutOutcome.IN_DOUBT || outcome == PutOutcome.SAVED;
  }

  /** A fragment that an event went on without is never saved, before that or after. */
  public static boolean mayBeMissing(PutOutcome outcome) {
    return outcome != PutOutcome.SAVED;
  }
}
