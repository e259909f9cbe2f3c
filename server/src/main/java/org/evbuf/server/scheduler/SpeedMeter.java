package org.evbuf.server.scheduler;

import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Ticks;

/**
 * How long this node's loop takes to read a range, which is 400 puts of 26 KB. It goes by the
 * clock, so it counts what other threads and other tenants take. In calm times puts hardly wait
 * even on a machine that is three times too slow, but this shows it after a few ranges.
 */
public final class SpeedMeter {
  private static final int RANGE_PUTS = 400;

  /** It follows the last eight ranges. */
  private static final double RANGE_WEIGHT = 1.0 / 8;

  /** Without puts it is forgotten, so a node that gave up all its groups is tried again. */
  private static final int VALID_TICKS = 60 * Ticks.PER_SECOND;

  private final ByteLimits limits;
  private double rangeMs;
  private double ranges;
  private long spentMs;
  private double puts;
  private int idleTicks;

  SpeedMeter(ByteLimits limits) {
    this.limits = limits;
  }

  /** Half of a usual put's cost goes by its bytes. */
  void onPut(int bytes) {
    idleTicks = 0;
    puts += 0.5 + 0.5 * bytes / limits.usualPut();
  }

  void onPutsRead(long tookMs) {
    spentMs += tookMs;
    if (puts >= RANGE_PUTS) {
      double sampleMs = spentMs * RANGE_PUTS / puts;
      // One pause, or a round of handshakes, must not pass for a slow machine.
      double boundedMs = rangeMs < 1 ? sampleMs : Math.min(sampleMs, 3 * rangeMs);
      rangeMs += Math.max(RANGE_WEIGHT, 1 / ++ranges) * (boundedMs - rangeMs);
      spentMs = 0;
      puts = 0;
    }
  }

  public void tick() {
    if (++idleTicks == VALID_TICKS) {
      idleTicks = 0;
      rangeMs = 0;
      ranges = 0;
      spentMs = 0;
      puts = 0;
    }
  }

  /** 0 if it is not known. */
  public int rangeMs() {
    return ranges == 0 ? 0 : Math.max(1, (int) rangeMs);
  }
}
