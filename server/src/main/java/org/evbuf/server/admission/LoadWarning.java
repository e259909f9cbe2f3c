package org.evbuf.server.admission;

import org.evbuf.server.metrics.Trend;

/**
 * Whether this node's puts are using up so much of their time that the trigger should pause. Times
 * are parts of a put's deadline, of which half must pass before anything is shed.
 *
 * <p>A node sees only the head of a backlog, as the rest waits in the clients. But if puts come k
 * times as fast as they are saved, the head's wait grows by 1 - 1/k a millisecond, and a put that
 * is made now will wait k times as long as the head has.
 */
public final class LoadWarning {
  /** Shorter waits are ordinary, however fast they grow. */
  private static final double LATE = 0.16;

  /** With the default deadlines, 1.25 s, or 1 s through a gateway. */
  private static final double RISE = 0.25;

  private static final double RISE_EXPECTED = 0.4;
  private static final double FALL = 0.1;

  /** The puts that a stall or a failover held up arrive together, and are no trend. */
  private static final int RISE_AFTER_MS = 150;

  /** At full size a node gets a range only every few hundred milliseconds. */
  private static final int FALL_AFTER_MS = 500;

  private final Trend trend = new Trend(400);
  private double spentSum;
  private double waitedSumMs;
  private int count;
  private long lateMs = Long.MIN_VALUE / 2;
  private long lateSinceMs;
  private boolean late;
  private boolean raised;

  /** Takes a put when it is answered, or while it waits. */
  void sample(ArrivedPut put, long nowMs) {
    spentSum += put.timeSpent(nowMs);
    waitedSumMs += put.ageMs(nowMs);
    count++;
  }

  void tick(long nowMs) {
    if (count > 0) {
      judge(spentSum / count, trend.slope(waitedSumMs / count, nowMs), nowMs);
      spentSum = 0;
      waitedSumMs = 0;
      count = 0;
    }
    if (nowMs - lateMs > FALL_AFTER_MS) {
      late = false;
      raised = false;
    }
  }

  public boolean raised() {
    return raised;
  }

  private void judge(double spent, double growth, long nowMs) {
    boolean wasLate = late;
    late = spent >= (raised ? FALL : LATE);
    if (late) {
      lateSinceMs = wasLate ? lateSinceMs : nowMs;
      lateMs = nowMs;
      boolean tooLate = spent >= RISE || spent >= RISE_EXPECTED * (1 - growth);
      raised |= tooLate && nowMs - lateSinceMs >= RISE_AFTER_MS;
    }
  }
}
