package org.evbuf.server.admission;

import org.evbuf.server.support.ByteLimits;

/**
 * The put bytes that may be uncommitted. Claims commit behind them, so a busy or full node seeks
 * the widest window beside which its workers keep up. No fixed one fits every machine and farm. See
 * journal/overload-levels-off.md.
 */
final class PutWindow {
  /** It halves or doubles in about half a second, which is several commits. */
  private static final double STEP_PER_TICK = 1.03;

  /** With less, a node idles between commits. */
  private static final double NARROWEST = 1.0 / org.evbuf.protocol.X.FLOOR;

  private final ByteLimits limits;
  double bytes;

  PutWindow(ByteLimits limits) {
    this.limits = limits;
    bytes = limits.putWindow();
  }

  void tick(boolean tooWide) {
    bytes =
        tooWide
            ? Math.max(NARROWEST * limits.putWindow(), bytes / STEP_PER_TICK)
            : Math.min(limits.putWindow(), bytes * STEP_PER_TICK);
  }

  boolean hasRoomBeside(long bytesInLog) {
    return bytesInLog < bytes;
  }
}
