package org.evbuf.simulator.check;

import org.evbuf.protocol.Action;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;

/**
 * Checks the refusals that need a cause. {@code DAMAGED} means that no intact copy could be had by
 * the deadline. Of the actions only a keep needs room, so the others get {@code FULL} in an
 * overload alone, however full the buffer is.
 */
public final class RefusalRules {
  /** After a fault: time for TCP's back-off, an election, and a fetch that asks a dead peer. */
  private static final int SETTLE_MS = 5_000;

  /** A call, its confirmation, a fetch and the repeated call each take a round trip. */
  private static final int DISTANT_READ_MS = 1_000;

  /**
   * An owner asks at its next tick, and the first three peers that it asks may lack the payload.
   */
  private static final int FETCH_MS = 250;

  /** The share of its deadline that a call has surely lasted, if its client's clock is fast. */
  private static final double EARLIEST_END = 0.9;

  /** What may lie behind a refusal. */
  public static final class Cause {
    private final Timeline timeline;
    private int lasting;
    private long endedMs = Long.MIN_VALUE / 2;

    private Cause(Timeline timeline) {
      this.timeline = timeline;
    }

    /** Begins it. The result runs {@code undo}, and ends it. */
    public Runnable lastsUntil(Runnable undo) {
      lasting++;
      return () -> {
        undo.run();
        lasting--;
        occurs();
      };
    }

    public void occurs() {
      endedMs = timeline.nowMs();
    }

    private boolean mayHaveHeldUp(long sentMs) {
      return lasting > 0 || sentMs < endedMs + SETTLE_MS;
    }
  }

  /** The owner may be unable to get at a copy in time. */
  public final Cause copiesOutOfReach;

  /** A disk or a client may be unable to keep up. */
  public final Cause overload;

  /** A node is tens of milliseconds away, which excuses only a short deadline. */
  public final Cause distance;

  public final AwaitedFetches fetches;

  private final Timeline timeline;
  private boolean enforced;

  RefusalRules(Timeline timeline) {
    copiesOutOfReach = new Cause(timeline);
    overload = new Cause(timeline);
    distance = new Cause(timeline);
    fetches = new AwaitedFetches(timeline);
    this.timeline = timeline;
  }

  /** From now on every cause is announced. A scenario asserts its own answers instead. */
  public void enforce() {
    enforced = true;
  }

  /** Peers must have denied the payload, so neither distance nor a short deadline excuses it. */
  public void onDamaged(String call, long sentMs) {
    requireCopiesOutOfReach(call + " got DAMAGED", sentMs);
  }

  /**
   * A read has run out of time for want of a payload. It may have spent that on other things, so
   * the owner is judged by its fetching.
   */
  public void onEndedFetching(Host client, String call, long sentMs, long deadlineMs) {
    boolean tooShort =
        distance.mayHaveHeldUp(sentMs) && timeline.nowMs() - sentMs < DISTANT_READ_MS;
    boolean fetching =
        timeline.nowMs() - sentMs >= EARLIEST_END * deadlineMs
            && fetches.turnedAway(client, sentMs)
            && fetches.longestWaitMs(client, sentMs) <= FETCH_MS;
    if (!fetching && !tooShort) {
      requireCopiesOutOfReach(call + " got no payload in time", sentMs);
    }
  }

  private void requireCopiesOutOfReach(String what, long sentMs) {
    if (enforced && !copiesOutOfReach.mayHaveHeldUp(sentMs)) {
      throw new Violation(Violation.Rule.READS_SEE_ALL_SAVED, "%s, with a copy in reach", what);
    }
  }

  /** For an action that needs no room. */
  void onFull(EventHistory event, Action.Kind kind, long sentMs) {
    if (enforced && !overload.mayHaveHeldUp(sentMs)) {
      throw new Violation(
          Violation.Rule.EVERY_EVENT_FINISHES, "%s: %s got FULL in no overload", event, kind);
    }
  }
}
