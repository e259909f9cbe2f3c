package org.evbuf.bench.load;

import org.evbuf.bench.workload.LoadLimitException;

/** Stops a {@link Pacer} that can't keep up with the trigger. */
final class LagLimit {
  /** A machine that only froze for a while catches up within this. */
  private static final long PATIENCE_US = 10_000_000;

  private final long allowedLagUs;
  private long behindSinceUs = Long.MAX_VALUE;

  LagLimit(int allowedLagMs) {
    allowedLagUs = 1000L * allowedLagMs;
  }

  /** Call before making the puts that fell due at {@code dueUs}. */
  void check(long dueUs, long nowUs) {
    behindSinceUs = nowUs - dueUs > allowedLagUs ? Math.min(behindSinceUs, nowUs) : Long.MAX_VALUE;
    if (nowUs - PATIENCE_US > behindSinceUs) {
      throw new LoadLimitException(
          "it has fallen %d s behind the trigger. Lower the rate, or give it more cores or machines"
              .formatted((nowUs - dueUs) / 1_000_000));
    }
  }
}
