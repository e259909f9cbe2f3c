package org.evbuf.server.controller;

/** Chooses the range width of a run that was opened without one. */
final class RangeWidth {
  private static final int LARGE_CLUSTER_NODES = 16;
  private static final int MAX_RANGE_FRAGMENTS = 32_768;

  private RangeWidth() {}

  /**
   * A wider range takes fewer messages and rounds for each event, but all of it falls on one group
   * at once, so puts wait longer. A large cluster has many readouts and groups, and so gains most.
   */
  static int choose(int nodes, int subdetectors) {
    int width = nodes >= LARGE_CLUSTER_NODES ? 128 : 64;
    return Math.min(width, Integer.highestOneBit(MAX_RANGE_FRAGMENTS / subdetectors));
  }
}
