package org.evbuf.bench.load;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Trigger;
import org.evbuf.bench.workload.Workload;

/** A thread that sends some readouts' fragments when they fall due, whatever became of the last. */
final class Pacer implements Runnable {
  /** About a quarter of what one thread can do, which leaves room for bursts. */
  private static final double FRAGMENTS_PER_S = 100_000;

  private static final double BYTES_PER_S = 400e6;

  /**
   * On a virtual machine a wake-up costs more than the puts of one event. The client gathers puts
   * for 3 ms anyway, and what this delays them by counts in their waits.
   */
  private static final long LEAST_SLEEP_US = 750;

  /** A pacer that is behind catches up in such steps, so that its readouts stay abreast. */
  private static final long LONGEST_ROUND_US = 5_000;

  private final LoadContext context;
  private final List<Readout> readouts;

  private Pacer(LoadContext context, List<Readout> readouts) {
    this.context = context;
    this.readouts = readouts;
  }

  /**
   * Starts as many threads as the load needs. Each ends after its last put, or when interrupted.
   */
  static List<Thread> start(LoadContext context, List<Readout> readouts, int shares) {
    double needed = 0;
    for (Workload.Run run : context.plan.workload().runs()) {
      double fragmentsPerS = run.rateHz() * run.readouts().subdetectors() / shares;
      needed += fragmentsPerS * Math.max(1 / FRAGMENTS_PER_S, run.size().mean() / BYTES_PER_S);
    }
    int count =
        (int)
            Math.max(
                1, Math.min(Math.ceil(needed), Runtime.getRuntime().availableProcessors() / 2.0));
    ThreadFactory factory = new DefaultThreadFactory("bench-pacer", true);
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int[] own = new Share(i, count).clientsOf(readouts.size());
      Pacer pacer = new Pacer(context, Arrays.stream(own).mapToObj(readouts::get).toList());
      threads.add(factory.newThread(() -> context.guard(pacer)));
    }
    threads.forEach(Thread::start);
    return threads;
  }

  @Override
  public void run() {
    ClosedLoop loop = context.closedLoop;
    if (loop == null) {
      runOpenLoop();
    } else {
      runClosedLoop(loop);
    }
  }

  private void runClosedLoop(ClosedLoop loop) {
    long endUs = Trigger.micros(context.plan.workload().seconds());
    while (!Thread.currentThread().isInterrupted() && context.nowUs() < endUs) {
      context.heap.check();
      long untilUs = Math.min(context.nowUs(), loop.openUntilUs(context.nowUs()));
      readouts.forEach(readout -> readout.sendDue(untilUs));
      LockSupport.parkNanos(1000 * LEAST_SLEEP_US);
    }
    readouts.forEach(Readout::stop);
  }

  private void runOpenLoop() {
    LagLimit limit = new LagLimit(context.plan.workload().readoutMemoryMs());
    long nextUs = 0;
    while (!Thread.currentThread().isInterrupted() && nextUs != Long.MAX_VALUE) {
      long nowUs = context.nowUs();
      limit.check(nextUs, nowUs);
      context.heap.check();
      long untilUs = Math.min(nowUs, nextUs + LONGEST_ROUND_US);
      nextUs = Long.MAX_VALUE;
      for (Readout readout : readouts) {
        nextUs = Math.min(nextUs, readout.sendDue(untilUs));
      }
      if (nextUs != Long.MAX_VALUE) {
        LockSupport.parkNanos(
            1000 * (Math.max(nextUs, untilUs + LEAST_SLEEP_US) - context.nowUs()));
      }
    }
  }
}
