package org.evbuf.server.node;

import java.util.List;

/** How to start the JVM of a node's process. The sizes are ceilings, taken only as needed. */
public final class JvmFlags {
  /** The young generation, the map, logs in flight, and the hashes of deleted events. */
  private static final long BASE_HEAP_MIB = 288;

  /** A 2 KB fragment takes about 24 bytes of index, and the index may use half the heap. */
  private static final long CAPACITY_PER_HEAP_BYTE = 48;

  private static final long DIRECT_MIB = 512;

  private JvmFlags() {}

  public static List<String> forCapacity(long capacityBytes) {
    long heapMib = BASE_HEAP_MIB + (capacityBytes >> 20) / CAPACITY_PER_HEAP_BYTE;
    return List.of(
        "-Xms64m",
        "-Xmx" + heapMib + "m",
        "-XX:MaxDirectMemorySize=" + DIRECT_MIB + "m",
        // Named, because on a small machine the default is a collector with long pauses.
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=10",
        "-XX:MaxNewSize=64m",
        // Left alone, each of the many nodes of one machine would start threads for all its cores.
        "-XX:ParallelGCThreads=2",
        "-XX:ConcGCThreads=1",
        "-XX:CICompilerCount=2",
        // The JVM's statistics file is mapped, so a busy disk would lengthen pauses.
        "-XX:+PerfDisableSharedMem",
        "-XX:+ExitOnOutOfMemoryError",
        "-Dio.netty.leakDetection.level=disabled");
  }
}
