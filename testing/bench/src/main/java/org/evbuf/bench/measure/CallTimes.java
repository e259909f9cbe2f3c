package org.evbuf.bench.measure;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.IntConsumer;
import org.HdrHistogram.Histogram;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.PutResult;
import org.evbuf.client.Scan;
import org.evbuf.client.Span;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;

/** Times each call, one at a time, on an otherwise idle cluster: {@code CallTimes SEEDS}. */
public final class CallTimes {
  private static final int SUBDETECTORS = 4;
  private static final int STREAM_PUTS = 200_000;

  private final EvbufClient client;
  private long run;
  private boolean warm;

  private CallTimes(EvbufClient client) {
    this.client = client;
    this.run = client.admin().runs().join().stream().mapToLong(r -> r.run()).max().orElse(0);
  }

  public static void main(String[] args) throws InterruptedException {
    try (EvbufClient client = EvbufClient.connect(args[0])) {
      CallTimes times = new CallTimes(client);
      times.stream();
      times.calls(2_048, 1, 1_000);
      times.warm = true;
      for (int i = 0; i < 3; i++) {
        times.stream();
      }
      times.calls(32, 1, 500);
      times.calls(2_048, 1, 500);
      times.calls(1 << 20, 1, 40);
      times.calls(2_048, 1_000_000_000_039L, 500);
    }
  }

  private void calls(int bytes, long stride, int events) {
    print(
        "%n%d events of %d x %d bytes, numbered in steps of %d",
        events, SUBDETECTORS, bytes, stride);
    long firstRun = run + 1;
    time("open a run", 20, i -> client.admin().openRun(++run, RunSettings.of(SUBDETECTORS)).join());
    byte[] value = new byte[bytes];
    new Random(1).nextBytes(value);
    time(
        "put",
        events * SUBDETECTORS,
        i -> saved(client.put(run, i / SUBDETECTORS * stride, i % SUBDETECTORS, value).join()));
    time("get", events, i -> client.get(run, i * stride, 1).join());
    time(
        "scan one event",
        events,
        i -> read(client.scan(run, i * stride, i * stride), SUBDETECTORS));
    time("scan all", 10, i -> read(client.scan(run, 0, -1L), events * SUBDETECTORS));
    time(
        "scan one subdetector",
        10,
        i -> read(client.scan(run, Span.ofEvents(0, -1L), Selection.of(2)), events));
    List<Claim> claims = new ArrayList<>();
    time(
        "claim with fragments",
        events,
        i -> {
          claims.add(client.claim(ClaimOptions.of(Queue.READY)).join().get(0));
          claims.get(i).fragments().join();
        });
    time("read one subdetector", events, i -> claims.get(i).read(Selection.of(2)).join());
    time("delete", events, i -> claims.get(i).delete().join());
    time("close a run", 20, i -> client.admin().closeRun(firstRun + i).join());
  }

  /** One thread puts 2 KB fragments as fast as they are saved, with 32 MB unanswered at most. */
  private void stream() throws InterruptedException {
    client.admin().openRun(++run, RunSettings.of(40)).join();
    client.prepare(run).join();
    byte[] value = new byte[2_048];
    int window = 16_384;
    Semaphore room = new Semaphore(window);
    long cpuNs = cpuNs();
    long startNs = System.nanoTime();
    for (int i = 0; i < STREAM_PUTS; i++) {
      room.acquire();
      client.put(
          run,
          i / 40,
          i % 40,
          value,
          result -> {
            room.release();
            saved(result);
          });
    }
    room.acquire(window);
    print(
        "stream: %.0f puts/s, %.2f us of this process's CPU a put",
        STREAM_PUTS * 1e9 / (System.nanoTime() - startNs), (cpuNs() - cpuNs) / 1e3 / STREAM_PUTS);
    ClaimOptions many =
        ClaimOptions.of(Queue.READY)
            .withMax(256)
            .withSelection(Selection.NONE)
            .withWait(Duration.ZERO);
    for (List<Claim> claims = client.claim(many).join();
        !claims.isEmpty();
        claims = client.claim(many).join()) {
      claims.stream().map(Claim::delete).toList().forEach(CompletableFuture::join);
    }
  }

  private static long cpuNs() {
    return ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
        .getProcessCpuTime();
  }

  private static void saved(PutResult result) {
    if (!result.saved()) {
      throw new IllegalStateException(result.toString());
    }
  }

  private static void read(Scan scan, int expected) {
    int count = 0;
    for (List<Fragment> page = scan.next().join(); !page.isEmpty(); page = scan.next().join()) {
      count += page.size();
    }
    if (count != expected) {
      throw new IllegalStateException("read " + count + " fragments, not " + expected);
    }
  }

  private void time(String name, int count, IntConsumer call) {
    Histogram timesNs = new Histogram(3);
    for (int i = 0; i < count; i++) {
      long startNs = System.nanoTime();
      call.accept(i);
      timesNs.recordValue(System.nanoTime() - startNs);
    }
    print(
        "%-22s p50 %7.2f ms   p99 %7.2f ms",
        name, timesNs.getValueAtPercentile(50) / 1e6, timesNs.getValueAtPercentile(99) / 1e6);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void print(String format, Object... values) {
    if (warm) {
      System.out.printf(format + "%n", values);
    }
  }
}
