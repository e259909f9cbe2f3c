package org.evbuf.comparisons;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** The part that is the same for every peer: pacing, accounting, the fault and the result. */
final class Load {
  private static final int MAX_EVENTS = 1 << 22;
  private static final long SECOND_NS = 1_000_000_000L;
  private static final long DRAIN_NS = 40 * SECOND_NS;

  /** What a peer stores for each byte of a copy, roughly. */
  private static final double STORAGE_OVERHEAD = 1.04;

  private record Sample(long timeNs, int finished, Usage usage) {}

  private final Options options;
  private final boolean fixedRate;
  private final int rateHz;
  private final int window;
  private final int warmupS;
  private final int measuredS;
  private final long storageLimitBytes;

  private final AtomicIntegerArray acks = new AtomicIntegerArray(MAX_EVENTS);
  private final AtomicIntegerArray deliveries = new AtomicIntegerArray(MAX_EVENTS);
  private final long[] completeNs = new long[MAX_EVENTS];
  private final long[] deliveredNs = new long[MAX_EVENTS];

  /** One for each readout, so that they don't contend. */
  private final Histogram[] putMicros = new Histogram[Payload.READOUTS];

  private final AtomicInteger finished = new AtomicInteger();
  private final AtomicInteger duplicates = new AtomicInteger();
  private final AtomicInteger newest = new AtomicInteger();
  private final AtomicInteger endEvent = new AtomicInteger();
  private volatile long startNs;

  /** {@code copies} is how many times the peer stores each payload byte. */
  Load(Options options, int copies) {
    this.options = options;
    fixedRate = options.text("mode", "max").equals("fixed");
    rateHz = options.number("rate", 1000);
    window = options.number("window", 4096);
    warmupS = options.number("warmup", 10);
    measuredS = options.number("seconds", 15);
    storageLimitBytes = options.number("max-gb", 24) * 1_000_000_000L;
    // Unless the peer trims its log, every copy of everything sent must fit.
    double fitting =
        options.isOn("trim")
            ? MAX_EVENTS
            : storageLimitBytes / (STORAGE_OVERHEAD * copies * Payload.EVENT_BYTES);
    // A fixed rate goes on a little, so that its end is not measured.
    int wanted = fixedRate ? rateHz * (warmupS + measuredS) + rateHz / 2 : MAX_EVENTS;
    endEvent.set((int) Math.min(fitting, wanted));
    Arrays.setAll(putMicros, readout -> new SynchronizedHistogram(3));
  }

  /** The peer acknowledged one fragment. */
  void acked(int event, int readout) {
    long nowNs = System.nanoTime();
    if (measured(event)) {
      putMicros[readout].recordValue((nowNs - dueNs(event)) / 1000);
    }
    if (acks.incrementAndGet(event) == Payload.READOUTS) {
      completeNs[event] = nowNs;
    }
  }

  /** A worker holds the whole event and has checked it. Returns false for a repeated delivery. */
  boolean delivered(int event) {
    if (deliveries.incrementAndGet(event) > 1) {
      duplicates.incrementAndGet();
      return false;
    }
    deliveredNs[event] = System.nanoTime();
    return true;
  }

  /** The peer acknowledged the commit, acknowledgement or delete of this many events. */
  void finished(int events) {
    finished.addAndGet(events);
  }

  /** Drives one put function per readout, then prints the result and exits. */
  void run(String peer, List<IntConsumer> readouts) throws IOException, InterruptedException {
    Threads.spawn("storage", this::watchStorage);
    startNs = System.nanoTime() + SECOND_NS / 20;
    readouts.forEach(put -> Threads.spawn("readout", () -> feed(put)));
    List<Sample> samples = measure();
    if (!fixedRate) {
      endEvent.accumulateAndGet(newest.get() + 64, Math::min);
    }
    long deadlineNs = System.nanoTime() + DRAIN_NS;
    while (!drained() && System.nanoTime() < deadlineNs) {
      Thread.sleep(10);
    }
    boolean drained = drained();
    System.out.println(report(peer, samples));
    Runtime.getRuntime().halt(drained ? 0 : 2);
  }

  /** Samples once a second after the warm-up, until the time or the storage is spent. */
  private List<Sample> measure() throws IOException, InterruptedException {
    List<Sample> samples = new ArrayList<>();
    for (int second = 0; second <= measuredS; second++) {
      Threads.sleepUntil(startNs + (warmupS + second) * SECOND_NS);
      if (newest.get() >= endEvent.get() - 1) {
        break;
      }
      List<String> serverPids = List.of(options.text("pids", "").split(",", -1));
      samples.add(
          new Sample(
              System.nanoTime(),
              finished.get(),
              Usage.now(serverPids, options.text("device", ""))));
      if (second == 1 && !options.text("fault", "").isEmpty()) {
        signal(options.text("fault", ""), serverPids.get(0));
      }
    }
    if (samples.size() < 2) {
      throw new IllegalStateException("--max-gb was spent before a second had been measured");
    }
    return samples;
  }

  /** A fixed rate is an open loop. Otherwise at most {@code window} events are unfinished. */
  private void feed(IntConsumer put) {
    for (int event = 0; event < endEvent.get(); event++) {
      if (fixedRate) {
        Threads.sleepUntil(dueNs(event));
      } else {
        while (event >= finished.get() + window) {
          LockSupport.parkNanos(1_000_000);
        }
        if (event > newest.get()) {
          newest.accumulateAndGet(event, Math::max);
        }
      }
      put.accept(event);
    }
  }

  private void watchStorage() throws IOException, InterruptedException {
    FileStore store = Files.getFileStore(Path.of(options.text("data", ".")));
    long freeBytes = store.getUsableSpace();
    while (freeBytes - store.getUsableSpace() <= storageLimitBytes) {
      Thread.sleep(100);
    }
    throw new IllegalStateException("the file system filled by more than --max-gb");
  }

  private boolean drained() {
    return unfinished() == 0 && unacked() == 0;
  }

  private int unfinished() {
    return Math.max(0, endEvent.get() - finished.get());
  }

  private int unacked() {
    int missing = 0;
    for (int event = 0; event < endEvent.get(); event++) {
      missing += Payload.READOUTS - acks.get(event);
    }
    return missing;
  }

  private ObjectNode report(String peer, List<Sample> samples) {
    Sample first = samples.get(0);
    Sample last = samples.get(samples.size() - 1);
    Usage spent = last.usage.since(first.usage);
    double events = Math.max(1, last.finished - first.finished);
    double seconds = (last.timeNs - first.timeNs) / 1e9;
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("peer", peer)
            .put("args", options.text("label", ""))
            .put("seconds", rounded(seconds))
            .put("events_per_s", rounded(events / seconds))
            .put("server_cpu_ms_per_event", rounded(spent.serverCpuMs() / events))
            .put("client_cpu_ms_per_event", rounded(spent.clientCpuMs() / events))
            .put(
                "disk_bytes_per_payload_byte",
                rounded(spent.deviceBytes() / events / Payload.EVENT_BYTES))
            .put("disk_mb_per_s", rounded(spent.deviceBytes() / 1e6 / seconds))
            .put("disk_flushes_per_s", rounded(spent.deviceFlushes() / seconds));
    if (fixedRate) {
      Histogram puts = new Histogram(3);
      Arrays.stream(putMicros).forEach(puts::add);
      json.set("put_ms", percentiles(puts));
      json.set("complete_to_worker_ms", percentiles(completeToWorkerMicros()));
    }
    return json.put("unacked", unacked())
        .put("unfinished", unfinished())
        .put("duplicates", duplicates.get());
  }

  private Histogram completeToWorkerMicros() {
    Histogram micros = new Histogram(3);
    for (int event = 0; event < endEvent.get(); event++) {
      if (measured(event) && completeNs[event] != 0 && deliveredNs[event] != 0) {
        micros.recordValue(Math.max(0, deliveredNs[event] - completeNs[event]) / 1000);
      }
    }
    return micros;
  }

  private static ObjectNode percentiles(Histogram micros) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("p50", rounded(micros.getValueAtPercentile(50) / 1e3))
        .put("p99", rounded(micros.getValueAtPercentile(99) / 1e3))
        .put("max", rounded(micros.getMaxValue() / 1e3));
  }

  private static double rounded(double value) {
    return Math.round(value * 100) / 100.0;
  }

  /** Java can send only SIGTERM and SIGKILL, so this borrows the shell's {@code kill}. */
  private static void signal(String name, String pid) throws IOException, InterruptedException {
    if (new ProcessBuilder("bash", "-c", "kill -s \"$0\" \"$1\"", name, pid).start().waitFor()
        != 0) {
      throw new IOException("can't send SIG" + name + " to " + pid);
    }
  }

  private boolean measured(int event) {
    return fixedRate && event >= rateHz * warmupS && event < rateHz * (warmupS + measuredS);
  }

  private long dueNs(int event) {
    return startNs + event * SECOND_NS / rateHz;
  }
}
