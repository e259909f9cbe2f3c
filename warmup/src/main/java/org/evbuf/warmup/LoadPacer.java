package org.evbuf.warmup;

import com.sun.management.ThreadMXBean;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.evbuf.server.node.MachineShare;

/**
 * Gives a synthetic load what the compilers leave of so many cores. Cold code is slow, so at a
 * fixed rate it would take all of a small machine, and starve the compilers that it is there to
 * feed (journal/decisions/starved-compilers.md).
 */
final class LoadPacer {
  private static final long MIN_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Even a starved process goes on calling what it is to compile. */
  private static final long MAX_PAUSE_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A thread of low priority runs only on cores that are idle now and then. */
  private static final double BUSY_PART = 0.9;

  private final int cores;
  private final LongSupplier clockNs;
  private final LongSupplier usedNs;
  private long pauseNs = MAX_PAUSE_NS;
  private long lastNs;
  private long lastUsedNs;

  LoadPacer(int cores, LongSupplier clockNs, LongSupplier usedNs) {
    this.cores = cores;
    this.clockNs = clockNs;
    this.usedNs = usedNs;
    lastNs = clockNs.getAsLong();
    lastUsedNs = usedNs.getAsLong();
  }

  /** A compiler's time counts from the start of each method to its end, also while it waits. */
  static LoadPacer ofThisProcess() {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
    return new LoadPacer(
        Math.max(1, MachineShare.coresOfProcess()),
        System::nanoTime,
        () ->
            LongStream.of(threads.getThreadCpuTime(threads.getAllThreadIds())).sum()
                + TimeUnit.MILLISECONDS.toNanos(compilers.getTotalCompilationTime()));
  }

  /** The pause between two steps of the load, by what it has used since the last call. */
  long nextPauseNs() {
    long nowNs = clockNs.getAsLong();
    long nowUsedNs = usedNs.getAsLong();
    // A thread that ends takes its time with it.
    if (nowUsedNs > lastUsedNs) {
      // The root damps it, as the work of a step is done some time after the step.
      double factor = Math.sqrt((nowUsedNs - lastUsedNs) / (BUSY_PART * cores * (nowNs - lastNs)));
      pauseNs = Math.max(MIN_PAUSE_NS, Math.min(MAX_PAUSE_NS, (long) (pauseNs * factor)));
    }
    lastNs = nowNs;
    lastUsedNs = nowUsedNs;
    return pauseNs;
  }
}
