package org.evbuf.protocol;

import java.util.List;

/** How wide a run's ranges should be. */
public final class RangeWidth {
  private static final int LARGE_CLUSTER_NODES = 12;
  private static final int MAX_RANGE_FRAGMENTS = 32_768;

  /** A larger range queues at its node, and fills the nodes unevenly. */
  public static final long MAX_RANGE_BYTES = 32 << 20;

  /** A much smaller one costs more for its messages than for its bytes. */
  private static final long MIN_RANGE_BYTES = 4 << 20;

  /** The size is only that of earlier runs, so a wrong one must cost little. */
  private static final int MAX_WIDENING = 8;

  /**
   * Ranges of an eighth of the best size cost a tenth more, and those of eight times it wait twice
   * as long.
   */
  private static final int TOLERANCE = 16;

  /** Fewer say little about a run, and do no harm. */
  private static final int MIN_JUDGED_EVENTS = 500;

  /**
   * What a run's events are expected to have. A width changes only as far as both sizes call for.
   */
  public record EventBytes(long least, long most) {
    public static final EventBytes UNKNOWN = between(0, 0);

    /** A size of 0 is unknown, and so may be any. */
    public static EventBytes between(long one, long other) {
      long least = Math.min(one, other);
      return least == 0
          ? new EventBytes(1, Long.MAX_VALUE)
          : new EventBytes(least, Math.max(one, other));
    }
  }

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
   * groups, and so gains most. So do three servers of three nodes, which are built for high rates.
   */
  private static int bestEvents(ClusterMap map, int subdetectors, EventBytes size) {
    List<ClusterMap.Node> nodes = map.nodes().stream().filter(ClusterMap.Node::inService).toList();
    long zones = nodes.stream().map(ClusterMap.Node::zone).distinct().count();
    int events = nodes.size() >= Math.min(LARGE_CLUSTER_NODES, 3 * Math.max(3, zones)) ? 128 : 64;
    long most = Math.max(1, Long.highestOneBit(MAX_RANGE_BYTES / size.least));
    long least =
        Math.min((long) MAX_WIDENING * events, Long.highestOneBit(MIN_RANGE_BYTES / size.most));
    int bySize = (int) Math.max(least, Math.min(events, most));
    return Math.min(bySize, Integer.highestOneBit(MAX_RANGE_FRAGMENTS / subdetectors));
  }

  /** For a run that is opened without a width. */
  public static long choose(ClusterMap map, RunSettings settings, EventBytes size) {
    long events = bestEvents(map, settings.subdetectors(), size);
    return Math.min(Limits.MAX_RANGE_WIDTH, events * Math.max(1, settings.eventSpacing()));
  }

  /** Narrow ranges of consecutive numbers are never a surprise: somebody asked for that width. */
  public static Fit judge(ClusterMap map, RunSettings settings, SeenEvents seen) {
    if (seen.events() < MIN_JUDGED_EVENTS) {
      return Fit.GOOD;
    }
    RunSettings spaced = settings.withEventSpacing(seen.roundedSpacing());
    long usual = choose(map, spaced, EventBytes.UNKNOWN);
    long bySize = choose(map, spaced, EventBytes.between(seen.eventBytes(), seen.eventBytes()));
    if (settings.rangeWidth() / TOLERANCE >= Math.max(usual, bySize)) {
      return Fit.TOO_WIDE;
    }
    return seen.roundedSpacing() > 1 && TOLERANCE * settings.rangeWidth() <= Math.min(usual, bySize)
        ? Fit.TOO_NARROW
        : Fit.GOOD;
  }
}
