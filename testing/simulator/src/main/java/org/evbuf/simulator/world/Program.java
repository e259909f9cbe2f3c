package org.evbuf.simulator.world;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongSupplier;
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
  private @Nullable Runnable turn;
  private LongSupplier dueMs = () -> Long.MAX_VALUE;
  private boolean turnDue;
  private long wakeMs = Long.MAX_VALUE;
  private CpuCost cost = CpuCost.FREE;

  /** The processor is at the work that it has been charged for until then. */
  private long busyUntilUs;

  private long spentUs;
  private final SimProcessor processor;
  private boolean alive = true;
  private boolean paused;
  private long clockOffsetMs = EPOCH_MS;
  private int clockPercent = 100;

  public Program(Timeline timeline, SeededRandom random) {
    this(timeline, random, new SimProcessor(timeline));
  }

  Program(Timeline timeline, SeededRandom random, SimProcessor processor) {
    this.processor = processor;
    this.timeline = timeline;
    this.random = random;
  }

  /** Runs a turn after each batch of inputs, and when one is due, as the real loop does. */
  public void drive(Runnable turn, LongSupplier dueMs) {
    this.turn = turn;
    this.dueMs = dueMs;
    turnSoon();
  }

  public void setCost(CpuCost cost) {
    this.cost = cost;
  }

  /** Spends the time that it takes to send or receive a frame. */
  void charge(int frameBytes) {
    long costUs = cost.ofFrameUs(frameBytes);
    busyUntilUs = timeline.nowUs() + busyUs() + processor.run(costUs);
    spentUs += costUs;
  }

  /** All that it has been charged. */
  public long spentUs() {
    return spentUs;
  }

  /** How far its work has run ahead of the timeline. */
  long busyUs() {
    return Math.max(0, busyUntilUs - timeline.nowUs());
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
      turnSoon();
    }
  }

  private void turnSoon() {
    if (turn != null && !turnDue) {
      turnDue = true;
      timeline.afterUs(
          busyUs() + processor.wakeUs(busyUs()) + random.between(0, 100), this::turnNow);
    }
  }

  private void turnNow() {
    if (turn != null && running()) {
      turn.run();
    }
    turnDue = false;
    if (running()) {
      wakeAt(dueMs.getAsLong());
    }
  }

  private void wakeAt(long atMs) {
    if (atMs <= clockMs()) {
      turnSoon();
    } else if (atMs < wakeMs) {
      wakeMs = atMs;
      timeline.afterUs(
          busyUs() + (atMs - clockMs()) * 100_000 / clockPercent,
          () -> {
            if (wakeMs == atMs) {
              wakeMs = Long.MAX_VALUE;
              turnSoon();
            }
          });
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
    turnSoon();
  }

  void end() {
    alive = false;
    waiting.clear();
  }

  public long clockMs() {
    return clockOffsetMs + (timeline.nowUs() + busyUs()) / 1000 * clockPercent / 100;
  }

  public void shiftClock(long byMs) {
    clockOffsetMs += byMs;
  }

  /** From now on the clock runs at this share of the true rate. */
  public void driftClock(int percent) {
    long before = clockMs();
    clockPercent = percent;
    clockOffsetMs += before - clockMs();
  }
}
