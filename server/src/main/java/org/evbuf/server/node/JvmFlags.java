package org.evbuf.server.node;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** How to start the JVM of a node's process. The sizes are ceilings, taken only as needed. */
public final class JvmFlags {
  /** The system property that says for how many seconds, at most, the process warms up. */
  public static final String WARM_UP_S = "evbuf.warmup.seconds";

  /** A node below this holds seconds of a load that cold code can't carry, so it is for trials. */
  public static final long MIN_SERIOUS_CAPACITY_BYTES = 1L << 30;

  public static final String HUGE_PAGES = "-XX:+UseTransparentHugePages";

  private static final int MAX_WARM_UP_S = 45;

  private static final long MIN_HEAP_MIB = 320;
  private static final long BASE_HEAP_MIB = 192;

  /** A 2 KB fragment takes 36 bytes of index. The rest is for deleted events and the collector. */
  private static final long CAPACITY_PER_HEAP_BYTE = 37;

  /**
   * Deleted events stay for 15 s at least, so a small node's heap must follow its rate. This holds
   * 25,000 events of 40 fragments a second. The smallest nodes need less, as their disk holds less.
   */
  private static final long FULL_RATE_HEAP_MIB = 512;

  /** Small fragments come four times as fast, and their index is a fifth of their size. */
  private static final long SMALL_FRAGMENTS_HEAP_MIB = 4 * FULL_RATE_HEAP_MIB;

  /** The young generation, the map, and entries and reads in flight. */
  static final long WORKING_HEAP_BYTES = 96 << 20;

  private static final int LARGE_NODE_CORES = 3;
  private static final long LARGE_NODE_HEAP_MIB = 1024;
  private static final long MAX_YOUNG_MIB = 192;

  private static final int MIN_CORES_TO_OPTIMISE = 2;

  /** Of 256 cards each. A pause takes a few milliseconds over so many. */
  private static final int MAX_UNSCANNED_CARD_BUFFERS = 32;

  private static final Path HUGE_PAGE_MODE = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

  private JvmFlags() {}

  /** How much each node's index may take. A fifth stays free, or collections would never end. */
  static long indexBytes(long processHeapBytes) {
    long heapBytes = processHeapBytes / MachineShare.nodesInProcess();
    return Math.max(heapBytes / 2, (heapBytes - WORKING_HEAP_BYTES) / 5 * 4);
  }

  /** More than {@link #heapMib(long)} where the node's share of the memory has it to spare. */
  static long heapMib(long capacityBytes, long memoryBytes) {
    long spareMib = (Math.min(capacityBytes, memoryBytes) / 4) >> 20;
    return Math.max(heapMib(capacityBytes), Math.min(SMALL_FRAGMENTS_HEAP_MIB, spareMib));
  }

  /** The heap that a node of this capacity needs for fragments of 2 KB. */
  public static long heapMib(long capacityBytes) {
    long capacityMib = capacityBytes >> 20;
    long forRateMib = Math.min(FULL_RATE_HEAP_MIB, MIN_HEAP_MIB + capacityMib / 4);
    return Math.max(forRateMib, BASE_HEAP_MIB + capacityMib / CAPACITY_PER_HEAP_BYTE);
  }

  /** Or the container's. */
  public static long machineMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** For each of so many nodes that share this machine, in a process of its own. */
  public static List<String> of(long capacityBytes, int nodes, boolean tls) {
    return of(capacityBytes, 1, nodes, tls);
  }

  /** For a process that has {@code inProcess} of the machine's nodes, each of this capacity. */
  public static List<String> of(long capacityBytes, int inProcess, int nodes, boolean tls) {
    int cores = Runtime.getRuntime().availableProcessors() * inProcess / nodes;
    // The optimising compiler takes a third of a core for a minute, while the code is slowest.
    // But only it has the fast AES, without which the JDK's TLS is fifty times slower, and
    // that is what runs where BoringSSL can't load.
    boolean optimise = tls || cores >= MIN_CORES_TO_OPTIMISE;
    // With less than a core each, the nodes' warm-ups would add up to minutes.
    boolean warmUp = cores >= 1 && capacityBytes >= MIN_SERIOUS_CAPACITY_BYTES;
    long heapMib = inProcess * heapMib(capacityBytes, machineMemoryBytes() / nodes);
    MachineShare share = new MachineShare(cores / inProcess, machineMemoryBytes() / nodes);
    long bufferMib = (inProcess * share.bufferBytes(capacityBytes)) >> 20;
    List<String> flags =
        List.of(
            "-Xmx" + heapMib + "m",
            // Only a leak gets so far. The allocator rounds up, the warm-up has nodes of its own,
            // and a slow disk can owe a checkpoint of the whole index.
            "-XX:MaxDirectMemorySize=" + (2 * bufferMib + heapMib) + "m",
            // Named, because on a small machine the default is a collector with long pauses.
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=6",
            // A pause is spent copying new index entries, so copy each at most twice.
            "-XX:MaxTenuringThreshold=1",
            // The heap follows what is in use, in both directions. G1 would also grow it whenever a
            // few pauses come close together, though with a fixed young generation that saves none.
            "-XX:GCTimeRatio=1",
            "-XX:MinHeapFreeRatio=50",
            "-XX:MaxHeapFreeRatio=60",
            // Old regions are full of small live objects, so take few of them in a pause.
            "-XX:G1MixedGCCountTarget=32",
            // Left alone, each of the many nodes of one machine would start threads for all its
            // cores.
            "-XX:ParallelGCThreads=" + Math.max(2, Math.min(4, Math.max(inProcess, cores / 2))),
            "-XX:ConcGCThreads=1",
            "-XX:CICompilerCount=" + Math.max(2, Math.min(6, cores - 2)),
            // After a restart under load, the compilers take only what the loop leaves. Any user
            // may
            // lower a priority, but the JVM warns all who aren't root that they can't raise one.
            "-XX:ThreadPriorityPolicy=1",
            "-XX:CompilerThreadPriority=8",
            "-XX:-PrintWarnings",
            "-XX:TieredStopAtLevel=" + (optimise ? 4 : 1),
            // A whole turn of the event loop inlined takes seconds to compile, and runs slowly
            // meanwhile.
            "-XX:FreqInlineSize=100",
            "-XX:MaxInlineLevel=9",
            "-XX:InlineSmallCode=1000",
            // Compile untaken branches too, or a new run or a failover discards the code when it is
            // needed most.
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            // The JVM's statistics file is mapped, so a busy disk would lengthen pauses; and its
            // sampler wakes an idle node 20 times a second.
            "-XX:-UsePerfData",
            "-XX:+ExitOnOutOfMemoryError",
            // Sockets and TLS use native libraries, of which Java 24 and later would warn.
            "--enable-native-access=ALL-UNNAMED",
            // The warm-up ends with a collection, which must not stop a node that already serves.
            "-XX:+ExplicitGCInvokesConcurrent",
            "-D" + WARM_UP_S + "=" + (warmUp ? MAX_WARM_UP_S : 0),
            "-D" + MachineShare.CORES + "=" + cores,
            "-D" + MachineShare.NODES + "=" + inProcess,
            "-Dio.netty.leakDetection.level=disabled");
    return Stream.of(
            flags.stream(),
            generationFlags(cores, heapMib, inProcess),
            refinementFlags(),
            trimFlags(heapMib),
            hugePageFlags(warmUp))
        .flatMap(each -> each)
        .toList();
  }

  /**
   * A small young generation has short pauses. Without its floor, that of a large heap is above the
   * ceiling, and no pause goal holds. But at a large node's rate it would be collected all the
   * time, and promote what is only in flight (journal/decisions/deferred-copies.md). G1 shrinks it
   * as the heap fills, so it takes no room from the index.
   */
  static Stream<String> generationFlags(int cores, long heapMib, int inProcess) {
    // A large heap begins at its ceiling, untouched, or a restart would mark it at every step of
    // its growth. Unlike -Xms, this fits under an operator's -Xmx. Linux refuses all of its memory.
    String first = heapMib < LARGE_NODE_HEAP_MIB ? "-Xms64m" : "-XX:InitialRAMPercentage=50";
    if (cores < LARGE_NODE_CORES || heapMib < LARGE_NODE_HEAP_MIB) {
      return Stream.of(first, "-XX:MinHeapSize=64m", "-XX:NewSize=8m", "-XX:MaxNewSize=32m");
    }
    return Stream.of(
        first,
        "-XX:MinHeapSize=" + 256 * inProcess + "m",
        "-Xmn" + Math.min(MAX_YOUNG_MIB, heapMib / 10) + "m");
  }

  /**
   * The C library would keep the 50 MB that the warm-up and the compilers have freed. Early
   * releases of Java 17 and 21 lack the flag.
   */
  static Stream<String> trimFlags(long heapMib) {
    String name = "TrimNativeHeapInterval";
    try {
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption(name);
    } catch (IllegalArgumentException unknown) {
      return Stream.of();
    }
    return heapMib < LARGE_NODE_HEAP_MIB
        ? Stream.of()
        : Stream.of("-XX:" + name + "=" + TimeUnit.SECONDS.toMillis(HeapPacer.PERIOD_S));
  }

  /**
   * A node sleeps hundreds of times a second and wakes with cold caches, so it spends much of its
   * time translating addresses. Small nodes do without, as huge pages take more memory.
   */
  public static Stream<String> hugePageFlags(boolean wanted) {
    try {
      return wanted && !Files.readString(HUGE_PAGE_MODE).contains("[never]")
          ? Stream.of(HUGE_PAGES)
          : Stream.of();
    } catch (IOException noSuchPages) {
      return Stream.of();
    }
  }

  /**
   * A node changes the same few old objects all the time. G1's thread for such changes would scan
   * them again and again, where a pause scans each once. Java 20 replaced that thread's rules, and
   * has no such flags.
   */
  private static Stream<String> refinementFlags() {
    return Runtime.version().feature() >= 20
        ? Stream.of()
        : Stream.of(
            "-XX:-G1UseAdaptiveConcRefinement",
            "-XX:G1ConcRefinementGreenZone=" + MAX_UNSCANNED_CARD_BUFFERS);
  }
}
