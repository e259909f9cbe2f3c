package org.evbuf.protocol;

/**
 * What opening a run fixes.
 *
 * @param subdetectors an event is complete with a fragment from each of 0 to this minus 1
 * @param rangeWidth how many consecutive event numbers go to one group, or {@link
 *     #AUTOMATIC_WIDTH}. An open run's record has the width that was chosen
 * @param incompleteAfterMs how long an event may fill before it is marked incomplete; 0 for ever
 * @param fullAfterMs how long a full buffer with nothing to claim waits before it marks its oldest
 *     filling events incomplete
 * @param retryWindowMs how long after an event's deletion a retry is still compared
 * @param quarantineAfter how many released or expired claims quarantine an event, if three workers
 *     held them and one of those finishes other events
 */
public record RunSettings(
    int subdetectors,
    int rangeWidth,
    int incompleteAfterMs,
    int fullAfterMs,
    int retryWindowMs,
    int quarantineAfter) {

  /** Lack of memory never cuts a retry window below this. It holds back new events instead. */
  public static final int SHRUNKEN_RETRY_WINDOW_MS = 15_000;

  /** The range width that leaves the choice to the controller, when the run opens. */
  public static final int AUTOMATIC_WIDTH = 0;

  public RunSettings {
    check("subdetectors", subdetectors, 1, Limits.MAX_SUBDETECTORS);
    check("range width", rangeWidth, AUTOMATIC_WIDTH, 1 << 20);
    check("incomplete-after time in ms", incompleteAfterMs, 0, Integer.MAX_VALUE);
    check("full-after time in ms", fullAfterMs, 1, Integer.MAX_VALUE);
    check("retry window in ms", retryWindowMs, 1, Integer.MAX_VALUE);
    check("quarantine-after count", quarantineAfter, 3, 1_000_000);
  }

  /** The defaults. */
  public static RunSettings of(int subdetectors) {
    return new RunSettings(subdetectors, AUTOMATIC_WIDTH, 0, 30_000, 300_000, 10);
  }

  public RunSettings withRangeWidth(int width) {
    return new RunSettings(
        subdetectors, width, incompleteAfterMs, fullAfterMs, retryWindowMs, quarantineAfter);
  }

  /** These settings, with the given width unless they name one. */
  public RunSettings withDefaultWidth(int width) {
    return rangeWidth == AUTOMATIC_WIDTH ? withRangeWidth(width) : this;
  }

  public RunSettings withIncompleteAfterMs(int ms) {
    return new RunSettings(
        subdetectors, rangeWidth, ms, fullAfterMs, retryWindowMs, quarantineAfter);
  }

  private static void check(String name, int value, int min, int max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " must be " + min + " to " + max + ", not " + value);
    }
  }
}
