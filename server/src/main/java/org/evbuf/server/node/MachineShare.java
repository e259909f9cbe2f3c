package org.evbuf.server.node;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.evbuf.protocol.net.IoThreads;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.support.ByteLimits;

/** The cores and memory that a node has to itself, and what it does with them. */
public record MachineShare(int cores, long memoryBytes) {
  /** The system property that says how many of the machine's cores are this process's share. */
  static final String CORES = "evbuf.cores";

  /** The one that says how many nodes divide those cores, and the heap. */
  static final String NODES = "evbuf.nodes";

  /** The deciding loop takes one, and the disk's writer and the collector another. */
  private static final int CORES_WITHOUT_IO_THREADS = 2;

  /** With TLS, so many move what one deciding loop can handle. */
  private static final int MAX_IO_THREADS = 4;

  private static final long RING_BYTES_PER_IO_THREAD = 256 << 20;

  static MachineShare ofThisProcess() {
    int allCores = Runtime.getRuntime().availableProcessors();
    int cores = coresOfProcess() / nodesInProcess();
    long allBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return new MachineShare(cores, allBytes / allCores * cores);
  }

  /** 0 if it has less than one. */
  public static int coresOfProcess() {
    int allCores = Runtime.getRuntime().availableProcessors();
    return Math.min(allCores, Integer.getInteger(CORES, allCores));
  }

  static int nodesInProcess() {
    return Integer.getInteger(NODES, 1);
  }

  /** A thread pays only where a core is free for it. */
  int ioThreads() {
    return Math.max(0, Math.min(MAX_IO_THREADS, cores - CORES_WITHOUT_IO_THREADS));
  }

  /** All that a node takes outside the heap: its log's ring, its cache, its budget and threads. */
  public long bufferBytes(long capacityBytes) {
    return StoreSizes.forCapacity(capacityBytes).withRing(ringBytes(capacityBytes)).memoryBytes()
        + ByteLimits.DEFAULT.budgetBytes()
        + ioThreads() * IoThreads.bytesOfEach();
  }

  /**
   * How much of its log to keep in memory, if that is more than usual. A quick node goes through
   * the usual ring in a quarter of a second, and any hiccup would send its claims to the disk.
   */
  long ringBytes(long capacityBytes) {
    return Math.min(
        ioThreads() * RING_BYTES_PER_IO_THREAD, Math.min(capacityBytes / 4, memoryBytes / 16));
  }
}
