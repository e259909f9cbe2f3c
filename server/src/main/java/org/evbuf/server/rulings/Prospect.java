package org.evbuf.server.rulings;

/**
 * What a new range would meet in a group. No safety rests on it. See journal/busy-owners.md.
 *
 * @param putMs how long a put would take at its owner
 */
public record Prospect(Condition condition, int putMs) {
  static final Prospect SILENT = new Prospect(Condition.STOPPED, 0);

  /** About what one range takes a small machine, so a smaller difference is chance. */
  private static final int MARGIN_MS = 180;

  /** Of two groups that can take ranges, the one with clearly quicker puts is the better. */
  boolean betterThan(Prospect other) {
    return isSound() && other.isSound() && Math.abs(putMs - other.putMs) > MARGIN_MS
        ? putMs < other.putMs
        : condition.betterThan(other.condition);
  }

  private boolean isSound() {
    return condition.betterThan(Condition.NEARLY_FULL);
  }
}
