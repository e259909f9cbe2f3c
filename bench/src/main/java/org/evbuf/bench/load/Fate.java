package org.evbuf.bench.load;

import org.evbuf.bench.record.ClaimRecord.Ending;
import org.evbuf.bench.workload.Dice;
import org.evbuf.bench.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * What a worker will do with one claim. It follows from the event and the attempt.
 *
 * @param ending {@code NOTHING} if the worker crashes
 * @param waitUs how long it thinks or, if it pauses, sleeps
 * @param pause null if it doesn't pause
 */
record Fate(Ending ending, long waitUs, @Nullable Pause pause) {
  static final Fate ARCHIVE = new Fate(Ending.DELETE, 0, null);

  /** What a worker does first on waking, so that every kind of action meets the fence. */
  enum Pause {
    THEN_END,
    THEN_READ,
    THEN_RENEW
  }

  static Fate of(Stage stage, long run, int index, int attempt) {
    Workload.Workers workers = stage.plan.workload().workers();
    Workload.Fates fates = workers.fates();
    Dice dice = stage.plan.dice().fork("fates").fork(run).fork(index).fork(attempt);
    if (dice.chance(0, fates.crashFraction())) {
      return new Fate(Ending.NOTHING, 0, null);
    }
    Ending ending = Ending.DELETE;
    if (dice.chance(1, fates.releaseFraction())) {
      ending = Ending.RELEASE;
    } else if (dice.chance(2, fates.keepFraction())) {
      ending = Ending.KEEP;
    }
    if (dice.chance(3, fates.pauseFraction())) {
      return new Fate(
          ending, fates.pauseMs() * 1000L, Pause.values()[dice.below(4, Pause.values().length)]);
    }
    return new Fate(
        ending, (long) (1000 * workers.thinkMeanMs() * stage.thinking.factor(dice.bits(5))), null);
  }

  boolean renews() {
    return pause == null && ending != Ending.NOTHING;
  }
}
