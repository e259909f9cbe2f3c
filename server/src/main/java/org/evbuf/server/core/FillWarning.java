package org.evbuf.server.core;

import org.jspecify.annotations.Nullable;

/** Whether this node is so close to refusing new events that the trigger should pause. */
final class FillWarning {
  static final int RISE_PERMILLE = 900;
  static final int FALL_PERMILLE = 850;

  /**
   * A buffer that fills in seconds must warn earlier: when at its present growth it would be full
   * before the trigger has stopped and the puts under way have arrived.
   */
  private static final int LOOK_AHEAD_MS = 1000;

  /** Growth is measured over one to two such periods, so that one large put is no trend. */
  private static final int PERIOD_MS = 250;

  private record Reading(long atMs, int permille) {}

  private @Nullable Reading older;
  private @Nullable Reading newer;
  private boolean raised;

  /** {@code putDelayMs} is how long puts now take, which is how many are under way. */
  void update(int permille, long putDelayMs, long nowMs) {
    if (newer == null || nowMs - newer.atMs >= PERIOD_MS) {
      older = newer;
      newer = new Reading(nowMs, permille);
    }
    long growth =
        older == null
            ? 0
            : (permille - older.permille)
                * (LOOK_AHEAD_MS + putDelayMs)
                / Math.max(PERIOD_MS, nowMs - older.atMs);
    raised = permille >= (raised ? FALL_PERMILLE : RISE_PERMILLE) || permille + growth >= 1000;
  }

  boolean raised() {
    return raised;
  }
}
