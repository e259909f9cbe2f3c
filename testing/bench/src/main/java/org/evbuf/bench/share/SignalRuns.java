package org.evbuf.bench.share;

import java.util.Optional;
import org.evbuf.protocol.RunRecord;

/**
 * The two runs that a benchmark opens beside its workload's. Shares have nothing in common but the
 * cluster, so the first run's number tells them when to start, and the second's existence that the
 * drain is over. Both numbers lie in the upper half of all, and recur after 34 years. On one
 * machine the shares are told the start directly, and the time here only makes the numbers new.
 */
public record SignalRuns(long startEpochS) {
  private static final long FIRST = 1L << 31;
  private static final long CYCLE_S = 1L << 30;
  private static final long FURTHEST_START_S = 3600;

  /** The signals of a benchmark that is about to start, if share 0 has opened this run for one. */
  static Optional<SignalRuns> announcedBy(RunRecord run, long nowEpochS) {
    long aheadS = Math.floorMod((run.run() - FIRST) / 2 - nowEpochS, CYCLE_S);
    SignalRuns signals = new SignalRuns(nowEpochS + aheadS);
    boolean upcoming = aheadS > 0 && aheadS < FURTHEST_START_S && signals.warmUp() == run.run();
    return upcoming ? Optional.of(signals) : Optional.empty();
  }

  public long warmUp() {
    return FIRST + 2 * (startEpochS % CYCLE_S);
  }

  long drained() {
    return warmUp() + 1;
  }
}
