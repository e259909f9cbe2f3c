package org.evbuf.bench.load;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.List;
import org.evbuf.bench.workload.LoadLimitException;

/** Stops a {@link Pacer} whose process has run out of processor or of heap. */
final class LoadLimit {
  /** A machine that only froze for a while catches up within this. */
  private static final long PATIENCE_US = 10_000_000;

  /**
   * Past this, collections follow each other without end, and each frees just enough to prevent an
   * {@link OutOfMemoryError}. Not even a signal's handler then gets to run.
   */
  private static final double FULL_HEAP = 0.9;

  /** Of the heap's pools, only the old generation has a usage threshold. */
  private static final List<MemoryPoolMXBean> OLD_GENERATION =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private final long allowedLagUs;
  private long behindSinceUs = Long.MAX_VALUE;

  LoadLimit(int allowedLagMs) {
    allowedLagUs = 1000L * allowedLagMs;
  }

  /** Call before making the puts that fell due at {@code dueUs}. */
  void check(long dueUs, long nowUs) {
    behindSinceUs = nowUs - dueUs > allowedLagUs ? Math.min(behindSinceUs, nowUs) : Long.MAX_VALUE;
    if (nowUs - PATIENCE_US > behindSinceUs) {
      throw new LoadLimitException(
          "it has fallen %d s behind the trigger. Lower the rate, or give it more cores or machines"
              .formatted((nowUs - dueUs) / 1_000_000));
    }
    for (MemoryPoolMXBean pool : OLD_GENERATION) {
      MemoryUsage live = pool.getCollectionUsage();
      if (live != null && live.getMax() > 0 && live.getUsed() > FULL_HEAP * live.getMax()) {
        throw new LoadLimitException(
            "unanswered puts fill its heap of %,d MiB. Lower the rate, or raise -Xmx in EVBUF_JAVA_OPTS"
                .formatted(Runtime.getRuntime().maxMemory() >> 20));
      }
    }
  }
}
