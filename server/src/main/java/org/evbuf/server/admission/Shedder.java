package org.evbuf.server.admission;

import java.util.function.LongSupplier;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Request;

/**
 * Chooses what a node gives up when the trigger ignores the busy signal: the buckets that it would
 * not save in time, while they still wait in their readouts. The first readout to name a bucket
 * settles it for all, since shedding fragments at random would leave no event whole.
 */
final class Shedder {
  /** The share of a put's time by which it must be saved. A burst may yet end, so this is late. */
  private static final double LATEST = 0.9;

  /**
   * While shedding lasts, that falls to this, as in CoDel (RFC 8289). The node is never idle either
   * way, and a shorter queue leaves time for a stall.
   */
  private static final double EARLIEST = 0.6;

  /**
   * It falls more slowly than the clock, so that a brief overload loses little more than it must.
   */
  private static final double FALL_PER_MS = 0.5;

  /** At the full size a node gets a range every 0.6 s, and may shed only one of several. */
  private static final int SHEDDING_ENDS_MS = 2_000;

  private static final int MAX_ACCEPTED = 1 << 16;

  private final LongSupplier clockMs;

  /** Until when each bucket is remembered that was found to be in time. */
  private final BucketMap<Long> accepted = new BucketMap<>();

  private long firstShedMs;
  private long lastShedMs = Long.MIN_VALUE / 2;

  Shedder(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /**
   * Sheds what it must of a batch that would be saved at this age, and returns how many of its
   * fragments are shed.
   */
  int judge(PutQueue queue, Request.HeldBatch batch, double savedAtMs) {
    long nowMs = clockMs.getAsLong();
    long run = batch.run();
    double timeoutMs = (double) batch.age().waitedMs() + batch.age().leftMs();
    boolean hopeless = savedAtMs > LATEST * timeoutMs;
    boolean late = savedAtMs > Math.max(EARLIEST * timeoutMs, LATEST * timeoutMs - fallMs(nowMs));
    FragmentTable rows = batch.rows();
    int shed = 0;
    for (int row = 0; row < rows.count(); row++) {
      long event = rows.event(row);
      boolean settled = accepted.get(run, event) != null;
      if ((hopeless || (late && !settled)) && queue.shedIfUnsent(run, event)) {
        firstShedMs = sheds(nowMs) ? firstShedMs : nowMs;
        lastShedMs = nowMs;
      } else if (!late && !settled && accepted.size() < MAX_ACCEPTED) {
        accepted.put(run, event, nowMs + RefusedEvents.REMEMBERED_MS);
      }
      shed += queue.isShed(run, event) ? 1 : 0;
    }
    return shed;
  }

  private double fallMs(long nowMs) {
    return sheds(nowMs) ? FALL_PER_MS * (lastShedMs - firstShedMs) : 0;
  }

  boolean sheds(long nowMs) {
    return nowMs - lastShedMs < SHEDDING_ENDS_MS;
  }

  void tick() {
    long nowMs = clockMs.getAsLong();
    accepted.removeOldestWhile(untilMs -> untilMs <= nowMs);
  }
}
