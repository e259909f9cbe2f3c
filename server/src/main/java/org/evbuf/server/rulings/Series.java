package org.evbuf.server.rulings;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A rising series of a slot's rounds, and how far it will get in a given time. A ruling stays for
 * good, so in doubt it says too little: that costs a put one wait, where too much would cost the
 * slot its stand-in.
 */
final class Series {
  private static final int WINDOW_MS = 250;
  private static final int WINDOWS = 4;

  /** Fewer long steps than this may be chance, or the first rounds of as many series. */
  private static final int STEPS_OF_PROOF = 32;

  private record Sample(long round, long steps, long atMs) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private Sample latest;
  private long provenFromSteps = STEPS_OF_PROOF;

  Series(long round, long nowMs) {
    latest = new Sample(round, 0, nowMs);
    samples.add(latest);
  }

  long round() {
    return latest.round;
  }

  long steppedMs() {
    return latest.atMs;
  }

  void stepTo(long round, long nowMs) {
    latest = new Sample(round, latest.steps + 1, nowMs);
    if (nowMs - samples.getLast().atMs >= WINDOW_MS) {
      samples.add(latest);
      if (samples.size() > WINDOWS + 1) {
        samples.remove();
      }
    }
  }

  /** Its long steps may have been from one series to another. */
  void doubt() {
    provenFromSteps = latest.steps + STEPS_OF_PROOF;
  }

  /** How many rounds it will go on in that time after its last step. */
  long roundsIn(int ms) {
    double stepsPerMs = 0;
    for (Sample since : samples) {
      double tookMs = Math.max(latest.atMs - since.atMs, WINDOWS * WINDOW_MS);
      stepsPerMs = Math.max(stepsPerMs, (latest.steps - since.steps) / tookMs);
    }
    return (long) Math.min(stepsPerMs * ms * stride(), Long.MAX_VALUE / 2.0);
  }

  /** The least of any recent window, so that a jump or a batch of far numbers shows nothing. */
  private double stride() {
    if (samples.size() <= WINDOWS || latest.steps < provenFromSteps) {
      return 1;
    }
    double least = Double.MAX_VALUE;
    Sample start = samples.element();
    for (Sample end : samples) {
      if (end.steps > start.steps) {
        least = Math.min(least, (double) (end.round - start.round) / (end.steps - start.steps));
      }
      start = end;
    }
    return least;
  }
}
