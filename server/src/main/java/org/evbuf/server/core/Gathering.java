package org.evbuf.server.core;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.evbuf.server.support.Rare;

/**
 * Workers' calls that can spare a moment, and wait here to share a round. Workers finish their
 * events one by one, and a round costs three nodes about as much for one delete as for fifty.
 */
final class Gathering {
  private final LongSupplier clockMs;
  private final List<Runnable> calls = new ArrayList<>();
  private long dueMs = Long.MAX_VALUE;

  Gathering(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** All calls run, in order, when the first runs out of slack. That may be at once. */
  void add(long slackMs, Runnable call) {
    calls.add(call);
    dueMs = Math.min(dueMs, clockMs.getAsLong() + slackMs);
    runIfDue();
  }

  /** {@code Long.MAX_VALUE} if none waits. */
  long dueMs() {
    return dueMs;
  }

  void runIfDue() {
    if (calls.isEmpty() || clockMs.getAsLong() < dueMs) {
      return;
    }
    if (calls.size() > 1) {
      Rare.CALLS_GATHERED.reached();
    }
    calls.forEach(Runnable::run);
    calls.clear();
    dueMs = Long.MAX_VALUE;
  }
}
