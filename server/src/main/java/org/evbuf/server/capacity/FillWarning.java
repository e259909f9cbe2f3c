package org.evbuf.server.capacity;

import org.evbuf.protocol.BusySignal;
import org.evbuf.server.metrics.Trend;

/** Whether this node is so close to refusing new events that the trigger should pause. */
final class FillWarning {

  /**
   * A buffer that fills in seconds must warn earlier: when at its present growth it would be full
   * before the trigger has stopped and the puts under way have arrived.
   */
  static final int LOOK_AHEAD_MS = 1000;

  /**
   * A trigger that resumes does so at its earlier rate, while the trend still shows its pause. So
   * for this long, any growth is taken to be as steep as it was under the last warning.
   */
  private static final int STEEPEST_OF_MS = 3000;

  private final Trend trend = new Trend(250);
  private double steepest;
  private long steepestMs;
  private boolean raised;

  /**
   * The fill steps up as a segment is opened, which on a small store would pass for fast growth.
   * {@code evenPermille} doesn't. {@code putDelayMs} is how long puts now take, which is how many
   * are under way. {@code latePermille} is what late readouts hold, which no growth shows.
   */
  void update(int permille, int evenPermille, int latePermille, long putDelayMs, long nowMs) {
    double slope = trend.slope(evenPermille, nowMs);
    if (nowMs - steepestMs > STEEPEST_OF_MS) {
      steepest = 0;
    }
    if (raised && slope >= steepest) {
      steepest = slope;
      steepestMs = nowMs;
    }
    double growth = (slope > 0 ? Math.max(slope, steepest) : slope) * (LOOK_AHEAD_MS + putDelayMs);
    raised =
        permille >= (raised ? BusySignal.FALL_PERMILLE : BusySignal.RISE_PERMILLE)
            || permille + latePermille + growth >= 1000;
  }

  /** Whether readouts that held so much would decide it. */
  static boolean dependsOnLag(int permille, int mostLatePermille) {
    return permille < BusySignal.RISE_PERMILLE && permille + mostLatePermille >= 1000;
  }

  boolean raised() {
    return raised;
  }
}
