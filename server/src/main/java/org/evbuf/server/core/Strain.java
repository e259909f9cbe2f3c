package org.evbuf.server.core;

import java.util.Arrays;

/**
 * How long this node has lately taken to commit puts. That needs only one of two followers, so it
 * tells of the owner's own processor and network.
 */
final class Strain {
  /** Of a node that has yet to show what it can do. */
  static final int UNKNOWN_MS = Integer.MAX_VALUE;

  private static final int PERIODS = 3;

  /**
   * Without puts a figure halves in 90 periods, so a node that has lent all gets another chance.
   */
  private static final double FADING = 1 - 1.0 / 128;

  /** The means of the last periods that had puts. */
  private final int[] meansMs = new int[PERIODS];

  private long periods;
  private long sumMs;
  private int puts;
  private int lastingMs;
  private double worstMs;

  void onPut(long tookMs) {
    sumMs += tookMs;
    puts++;
  }

  /** Ends a period, and says whether it had puts. */
  boolean nextPeriod() {
    if (puts == 0) {
      worstMs *= FADING;
      return false;
    }
    meansMs[(int) (periods++ % PERIODS)] = (int) (sumMs / puts);
    sumMs = 0;
    puts = 0;
    lastingMs = Arrays.stream(meansMs).min().orElseThrow();
    worstMs = Arrays.stream(meansMs).max().orElseThrow();
    return true;
  }

  /** What puts took at least, in each of those periods. One stall doesn't raise it. */
  int lastingMs() {
    return lastingMs;
  }

  int worstMs() {
    return periods < PERIODS ? UNKNOWN_MS : (int) worstMs;
  }
}
