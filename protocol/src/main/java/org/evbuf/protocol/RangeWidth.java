package org.evbuf.protocol;

/** How wide a run's ranges should be. */
public final class RangeWidth {
  private static final int LARGE_CLUSTER_NODES = 16;
  private static final int MAX_RANGE_FRAGMENTS = 32_768;

  private RangeWidth() {}

  /**
   * How many events a range should hold. More take fewer messages and rounds for each event, but
   * all fall on one group at once, so puts wait longer. A large cluster has many readouts and
   * groups, and so gains most.
   */
  public static int bestEvents(ClusterMap map, int subdetectors) {
    long nodes = map.nodes().stream().filter(node -> !node.draining()).count();
    int events = nodes >= LARGE_CLUSTER_NODES ? 128 : 64;
    return Math.min(events, Integer.highestOneBit(MAX_RANGE_FRAGMENTS / subdetectors));
  }

  /** For a run that is opened without a width. */
  public static long choose(ClusterMap map, RunSettings settings) {
    return bestEvents(map, settings.subdetectors()) * Math.max(1, settings.eventSpacing());
  }
}
