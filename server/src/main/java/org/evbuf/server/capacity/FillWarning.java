package org.evbuf.server.capacity;

import org.evbuf.protocol.BusySignal;
import org.evbuf.server.metrics.Trend;

/** Whether this node is so close to refusing new events that the trigger should pause. */
final class FillWarning {
  static final int FALL_PERMILLE = 850;

  /**
   * A buffer that fills in seconds must warn earlier: when at its present growth it would be full
   * before the trigger has stopped and the puts under way have arrived.
   */
  private static final int LOOK_AHEAD_MS = 1000;

  private final Trend trend = new Trend(250);
  private boolean raised;

  /** {@code putDelayMs} is how long puts now take, which is how many are under way. */
  void update(int permille, long putDelayMs, long nowMs) {
    double growth = trend.slope(permille, nowMs) * (LOOK_AHEAD_MS + putDelayMs);
    raised =
        permille >= (raised ? FALL_PERMILLE : BusySignal.RISE_PERMILLE)
            || permille + growth >= 1000;
  }

  boolean raised() {
    return raised;
  }
}
