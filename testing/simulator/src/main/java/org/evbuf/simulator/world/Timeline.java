package org.evbuf.simulator.world;

import com.google.errorprone.annotations.FormatMethod;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time: runs steps one after another, in order of their time and then of their making.
 */
public final class Timeline {
  private static final int POLL_MS = 50;

  /** Far more than a healthy node does between two polls. */
  private static final int MAX_STEPS_PER_POLL = 20_000_000;

  private record Step(long atUs, long order, Runnable action) implements Comparable<Step> {
    @Override
    public int compareTo(Step other) {
      return atUs != other.atUs ? Long.compare(atUs, other.atUs) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Step> steps = new PriorityQueue<>();
  private final @Nullable Consumer<String> trace;
  private long nowUs;
  private long made;
  private long taken;
  private long digest;

  public Timeline(@Nullable Consumer<String> trace) {
    this.trace = trace;
  }

  public long nowUs() {
    return nowUs;
  }

  public long nowMs() {
    return nowUs / 1000;
  }

  public long stepsTaken() {
    return taken;
  }

  public void afterUs(long delayUs, Runnable action) {
    steps.add(new Step(nowUs + delayUs, made++, action));
  }

  public void afterMs(long delayMs, Runnable action) {
    afterUs(delayMs * 1000, action);
  }

  public void runFor(long durationMs) {
    long endUs = nowUs + durationMs * 1000;
    while (nowUs < endUs) {
      runThrough(Math.min(endUs, nowUs + POLL_MS * 1000));
    }
  }

  /** Says whether the condition came true within the limit. */
  public boolean runUntil(BooleanSupplier condition, long limitMs) {
    for (long endMs = nowMs() + limitMs; !condition.getAsBoolean(); runFor(POLL_MS)) {
      if (nowMs() >= endMs) {
        return false;
      }
    }
    return true;
  }

  private void runThrough(long endUs) {
    long limit = taken + MAX_STEPS_PER_POLL;
    while (!steps.isEmpty() && steps.element().atUs <= endUs) {
      Step step = steps.remove();
      nowUs = step.atUs;
      mix(nowUs);
      step.action.run();
      if (++taken > limit) {
        throw new Violation(Violation.Rule.INTERNAL, "something spins while time stands still");
      }
    }
    nowUs = endUs;
  }

  /** Adds to the {@link #digest}. */
  public void mix(long observed) {
    digest = (digest + observed) * 0x9e3779b97f4a7c15L;
  }

  /** A digest of the time of every step and the bytes of every frame so far. */
  public long digest() {
    return digest;
  }

  public boolean tracing() {
    return trace != null;
  }

  @FormatMethod
  public void trace(String format, Object... arguments) {
    if (trace != null) {
      trace.accept(String.format("%10.3f ", nowUs / 1000.0) + format.formatted(arguments));
    }
  }
}
