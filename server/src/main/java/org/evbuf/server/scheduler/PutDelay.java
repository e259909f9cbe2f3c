package org.evbuf.server.scheduler;

import java.util.Arrays;
import org.evbuf.protocol.WaitHistogram;
import org.evbuf.server.support.Ticks;

/** How long this node takes over the puts that it owns, until it answers them. */
public final class PutDelay {
  /** At full size a node gets a range every few hundred milliseconds. */
  public static final int PERIOD_TICKS = 16;

  /** The usual delay is the median of so many periods, so that one stall doesn't raise it. */
  private static final int PERIODS = 5;

  /** Without puts it halves in 35 s, so one bad spell is not held against a node for good. */
  private static final double FADING = 1 - 1.0 / 128;

  private final WaitHistogram histogram = new WaitHistogram();
  private final RecentMax longest = new RecentMax();

  /** The means of the last periods that had puts. */
  private final double[] meansMs = new double[PERIODS];

  private long ticks;
  private long periods;
  private long sumMs;
  private int count;
  private int usualMs;
  private boolean savedAny;

  /**
   * A put has been committed.
   *
   * @param hereMs its time at this node, which shows the node's speed
   * @param causedMs that, and what it waited elsewhere for this node
   * @param wholeMs that, and its sender's own delay
   */
  public void onPut(long hereMs, long causedMs, long wholeMs) {
    sumMs += hereMs;
    count++;
    longest.record(causedMs);
    histogram.record(wholeMs);
  }

  public void onSaved(int fragments) {
    savedAny |= fragments > 0;
  }

  /** Whether any fragment has been saved since the last call. */
  public boolean takeSavedAny() {
    boolean saved = savedAny;
    savedAny = false;
    return saved;
  }

  public void tick() {
    if (++ticks % Ticks.PER_SECOND == 0) {
      longest.nextSecond();
    }
    if (ticks % PERIOD_TICKS == 0) {
      endPeriod();
    }
  }

  private void endPeriod() {
    if (count == 0) {
      Arrays.setAll(meansMs, period -> meansMs[period] * FADING);
    } else {
      meansMs[(int) (periods++ % PERIODS)] = (double) sumMs / count;
    }
    double[] sorted = meansMs.clone();
    Arrays.sort(sorted);
    usualMs = (int) sorted[PERIODS / 2];
    sumMs = 0;
    count = 0;
  }

  /** Every range is a probe of the machine's capacity, so this is known before a burst. */
  public int usualMs() {
    return usualMs;
  }

  /** Of this second and the last. */
  public int longestMs() {
    return longest.get();
  }

  /** Of every put so far. */
  public WaitHistogram histogram() {
    return histogram.copy();
  }
}
