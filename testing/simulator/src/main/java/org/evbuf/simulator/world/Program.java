package org.evbuf.simulator.world;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One life of a process: an event loop with a clock, which can be paused and ended. */
public final class Program {
  /** The sources of inputs other than links, which go by their numbers. */
  static final int DISK = -2;

  private static final int TIMERS = 0;

  private static final long EPOCH_MS = 1_800_000_000_000L;

  /** Inputs from one source keep their order. */
  private record Input(int source, Runnable action) {}

  private final Timeline timeline;
  private final SeededRandom random;
  private final List<Input> waiting = new ArrayList<>();
  private @Nullable Runnable flush;
  private boolean flushDue;
  private boolean alive = true;
  private boolean paused;
  private long clockOffsetMs = EPOCH_MS;
  private int clockPercent = 100;

  public Program(Timeline timeline, SeededRandom random) {
    this.timeline = timeline;
    this.random = random;
  }

  /** Ticks with a fixed delay, and flushes after each batch of inputs, as the real loop does. */
  public void drive(int tickMs, Runnable tick, Runnable flush) {
    this.flush = flush;
    tickAfter(random.between(0, tickMs * 1000), tickMs, tick);
  }

  private void tickAfter(long delayUs, int tickMs, Runnable tick) {
    afterUs(
        delayUs,
        () -> {
          tick.run();
          tickAfter(tickMs * 100_000L / clockPercent, tickMs, tick);
        });
  }

  public void afterUs(long delayUs, Runnable input) {
    timeline.afterUs(delayUs, () -> accept(TIMERS, input));
  }

  public void afterMs(long delayMs, Runnable input) {
    afterUs(delayMs * 1000, input);
  }

  /** Runs the input now, or on waking, or never if the program has ended. */
  void accept(int source, Runnable input) {
    if (alive && paused) {
      waiting.add(new Input(source, input));
    } else if (alive) {
      input.run();
      flushSoon();
    }
  }

  private void flushSoon() {
    if (flush != null && !flushDue) {
      flushDue = true;
      timeline.afterUs(random.between(0, 100), this::flushNow);
    }
  }

  private void flushNow() {
    flushDue = false;
    if (flush != null && running()) {
      flush.run();
    }
  }

  public boolean alive() {
    return alive;
  }

  public boolean running() {
    return alive && !paused;
  }

  public void pause() {
    paused = true;
  }

  /** Takes what has waited, source by source in any order, as a woken event loop would. */
  public void resume() {
    paused = false;
    int shuffle = random.generator().nextInt() | 1;
    List<Input> inputs = new ArrayList<>(waiting);
    waiting.clear();
    inputs.sort(Comparator.comparingInt(input -> (input.source + 1) * shuffle));
    inputs.forEach(input -> accept(input.source, input.action));
    flushSoon();
  }

  void end() {
    alive = false;
    waiting.clear();
  }

  public long clockMs() {
    return clockOffsetMs + timeline.nowMs() * clockPercent / 100;
  }

  public void shiftClock(long byMs) {
    clockOffsetMs += byMs;
  }

  /** From now on the clock, and the ticks with it, run at this share of the true rate. */
  public void driftClock(int percent) {
    long before = clockMs();
    clockPercent = percent;
    clockOffsetMs += before - clockMs();
  }
}
