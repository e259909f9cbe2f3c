package org.evbuf.server.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Keeps the heap that is resident near the size of the index. G1 marks only when its heap is nearly
 * full, and then doubles what is in use, garbage included. So a large index would take the whole of
 * {@code -Xmx}, which is meant for small fragments (journal/decisions/memory-budget.md).
 */
public final class HeapPacer {
  /** It bounds the cost: a quick node that fills its heap sooner is left to G1. */
  static final int PERIOD_S = 10;

  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private long leastBytes = Long.MAX_VALUE / 2;

  /** Starts the process's one pacer. */
  public static void start() {
    if (!STARTED.getAndSet(true)) {
      Thread thread = new Thread(new HeapPacer()::run, "evbuf-heap");
      thread.setDaemon(true);
      thread.start();
    }
  }

  private void run() {
    pause();
    for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
      while (pool.getName().equals("G1 Old Gen") && collectsConcurrently()) {
        if (isDue(pool.getUsage().getUsed())) {
          System.gc();
        }
        pause();
      }
    }
  }

  private static void pause() {
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(PERIOD_S));
  }

  private static boolean collectsConcurrently() {
    return Boolean.parseBoolean(
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("ExplicitGCInvokesConcurrent")
            .getValue());
  }

  /** Whether the old generation has grown by a fifth since the last collection had its effect. */
  boolean isDue(long usedBytes) {
    boolean due = usedBytes - leastBytes > Math.max(leastBytes / 5, JvmFlags.WORKING_HEAP_BYTES);
    leastBytes = due ? usedBytes : Math.min(leastBytes, usedBytes);
    return due;
  }
}
