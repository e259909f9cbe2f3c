package org.evbuf.server.events;

/**
 * An owner's one rule for every timer that ends a client's chance: a lease, or an event's wait for
 * a fragment. A deadline has passed only once a call that was sent in time would have got through.
 * Times are in {@link LogClock log time}.
 */
final class Deadlines {
  /** The most that clients get to reach a new owner, or one whose service has lapsed. */
  private static final int GRACE_MS = 10_000;

  /** No grace begins later than this after a deadline, so that every timer ends. */
  private static final int MAX_TOTAL_GRACE_MS = 30_000;

  /** An owner that runs its timers no further apart than this has been serving meanwhile. */
  private static final int USUAL_GAP_MS = 100;

  private final EventIndex index;
  private final long startMs;

  /** For how long a call may have been waiting at this node. */
  private long unreadMs;

  /** When this owner was last known to take calls. */
  private long servedMs;

  /** After a lapse in its service, until when it ends nothing, and when the lapse began. */
  private long lapseGraceEndMs;

  private long lapsedMs;
  private boolean awaitsCommit;

  /** When the group may last have refused every put. */
  private long refusedMs = Long.MIN_VALUE;

  Deadlines(EventIndex index) {
    this.index = index;
    startMs = index.clockMs.getAsLong();
    servedMs = startMs;
    lapseGraceEndMs = startMs;
    // The log doesn't say until when an heir refused puts.
    if (index.active.inUse().stream().anyMatch(run -> index.salvage.touched(run.number))) {
      refusedMs = startMs;
    }
  }

  /** After a lapse, such as a freeze or a handover that failed, clients get as long again. */
  void onServing(long unreadMs) {
    this.unreadMs = Math.min(unreadMs, MAX_TOTAL_GRACE_MS);
    long nowMs = index.clockMs.getAsLong();
    long lapseMs = nowMs - servedMs;
    if (lapseMs > USUAL_GAP_MS && nowMs + Math.min(lapseMs, GRACE_MS) > lapseGraceEndMs) {
      lapseGraceEndMs = nowMs + Math.min(lapseMs, GRACE_MS);
      lapsedMs = servedMs;
    }
    servedMs = nowMs;
  }

  void onRefusingPuts() {
    refusedMs = index.clockMs.getAsLong();
  }

  /** The end of a timer of this length, which may have been started by an earlier owner. */
  long withGrace(long dueMs, int lengthMs) {
    long graceEndMs = Math.min(startMs + Math.min(lengthMs, GRACE_MS), dueMs + MAX_TOTAL_GRACE_MS);
    return Math.max(dueMs, graceEndMs);
  }

  /** For a wait of this length for a fragment, which may have been started by an earlier owner. */
  boolean passed(long dueMs, int lengthMs) {
    return over(dueMs, Math.max(withGrace(dueMs, lengthMs), refusedMs + lengthMs));
  }

  boolean leaseEnded(Event claimed) {
    return over(claimed.dueMs, claimed.deadlineMs);
  }

  private boolean over(long dueMs, long endMs) {
    long nowMs = index.clockMs.getAsLong();
    if (endMs >= nowMs - unreadMs
        || (nowMs < lapseGraceEndMs && lapsedMs < dueMs + MAX_TOTAL_GRACE_MS)) {
      return false;
    }
    // An owner that is cut off gets no calls, yet a successor may commit what it proposes. So an
    // entry from after the deadline must have been committed first.
    boolean confirmed = endMs < index.counters.timeMs;
    awaitsCommit |= !confirmed;
    return confirmed;
  }

  /** Whether, since the last call, a deadline has lacked only a later entry in the log. */
  boolean takeAwaitsCommit() {
    boolean awaited = awaitsCommit;
    awaitsCommit = false;
    return awaited;
  }
}
