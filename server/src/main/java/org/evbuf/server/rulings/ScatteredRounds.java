package org.evbuf.server.rulings;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the rulings that a slot seeks for rounds which follow no other. Each costs messages and a
 * commit, so one for each of a flood would stop the nodes. Beyond an allowance, all that wait share
 * one ruling, which also takes the rounds around them.
 */
final class ScatteredRounds {
  /** For the first rounds of a run's series, or a batch of calibration triggers. */
  private static final int ALLOWED_AT_ONCE = 64;

  /** From then on, one for each such time. */
  private static final int GAP_MS = 100;

  /**
   * A shared ruling reaches so many times as far as its rounds are apart. That is all hashed
   * numbers at once, and a second or so of rising ones.
   */
  private static final int MARGIN = 16;

  private long takenMs;
  private long spentUntilMs = Long.MIN_VALUE;
  private @Nullable Rounds waiting;
  private @Nullable Rounds taken;

  /** Says whether the allowance has room for a ruling, and counts it if so. */
  boolean maySeekAlone(long nowMs) {
    long untilMs = Math.max(spentUntilMs, nowMs) + GAP_MS;
    boolean allowed = untilMs - nowMs <= ALLOWED_AT_ONCE * GAP_MS;
    spentUntilMs = allowed ? untilMs : spentUntilMs;
    return allowed;
  }

  void add(long round) {
    Rounds one = new Rounds(round, round);
    waiting = waiting == null ? one : waiting.and(one);
  }

  /** A span around all that wait, unless the last round of the one before is still sought. */
  @Nullable Rounds take(LongPredicate sought, long nowMs) {
    if (waiting == null || (taken != null && sought.test(taken.last()))) {
      return null;
    }
    Rounds all = taken != null && nowMs - takenMs <= GAP_MS ? waiting.and(taken) : waiting;
    long margin = MARGIN * Math.min(all.last() - all.first(), Long.MAX_VALUE / MARGIN);
    taken = waiting;
    takenMs = nowMs;
    waiting = null;
    return Rounds.around(all.first(), margin).and(Rounds.around(all.last(), margin));
  }
}
