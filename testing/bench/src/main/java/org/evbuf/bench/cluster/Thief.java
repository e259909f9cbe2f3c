package org.evbuf.bench.cluster;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.evbuf.bench.workload.Workload.Theft;

/**
 * Takes a share of some cores from all else that runs on them, as another tenant of a host would.
 * On each, a thread spins at real-time priority, which needs root.
 */
final class Thief {
  private static final long SLICE_NANOS = 10_000_000;

  private final List<ExecutorService> threads = new CopyOnWriteArrayList<>();
  private final LongAdder stolenNanos = new LongAdder();

  /** The periods count from now, for the victim at this place among the fault's nodes. */
  void begin(Cores cores, Theft theft, int place) throws IOException, InterruptedException {
    long beganNanos = System.nanoTime();
    end();
    for (int core : cores.numbers()) {
      ExecutorService thread =
          Executors.newSingleThreadExecutor(new DefaultThreadFactory("bench-thief", true));
      threads.add(thread);
      String id = idOf(thread);
      Processes.run("taskset", "--cpu-list", "--pid", Integer.toString(core), id);
      Processes.run("chrt", "--fifo", "--pid", "1", id);
    }
    threads.forEach(thread -> thread.execute(() -> steal(theft, place, beganNanos)));
  }

  private static String idOf(ExecutorService thread) throws IOException, InterruptedException {
    try {
      return thread
          .submit(() -> Files.readSymbolicLink(Path.of("/proc/thread-self")).toFile().getName())
          .get();
    } catch (ExecutionException e) {
      throw new IOException("can't tell a thread's id", e);
    }
  }

  private void steal(Theft theft, int place, long beganNanos) {
    long spinNanos = (long) (theft.share() * SLICE_NANOS);
    while (!Thread.currentThread().isInterrupted()) {
      long sliceNanos = System.nanoTime();
      if (theft.isOn(place, (sliceNanos - beganNanos) / 1e9)) {
        // Without Thread.onSpinWait, on which a host would give the core to another guest.
        long spunNanos;
        do {
          spunNanos = System.nanoTime() - sliceNanos;
        } while (spunNanos < spinNanos);
        stolenNanos.add(spinNanos);
      }
      LockSupport.parkNanos(SLICE_NANOS - spinNanos);
    }
  }

  /** All the processor time that it has ever taken. */
  long stolenMs() {
    return TimeUnit.NANOSECONDS.toMillis(stolenNanos.sum());
  }

  void end() {
    threads.forEach(ExecutorService::shutdownNow);
    threads.clear();
  }
}
