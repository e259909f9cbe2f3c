package org.evbuf.bench.load;

import org.evbuf.bench.record.ClaimRecord.Ending;
import org.evbuf.bench.workload.KeyedRandom;
import org.evbuf.bench.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * What a worker will do with one claim. It follows from the event and the attempt.
 *
 * @param ending {@code NOTHING} if the worker crashes
 * @param waitUs how long it thinks or, if it pauses, sleeps
 * @param pause null if it doesn't pause
 */
record ClaimPlan(Ending ending, long waitUs, @Nullable Pause pause) {
  static final ClaimPlan ARCHIVE = new ClaimPlan(Ending.DELETE, 0, null);

  /**
   * The first action of a worker after a pause. It varies, so that every kind is tried with a stale
   * token.
   */
  enum Pause {
    THEN_END,
    THEN_READ,
    THEN_RENEW
  }

  static ClaimPlan of(LoadContext context, long run, int index, int attempt) {
    Workload.Workers workers = context.plan.workload().workers();
    Workload.Fates fates = workers.fates();
    KeyedRandom random = context.plan.random().fork("fates").fork(run).fork(index).fork(attempt);
    if (random.chance(0, fates.crashFraction())) {
      return new ClaimPlan(Ending.NOTHING, 0, null);
    }
    Ending ending = Ending.DELETE;
    if (random.chance(1, fates.releaseFraction())) {
      ending = Ending.RELEASE;
    } else if (random.chance(2, fates.keepFraction())) {
      ending = Ending.KEEP;
    }
    if (random.chance(3, fates.pauseFraction())) {
      return new ClaimPlan(
          ending, fates.pauseMs() * 1000L, Pause.values()[random.below(4, Pause.values().length)]);
    }
    return new ClaimPlan(
        ending,
        (long) (1000 * workers.thinkMeanMs() * context.thinking.factor(random.bits(5))),
        null);
  }

  boolean renews() {
    return pause == null && ending != Ending.NOTHING;
  }
}
