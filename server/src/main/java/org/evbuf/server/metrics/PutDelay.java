package org.evbuf.server.metrics;

import java.util.Arrays;
import org.evbuf.protocol.WaitHistogram;
import org.evbuf.server.support.Ticks;

/**
 * How long this node takes over puts, from arrival to answer. The gauges, the admission of other
 * work and the moving of groups off slow nodes all go by this one delay.
 */
public final class PutDelay {
  /** The delay of a node that has had too few puts to measure it. */
  public static final int UNKNOWN_MS = Integer.MAX_VALUE;

  /** The usual delay follows the last few ticks that had puts. */
  private static final double USUAL_WEIGHT = 1.0 / 4;

  /** The calm delay falls within a second or two, and takes most of a minute to rise. */
  private static final double CALM_FALL = 1.0 / Ticks.PER_SECOND;

  private static final double CALM_RISE = CALM_FALL / 40;

  /** Puts are slow if they take this much more than twice their calm delay. */
  private static final int SLACK_MS = 15;

  /** At full size a node gets a range only every few hundred milliseconds. */
  private static final int PRESSED_TICKS = Ticks.PER_SECOND / 2;

  /** Past this, a smaller rise counts as pressure, as a readout's time is running out. */
  private static final int BEHIND_MS = 250;

  private static final int PERIODS = 3;

  /**
   * Without puts the worst delay halves in 90 periods, so that a node which has given up all its
   * groups is eventually offered one again.
   */
  private static final double FADING = 1 - 1.0 / 128;

  private final WaitHistogram histogram = new WaitHistogram();
  private final Mean ofTick = new Mean();
  private final Mean withChosenOfTick = new Mean();
  private final Mean ofPeriod = new Mean();
  private final Stats.RecentMax longest = new Stats.RecentMax();

  /** The means of the last periods that had puts. */
  private final int[] meansMs = new int[PERIODS];

  private long ticks;
  private long periods;
  private boolean known;
  private double usualMs;
  private double withChosenMs;
  private double calmMs;
  private int pressedTicks;
  private int behindTicks;
  private int lastingMs;
  private double worstMs;

  public void onPut(long tookMs, long msSinceFollowersChosen) {
    withChosenOfTick.add(Math.min(tookMs, msSinceFollowersChosen));
    ofTick.add(tookMs);
    ofPeriod.add(tookMs);
    longest.record(tookMs);
    histogram.record(tookMs);
  }

  /** Of every put so far. */
  public WaitHistogram histogram() {
    return histogram.copy();
  }

  /** A put has had to wait for its turn. */
  public void onQueued() {
    pressedTicks = PRESSED_TICKS;
  }

  public void tick() {
    pressedTicks = Math.max(0, pressedTicks - 1);
    behindTicks = Math.max(0, behindTicks - 1);
    if (ofTick.count > 0) {
      double meanMs = ofTick.take();
      usualMs += (known ? USUAL_WEIGHT : 1) * (meanMs - usualMs);
      withChosenMs += (known ? USUAL_WEIGHT : 1) * (withChosenOfTick.take() - withChosenMs);
      calmMs += (!known ? 1 : usualMs < calmMs ? CALM_FALL : CALM_RISE) * (usualMs - calmMs);
      known = true;
      double pressedMs = Math.min(2 * calmMs + SLACK_MS, Math.max(BEHIND_MS, 1.25 * calmMs));
      pressedTicks = usualMs > pressedMs ? PRESSED_TICKS : pressedTicks;
      behindTicks = usualMs > Math.max(pressedMs, BEHIND_MS) ? PRESSED_TICKS : behindTicks;
    }
    if (++ticks % Ticks.PER_SECOND == 0) {
      longest.nextSecond();
    }
  }

  /** The smoothed delay of recent puts; 0 before the first. */
  public int usualMs() {
    return (int) usualMs;
  }

  /**
   * As {@link #usualMs}, less what puts waited before their group turned to a spare. Judged by the
   * whole wait, each group that meets a slow disk would make the next one slower to notice it.
   */
  public int withChosenFollowersMs() {
    return (int) withChosenMs;
  }

  /** Whether puts have lately queued, or taken clearly longer than in calm times. */
  public boolean pressed() {
    return pressedTicks > 0;
  }

  /** Whether puts take so long that all other work should wait. */
  public boolean behind() {
    return behindTicks > 0;
  }

  /** Of this second and the last. */
  public int longestMs() {
    return longest.get();
  }

  /** Ends a period of {@link #lastingMs} and {@link #worstMs}, and says whether it had puts. */
  public boolean nextPeriod() {
    if (ofPeriod.count == 0) {
      worstMs *= FADING;
      return false;
    }
    meansMs[(int) (periods++ % PERIODS)] = (int) ofPeriod.take();
    lastingMs = Arrays.stream(meansMs).min().orElseThrow();
    worstMs = Arrays.stream(meansMs).max().orElseThrow();
    return true;
  }

  /** What puts took at least, in each of the last periods. One stall doesn't raise it. */
  public int lastingMs() {
    return lastingMs;
  }

  public int worstMs() {
    return periods < PERIODS ? UNKNOWN_MS : (int) worstMs;
  }

  private static final class Mean {
    long sum;
    int count;

    void add(long value) {
      sum += value;
      count++;
    }

    double take() {
      double mean = (double) sum / count;
      sum = 0;
      count = 0;
      return mean;
    }
  }
}
