package org.evbuf.server.raft;

import org.evbuf.server.support.RecentPeak;
import org.evbuf.server.support.Ticks;

/**
 * How much longer than usual a follower waits for its leader. Where living leaders have lately been
 * late, as on starved machines, a short timeout would depose them again and again, and each
 * election adds to the load that made them late.
 */
final class LeaderSilence {
  /** A silence up to here is well within the usual timeout. */
  private static final int HARMLESS_TICKS = 2 * Leadership.HEARTBEAT_TICKS;

  /** With the usual timeout and an election, this still leaves half of a readout's 2 s. */
  private static final int MAX_EXTRA_TICKS = 16;

  private final RecentPeak longestTicks = new RecentPeak();
  private long nowMs;

  LeaderSilence() {
    onHeard(0);
  }

  /** The same leader has been heard again after so many ticks. */
  void onHeard(int silentTicks) {
    longestTicks.add(silentTicks, nowMs);
  }

  void tick() {
    nowMs += Ticks.TICK_MS;
    onHeard(0);
  }

  /** Makes the timeout twice the longest recent silence. */
  int extraTicks() {
    int lateTicks = (int) longestTicks.get() - HARMLESS_TICKS;
    return Math.max(0, Math.min(2 * lateTicks, MAX_EXTRA_TICKS));
  }
}
