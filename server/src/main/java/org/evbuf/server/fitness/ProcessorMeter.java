package org.evbuf.server.fitness;

import java.util.ArrayDeque;
import java.util.Deque;
import org.evbuf.server.fitness.Processors.Times;

/**
 * How much of one core the node's loop could get, whether or not it has work. No counter says that,
 * so it gives an upper bound. See journal/decisions/fitness.md.
 */
public final class ProcessorMeter {
  /** The kernel counts in steps of 10 ms, which is too coarse for the time between two readings. */
  private static final int WINDOW_READINGS = 2;

  /** Only work shows what a host withholds, so the last estimate weighs as much as this much. */
  private static final int REMEMBERED_US = 50_000;

  /** Each wake-up of an idle core waits for the host, which costs a busy one nothing. */
  private static final double WAKING_CORES = 0.1;

  /** {@code stoppedUs} is the sum since the first reading. */
  private record Reading(long atMs, Times times, long stoppedUs) {}

  private final Deque<Reading> readings = new ArrayDeque<>();
  private final int periodMs;
  private double granted = 1;
  private double most = 1;

  /** Readings are due {@code periodMs} apart, which is some tens of milliseconds. */
  public ProcessorMeter(int periodMs) {
    this.periodMs = periodMs;
  }

  public void add(long nowMs, Times now) {
    long stoppedUs = readings.isEmpty() ? 0 : stoppedUs(readings.getLast(), nowMs, now);
    if (readings.size() == WINDOW_READINGS) {
      Times last = readings.getLast().times;
      long busyUs = Math.max(0, now.busyUs() - last.busyUs());
      long stolenUs = Math.max(0, now.stolenUs() - last.stolenUs());
      double wakingUs =
          Math.min((double) stolenUs, WAKING_CORES * 1000 * (nowMs - readings.getLast().atMs));
      granted = (busyUs + wakingUs + REMEMBERED_US * granted) / (busyUs + stolenUs + REMEMBERED_US);
      Reading first = readings.remove();
      measure(first.times, now, 1000.0 * (nowMs - first.atMs), stoppedUs - first.stoppedUs);
    }
    readings.add(new Reading(nowMs, now, stoppedUs));
  }

  /**
   * No counter shows a process that is stopped. But a loop that has missed a whole reading has had
   * only the time in which it ran.
   */
  private long stoppedUs(Reading last, long nowMs, Times now) {
    long gapMs = nowMs - last.atMs;
    long ranUs = now.loopUs() - last.times.loopUs();
    return last.stoppedUs + (gapMs > 2L * periodMs ? Math.max(0, 1000 * gapMs - ranUs) : 0);
  }

  private void measure(Times from, Times to, double windowUs, long stoppedUs) {
    double idleUs = granted * Math.max(0, to.idleUs() - from.idleUs());
    long loopUs = to.loopUs() - from.loopUs();
    long queuedUs = to.queuedUs() - from.queuedUs();
    double unusedByOthers = (idleUs + to.processUs() - from.processUs()) / windowUs;
    // Programs of a lower priority leave no idle time, and yet give way at once.
    double won = queuedUs <= 0 ? granted : granted * loopUs / (loopUs + queuedUs);
    double limit = Math.min(Math.min(granted, to.quotaCores()), 1 - stoppedUs / windowUs);
    most = Math.min(limit, Math.max(unusedByOthers, won));
  }

  public int percent() {
    return (int) Math.round(100 * most);
  }
}
