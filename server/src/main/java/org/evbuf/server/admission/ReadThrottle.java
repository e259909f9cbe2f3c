package org.evbuf.server.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Reply;
import org.evbuf.server.metrics.PutDelay;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Refusals;
import org.evbuf.server.support.Ticks;

/**
 * The share of claims and reads. While puts are pressed, workers get payload only in proportion to
 * what readouts bring, so a farm that drains a backlog can't hold up the detector. That holds
 * whatever is short: the disk, the network or the processor.
 */
public final class ReadThrottle {
  /** Above 1, so that a backlog shrinks even then. */
  private static final double SHARE_OF_PUTS = 1.5;

  /** While puts are behind, workers get only this share, for {@link #MAX_YIELD_TICKS} at most. */
  private static final double SHARE_WHILE_YIELDING = 0.2;

  private static final int MAX_YIELD_TICKS = 7000 / Ticks.TICK_MS;

  /** So that even in a lasting overload, the mean share stays above 1. */
  private static final double YIELD_REGAINED_PER_TICK = 0.4;

  private static final int MAX_WAIT_MS = 250;
  private static final int MAX_WAITING_CALLS = 16_384;

  private record Waiting(
      ClientSession session, Runnable call, Consumer<Reply> caller, long sinceMs) {}

  private final PutDelay delay;
  private final ByteLimits limits;
  private final LongSupplier clockMs;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private long bytes;
  private double yieldTicksLeft = MAX_YIELD_TICKS;
  private boolean yielding;

  ReadThrottle(ByteLimits limits, PutDelay delay, LongSupplier clockMs) {
    this.delay = delay;
    this.limits = limits;
    this.clockMs = clockMs;
    bytes = limits.maxReadAllowance();
  }

  /** Runs a claim or a read when its turn comes, or after a while tells its caller to ask again. */
  public void submit(ClientSession session, Runnable call, Consumer<Reply> caller) {
    if (waiting.isEmpty() && open()) {
      call.run();
    } else if (waiting.size() < MAX_WAITING_CALLS) {
      if (yielding) {
        CoverageMark.WORKERS_YIELDED.reached();
      }
      waiting.add(new Waiting(session, call, caller, clockMs.getAsLong()));
    } else {
      caller.accept(Refusals.OVERLOADED);
    }
  }

  /** Counts payload that a claim or a read has taken. */
  public void spend(long payloadBytes) {
    bytes = Math.max(delay.pressed() ? -limits.maxReadAllowance() : 0, bytes - payloadBytes);
  }

  void onPut(int putBytes) {
    earn((long) ((yielding ? SHARE_WHILE_YIELDING : SHARE_OF_PUTS) * putBytes));
  }

  void admit() {
    while (!waiting.isEmpty() && open()) {
      Waiting next = waiting.remove();
      if (!next.session.closed()) {
        next.call.run();
      }
    }
  }

  /** In a lasting overload workers never yield, or the buffer would fill as well. */
  void tick(boolean overloaded) {
    yielding = !overloaded && delay.behind() && yieldTicksLeft >= 1;
    yieldTicksLeft =
        Math.min(MAX_YIELD_TICKS, yieldTicksLeft + (yielding ? -1 : YIELD_REGAINED_PER_TICK));
    earn(yielding ? limits.minReadsPerTick() / 4 : limits.minReadsPerTick());
    while (!waiting.isEmpty() && clockMs.getAsLong() - waiting.element().sinceMs >= MAX_WAIT_MS) {
      waiting.remove().caller.accept(Refusals.OVERLOADED);
    }
  }

  private boolean open() {
    return bytes > 0 || !delay.pressed();
  }

  private void earn(long earnedBytes) {
    bytes =
        Math.min(
            yielding ? limits.maxReadAllowance() / 8 : limits.maxReadAllowance(),
            bytes + earnedBytes);
  }
}
