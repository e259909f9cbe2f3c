package org.evbuf.server.peer;

import java.util.HashMap;
import java.util.Map;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.support.Ticks;

/**
 * How much longer than usual this node waits for a silent owner. Where living owners have lately
 * been late, as on starved machines, a short timeout would depose them again and again, and each
 * election adds to the load that made them late.
 */
public final class AdaptiveTimeout {
  /** Lateness up to here is well within the usual timeout. */
  private static final long HARMLESS_MS = 150;

  /** A longer silence was an outage and not lateness, so it doesn't lengthen the timeout. */
  private static final long OUTAGE_MS = 1500;

  /** With the usual timeout and an election, this still leaves half of a readout's 2 s. */
  private static final long MAX_EXTRA_MS = 600;

  /** Lateness is remembered for one or two of these, and so from one burst to the next. */
  private static final long PERIOD_MS = 20_000;

  /** When each owner last sent a heartbeat at the full rate. */
  private final Map<Long, Long> heartbeatMs = new HashMap<>();

  private long periodEndMs;
  private long longestGapMs;
  private long longestGapOfLastPeriodMs;

  public void onHeartbeat(long from, RaftMessage.Heartbeat heartbeat, long nowMs) {
    Long lastMs = heartbeat.quiesced() ? heartbeatMs.remove(from) : heartbeatMs.put(from, nowMs);
    if (lastMs != null && nowMs - lastMs < OUTAGE_MS) {
      longestGapMs = Math.max(longestGapMs, nowMs - lastMs);
    }
  }

  public void tick(long nowMs) {
    if (nowMs >= periodEndMs) {
      periodEndMs = nowMs + PERIOD_MS;
      longestGapOfLastPeriodMs = longestGapMs;
      longestGapMs = 0;
      heartbeatMs.values().removeIf(lastMs -> nowMs - lastMs >= OUTAGE_MS);
    }
  }

  /** Makes the timeout twice the longest recent gap. */
  public int extraTicks() {
    long lateMs = Math.max(longestGapMs, longestGapOfLastPeriodMs) - HARMLESS_MS;
    return (int) (Math.max(0, Math.min(2 * lateMs, MAX_EXTRA_MS)) / Ticks.TICK_MS);
  }
}
