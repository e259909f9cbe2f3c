package org.evbuf.bench.load;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * Microseconds since the workload's start, negative before it. Setting the wall clock moves
 * nothing.
 */
public record RunClock(long startEpochMs, long startNanos) {
  public static RunClock startingAt(long epochMs) {
    long nanos = System.nanoTime();
    return new RunClock(
        epochMs, nanos + Duration.between(Instant.now(), Instant.ofEpochMilli(epochMs)).toNanos());
  }

  public RunClock earlierBy(long ms) {
    return new RunClock(startEpochMs - ms, startNanos - ms * 1_000_000);
  }

  /** The same clock, with another time of the epoch as its start. */
  public RunClock movedTo(long epochMs) {
    return earlierBy(startEpochMs - epochMs);
  }

  public long nowUs() {
    return timeUs(System.nanoTime());
  }

  public long timeUs(long nanos) {
    return (nanos - startNanos) / 1000;
  }

  public void sleepUntil(long timeUs) throws InterruptedException {
    TimeUnit.MICROSECONDS.sleep(timeUs - nowUs());
  }
}
