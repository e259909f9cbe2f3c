package org.evbuf.server.rulings;

/**
 * How long before a range is due a node's groups seek its ruling. A longer lead strands more ranges
 * when a home stops, and a shorter one holds puts up. So it follows how long rulings have taken.
 */
final class RulingLead {
  /** Time for two quick commits, even if the rate doubles. */
  static final int MIN_MS = 600;

  /**
   * Two for a rate that doubles, or a ruling that takes a second judge. One more since the pace is
   * taken from puts once they have committed.
   */
  private static final int RULINGS_AHEAD = 3;

  private static final int PERIOD_MS = 2_500;

  private long period;
  private int longestMs;
  private int earlierLongestMs;

  void onRuled(long tookMs, long nowMs) {
    roll(nowMs);
    longestMs = (int) Math.max(longestMs, Math.min(tookMs, Want.LAPSE_MS));
  }

  int ms(long nowMs) {
    roll(nowMs);
    return Math.max(MIN_MS, RULINGS_AHEAD * Math.max(longestMs, earlierLongestMs));
  }

  private void roll(long nowMs) {
    long present = Math.floorDiv(nowMs, PERIOD_MS);
    if (present != period) {
      earlierLongestMs = present == period + 1 ? longestMs : 0;
      longestMs = 0;
      period = present;
    }
  }
}
