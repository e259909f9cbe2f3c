package org.evbuf.bench.share;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.bench.load.HeapLimit;
import org.evbuf.bench.workload.Workload;
import org.evbuf.server.node.JvmFlags;

/** How to start the JVM of a share of the load, whose every pause counts as a put's wait. */
public final class LoadJvm {
  private static final long MIN_LIMIT_MIB = 512;
  private static final long HEAP_MIB_PER_CORE = 1024;
  private static final long MAX_START_MIB = 4096;

  /** Puts wait this long in their clients before an overloaded node sheds them. */
  private static final int QUEUED_S = 3;

  /**
   * Each third of the young generation holds the queues, with a margin, so that they never reach
   * the old one. Collecting that stopped the load for over a second, and growing it for 24 s.
   */
  private static final int HEAP_PER_QUEUED_BYTE = 5;

  private LoadJvm() {}

  /** The flags for a benchmark that makes its load in its own process. */
  public static List<String> flags(Workload workload) {
    return flags(1, HEAP_PER_QUEUED_BYTE * queuedMib(workload));
  }

  /** What the readouts hold when the cluster first refuses puts. */
  private static long queuedMib(Workload workload) {
    double bytesPerS = 0;
    for (Workload.Run run : workload.runs()) {
      bytesPerS +=
          run.rateHz()
              * run.burst().factor()
              * run.readouts().subdetectors()
              * (run.size().mean() + HeapLimit.BYTES_PER_PUT);
    }
    return (long) (bytesPerS * QUEUED_S) >> 20;
  }

  /** For each of so many shares, which divide what this process may use. */
  public static List<String> flags(int shares) {
    return flags(shares, 0);
  }

  private static List<String> flags(int shares, long neededMib) {
    Runtime runtime = Runtime.getRuntime();
    int cores =
        Math.min(
            runtime.availableProcessors(), Math.max(2, 2 * runtime.availableProcessors() / shares));
    long ownMib = (runtime.maxMemory() >> 20) / shares;
    long usualMib = Math.min(MAX_START_MIB, cores * HEAP_MIB_PER_CORE) / shares;
    long startMib = Math.max(Math.min(ownMib / 2, usualMib), Math.min(ownMib * 3 / 4, neededMib));
    // Survivor spaces that can't hold the queues would only take their room.
    boolean longQueues = neededMib > usualMib && neededMib <= startMib;
    long youngMib = longQueues ? startMib * 4 / 5 : startMib / 2;
    int survivorRatio = longQueues ? 1 : 6;
    Stream<String> flags =
        Stream.of(
            // G1's short pauses would cost a quarter of the processor.
            "-XX:+UseParallelGC",
            "-XX:-UseAdaptiveSizePolicy",
            "-Xmx" + Math.max(MIN_LIMIT_MIB, ownMib) + "m",
            "-Xms" + startMib + "m",
            "-Xmn" + youngMib + "m",
            "-XX:SurvivorRatio=" + survivorRatio,
            // A full collection leaves the survivor spaces empty, and hardly grows the heap.
            "-D" + HeapLimit.ROOM_MIB + "=" + (startMib - 2 * youngMib / (survivorRatio + 2)),
            // On virtual machines the first touch of a page is slow.
            "-XX:+AlwaysPreTouch",
            "-XX:ActiveProcessorCount=" + cores,
            // It compiles as a node does, so that code outlasts the warm-up.
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            "-XX:FreqInlineSize=100",
            "-XX:MaxInlineLevel=9",
            "-XX:InlineSmallCode=1000",
            "-XX:-UsePerfData",
            "-XX:+ExitOnOutOfMemoryError",
            "--enable-native-access=ALL-UNNAMED",
            "-Dio.netty.leakDetection.level=disabled");
    // Every payload passes through fresh heap twice.
    return Stream.concat(flags, JvmFlags.hugePageFlags(true)).toList();
  }
}
