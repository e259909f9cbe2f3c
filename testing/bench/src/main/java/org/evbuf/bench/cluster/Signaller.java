package org.evbuf.bench.cluster;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Freezes and slows one process. Java can send only SIGTERM and SIGKILL, so this keeps a shell for
 * its {@code kill}. If the benchmark dies, the shell kills the process.
 */
final class Signaller implements AutoCloseable {
  private static final String SCRIPT = "while read -r name; do kill -$name $0; done; kill -KILL $0";

  /** As short as a host's time slices, and as the unit in which Linux tells processor time. */
  private static final long SLICE_NANOS = 10_000_000;

  private final Process target;
  private final Process shell;
  private volatile @Nullable Thread throttle;
  private boolean paused;
  private boolean throttled;

  Signaller(Process target) throws IOException {
    this.target = target;
    shell =
        new ProcessBuilder("sh", "-c", SCRIPT, Long.toString(target.pid()))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
  }

  synchronized void setPaused(boolean now) throws IOException {
    set(now, throttled);
  }

  private synchronized void setThrottled(boolean now) throws IOException {
    set(paused, now);
  }

  private void set(boolean nowPaused, boolean nowThrottled) throws IOException {
    boolean stop = nowPaused || nowThrottled;
    if (stop != (paused || throttled) && target.isAlive()) {
      shell.outputWriter(StandardCharsets.UTF_8).append(stop ? "STOP\n" : "CONT\n").flush();
    }
    paused = nowPaused;
    throttled = nowThrottled;
  }

  /** Lets the process use so many cores or, if that is null, run half of the time. */
  void slowDown(@Nullable Double cores) {
    Thread thread =
        new DefaultThreadFactory("bench-throttle", true).newThread(() -> throttle(cores));
    throttle = thread;
    thread.start();
  }

  void speedUp() {
    throttle = null;
  }

  private void throttle(@Nullable Double cores) {
    try {
      long lastNanos = System.nanoTime();
      long lastCpuNanos = cpuNanos();
      double creditNanos = 0;
      while (Thread.currentThread().equals(throttle)) {
        long nanos = System.nanoTime();
        if (cores == null) {
          setThrottled(nanos / SLICE_NANOS % 2 == 0);
          LockSupport.parkNanos(SLICE_NANOS - Math.floorMod(nanos, SLICE_NANOS));
          continue;
        }
        long cpuNanos = cpuNanos();
        creditNanos += cores * (nanos - lastNanos) - (cpuNanos - lastCpuNanos);
        creditNanos = Math.min(creditNanos, 2.0 * SLICE_NANOS);
        lastNanos = nanos;
        lastCpuNanos = cpuNanos;
        setThrottled(creditNanos < 0);
        LockSupport.parkNanos(SLICE_NANOS / 2);
      }
      setThrottled(false);
    } catch (IOException e) {
      if (target.isAlive()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private long cpuNanos() {
    return target.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }

  /** Call once the process has ended, as its id may be given to another. */
  @Override
  public void close() {
    speedUp();
    Processes.exitOf(shell.destroyForcibly()).join();
  }
}
