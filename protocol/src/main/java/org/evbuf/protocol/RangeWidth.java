package org.evbuf.protocol;

/** How wide a run's ranges should be. */
public final class RangeWidth {
  private static final int LARGE_CLUSTER_NODES = 16;
  private static final int MAX_RANGE_FRAGMENTS = 32_768;

  /** One node takes this in about a tenth of a second. */
  public static final long MAX_RANGE_BYTES = 64 << 20;

  /** The size is only that of earlier runs, so a wrong one must cost little. */
  private static final int MAX_NARROWING = 8;

  /**
   * Ranges of an eighth of the best size cost a tenth more, and those of eight times it wait twice
   * as long.
   */
  private static final int TOLERANCE = 16;

  /** Fewer say little about a run, and do no harm. */
  private static final int MIN_JUDGED_EVENTS = 500;

  /** Whether a run's ranges hold far fewer or more events than they should. */
  public enum Fit {
    GOOD,
    TOO_NARROW,
    TOO_WIDE
  }

  private RangeWidth() {}

  /**
   * How many events a range should hold. More take fewer messages and rounds for each event, but
   * all fall on one group at once, so puts wait longer. A large cluster has many readouts and
   * groups, and so gains most.
   */
  private static int bestEvents(ClusterMap map, int subdetectors, long eventBytes) {
    long nodes = map.nodes().stream().filter(node -> !node.draining()).count();
    int events = nodes >= LARGE_CLUSTER_NODES ? 128 : 64;
    long fitting = Long.highestOneBit(MAX_RANGE_BYTES / Math.max(1, eventBytes));
    int bySize = (int) Math.max(events / MAX_NARROWING, Math.min(events, fitting));
    return Math.min(bySize, Integer.highestOneBit(MAX_RANGE_FRAGMENTS / subdetectors));
  }

  /**
   * For a run that is opened without a width. Its events are expected to have {@code eventBytes},
   * which is 0 if unknown.
   */
  public static long choose(ClusterMap map, RunSettings settings, long eventBytes) {
    return bestEvents(map, settings.subdetectors(), eventBytes)
        * Math.max(1, settings.eventSpacing());
  }

  /** Narrow ranges of consecutive numbers are never a surprise: somebody asked for that width. */
  public static Fit judge(ClusterMap map, RunSettings settings, SeenEvents seen) {
    if (seen.events() < MIN_JUDGED_EVENTS) {
      return Fit.GOOD;
    }
    long best = choose(map, settings.withEventSpacing(seen.roundedSpacing()), seen.eventBytes());
    if (settings.rangeWidth() >= TOLERANCE * best) {
      return Fit.TOO_WIDE;
    }
    return seen.roundedSpacing() > 1 && TOLERANCE * settings.rangeWidth() <= best
        ? Fit.TOO_NARROW
        : Fit.GOOD;
  }
}
