package org.evbuf.server.session;

import org.evbuf.protocol.ReadoutReport;

/**
 * How long a readout's puts wait for its own link, if they keep being late. A start or a failover
 * is over too soon to count, and a spell outlasts the pauses of an obedient trigger.
 */
final class OwnDelay {
  private static final int LASTING_MS = 1_500;
  private static final int ENDS_MS = 6_000;

  private long firstLateMs;
  private long lastLateMs = Long.MIN_VALUE / 2;
  private int delayMs;

  void onPut(int delayMs, long nowMs) {
    if (delayMs >= ReadoutReport.LATE_MS) {
      firstLateMs = nowMs - lastLateMs < ENDS_MS ? firstLateMs : nowMs;
      lastLateMs = nowMs;
      this.delayMs = delayMs;
    }
  }

  /** That of its last late put, or 0 outside a spell. */
  int ms(long nowMs) {
    return nowMs - lastLateMs < ENDS_MS && lastLateMs - firstLateMs >= LASTING_MS ? delayMs : 0;
  }
}
