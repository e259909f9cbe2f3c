package org.evbuf.server.rulings;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * How far each run has got and how fast it goes, by the puts of all the groups that a node owns.
 * They are spread over a round, so together they show when each one's next range is near.
 */
public final class RunPaces {
  /** Time for two judges' commits, even if the rate doubles. An earlier ruling would be stale. */
  static final int LEAD_MS = 600;

  /**
   * Groups ask at multiples of this. So a node syncs the rulings of all its groups together, and
   * one ruling may cover two ranges.
   */
  static final int ASK_MS = 200;

  private static final int WINDOW_MS = 1000;
  private static final int LAPSE_MS = 5000;

  private record Sample(long range, long atMs) {}

  static final class Pace {
    private Sample latest;
    private Sample recent;
    private Sample earlier;

    private Pace(Sample first) {
      latest = first;
      recent = first;
      earlier = first;
    }

    long highestRange() {
      return latest.range;
    }

    boolean isKnown() {
      return latest.atMs != earlier.atMs;
    }

    boolean isNear(long range, long nowMs) {
      return isDueBy(range, nowMs + LEAD_MS);
    }

    /** Whether it should have been asked for last time. */
    boolean cannotWait(long range, long nowMs) {
      return isNear(range, nowMs - ASK_MS);
    }

    /** True if in doubt. */
    private boolean isDueBy(long range, long timeMs) {
      if (!isKnown()) {
        return true;
      }
      double rangesPerMs = (double) (latest.range - earlier.range) / (latest.atMs - earlier.atMs);
      return range - latest.range <= rangesPerMs * (timeMs - latest.atMs);
    }

    private void add(Sample sample) {
      latest = sample;
      if (sample.atMs - recent.atMs >= WINDOW_MS) {
        earlier = recent;
        recent = sample;
      }
    }

    private boolean lapsed(long nowMs) {
      return nowMs - latest.atMs > LAPSE_MS;
    }
  }

  private final Map<Long, Pace> byRun = new TreeMap<>();

  Pace onSaved(long run, long range, long nowMs) {
    Pace pace = byRun.get(run);
    if (pace == null) {
      pace = new Pace(new Sample(range, nowMs));
      byRun.put(run, pace);
    } else if (Long.compareUnsigned(range, pace.highestRange()) > 0) {
      pace.add(new Sample(range, nowMs));
    }
    return pace;
  }

  /** Forgets the runs that have not lately advanced. */
  void forEachAdvancing(long nowMs, BiConsumer<Long, Pace> action) {
    byRun.values().removeIf(pace -> pace.lapsed(nowMs));
    byRun.forEach(action);
  }
}
