package org.evbuf.bench.share;

import java.util.List;

/** How to start the JVM of a share of the load, whose every pause counts as a put's wait. */
public final class LoadJvm {
  private static final long MIN_LIMIT_MIB = 512;
  private static final long HEAP_MIB_PER_CORE = 1024;
  private static final long MAX_START_MIB = 4096;

  private LoadJvm() {}

  /** Tells the launcher the flags for a benchmark that makes its load in its own process. */
  public static void main(String[] args) {
    System.out.println(String.join(" ", flags(1)));
  }

  /** For each of so many shares, which divide what this process may use. */
  static List<String> flags(int shares) {
    Runtime runtime = Runtime.getRuntime();
    int cores =
        Math.min(
            runtime.availableProcessors(), Math.max(2, 2 * runtime.availableProcessors() / shares));
    long ownMib = (runtime.maxMemory() >> 20) / shares;
    long startMib =
        Math.min(ownMib / 2, Math.min(MAX_START_MIB, cores * HEAP_MIB_PER_CORE) / shares);

    return List.of(
        // G1's short pauses would cost a quarter of the processor.
        "-XX:+UseParallelGC",
        "-XX:-UseAdaptiveSizePolicy",
        "-Xmx" + Math.max(MIN_LIMIT_MIB, ownMib) + "m",
        "-Xms" + startMib + "m",
        "-Xmn" + startMib / 2 + "m",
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
  }
}
