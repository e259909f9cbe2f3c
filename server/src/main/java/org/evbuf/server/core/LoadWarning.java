package org.evbuf.server.core;

/**
 * Whether this node's puts are using up so much of their time that the trigger should pause.
 * Nothing is shed before half of a put's time has passed, and what is queued when the trigger stops
 * waits longer still, so the warning comes at a quarter.
 */
final class LoadWarning {
  /** With the default deadlines, 1.25 s, or 1 s through a gateway. */
  private static final double RISE = 0.25;

  private static final double FALL = 0.1;

  /** The puts that a stall or a failover held up arrive together, and are no trend. */
  private static final int RISE_AFTER_MS = 150;

  /** At full size a node gets a range only every few hundred milliseconds. */
  private static final int FALL_AFTER_MS = 500;

  private double sum;
  private int count;
  private long lateMs = Long.MIN_VALUE / 2;
  private long lateSinceMs;
  private boolean late;
  private boolean raised;

  /** Takes the part of its time that a put has spent, when it is answered or while it waits. */
  void sample(double timeSpent) {
    sum += timeSpent;
    count++;
  }

  void tick(long nowMs) {
    if (count > 0) {
      boolean wasLate = late;
      late = sum / count >= (raised ? FALL : RISE);
      if (late) {
        lateSinceMs = wasLate ? lateSinceMs : nowMs;
        lateMs = nowMs;
        raised |= nowMs - lateSinceMs >= RISE_AFTER_MS;
      }
      sum = 0;
      count = 0;
    }
    if (nowMs - lateMs > FALL_AFTER_MS) {
      late = false;
      raised = false;
    }
  }

  boolean raised() {
    return raised;
  }
}
