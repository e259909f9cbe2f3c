package org.evbuf.monitor;

import java.util.Arrays;
import org.evbuf.protocol.RecentCounts;

/** One count in each of the last seconds, the newest first. */
final class Series {
  /** Less than a report holds, as the nodes' reports are up to four seconds apart. */
  static final int SECONDS = RecentCounts.SECONDS - 4;

  static final int SHORTEST_SPAN = 3;

  /** A count of at least this many varies by under 5% by chance. */
  private static final int ENOUGH = 500;

  /** A count of at least this many a second misses no second by chance. */
  private static final int STEADY = 10;

  private final long[] counts;

  Series(long[] counts) {
    this.counts = counts;
  }

  long sum(int seconds) {
    return Arrays.stream(counts, 0, seconds).sum();
  }

  double rate() {
    return stopped() ? 0 : meanOver(span());
  }

  double meanOver(int seconds) {
    return (double) sum(seconds) / seconds;
  }

  /** The oldest second stands in for the one before it. */
  Series aSecondAgo() {
    long[] earlier = Arrays.copyOfRange(counts, 1, SECONDS + 1);
    earlier[SECONDS - 1] = counts[SECONDS - 1];
    return new Series(earlier);
  }

  /**
   * The fewest seconds that give a steady rate. A count that comes in bursts needs the whole
   * series.
   */
  int span() {
    int busy = 0;
    while (busy < SECONDS && counts[busy] > 0) {
      busy++;
    }
    boolean justBegun = busy > 1 && sum(busy) == sum(SECONDS);
    if (busy <= SHORTEST_SPAN && !justBegun) {
      return SECONDS;
    }
    // The second in which it began counts only in part.
    int most = busy == SECONDS ? SECONDS : busy - 1;
    int span = Math.min(SHORTEST_SPAN, most);
    while (span < most && sum(span) < ENOUGH) {
      span++;
    }
    return span;
  }

  /** Whether it has only just begun, or come back from an unusual pause, so its rate is unknown. */
  boolean resuming() {
    int busy = 0;
    while (busy <= SHORTEST_SPAN && counts[busy] > 0) {
      busy++;
    }
    int pause = silentFrom(busy);
    return busy > 0 && busy <= SHORTEST_SPAN && pause > longestPauseFrom(busy + pause);
  }

  /**
   * Whether it has stopped since its input last paused. A pause for want of input is no sign that
   * it comes in bursts.
   */
  boolean stoppedDespite(Series input) {
    int fed = 0;
    while (fed < SECONDS && input.counts[fed] >= STEADY) {
      fed++;
    }
    long[] whileFed = Arrays.copyOf(Arrays.copyOf(counts, fed), SECONDS);
    return fed > SHORTEST_SPAN && new Series(whileFed).stopped();
  }

  boolean pausedWithin(int seconds) {
    return Arrays.stream(counts, 0, seconds).anyMatch(count -> count == 0);
  }

  private int silentFrom(int second) {
    int end = second;
    while (end < SECONDS && counts[end] == 0) {
      end++;
    }
    return end - second;
  }

  /** Of the pauses between two counts. */
  private int longestPauseFrom(int first) {
    int longest = 0;
    for (int second = first, pause = 0; second < SECONDS; second++) {
      longest = counts[second] == 0 ? longest : Math.max(longest, pause);
      pause = counts[second] == 0 ? pause + 1 : 0;
    }
    return longest;
  }

  /** Whether it has been silent for much longer than in any pause before. */
  private boolean stopped() {
    int silent = silentFrom(0);
    boolean wasSteady =
        silent + SHORTEST_SPAN <= SECONDS
            && Arrays.stream(counts, silent, silent + SHORTEST_SPAN)
                .allMatch(count -> count >= STEADY)
            && longestPauseFrom(silent) == 0;
    if (wasSteady) {
      return silent > 0;
    }
    int longestPause = 0;
    for (int second = silent, pause = 0; second < SECONDS; second++) {
      pause = counts[second] == 0 ? pause + 1 : 0;
      longestPause = Math.max(longestPause, pause);
    }
    return silent > 2 * (longestPause + 1);
  }
}
