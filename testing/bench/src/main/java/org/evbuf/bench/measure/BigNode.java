package org.evbuf.bench.measure;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;

/**
 * Takes one node through the steps named, and says for each what it cost the node, and how long a
 * second client's questions waited for its event loop: {@code BigNode ADDRESS PID STEP...}.
 *
 * <pre>
 * open:SUBDETECTORS
 * put:EVENTS:BYTES:SENT:DRIFT:RATE   SENT subdetectors, each DRIFT events behind the one before
 * drain:EVENTS:RATE                  claims with fragments, and deletes
 * from:EVENT                         where the next put starts
 * mark                               marks every event incomplete
 * leave-out:SUBDETECTOR
 * close
 * rest:SECONDS
 * </pre>
 *
 * Steps joined by {@code +} run together.
 */
public final class BigNode {
  private static final long RUN = 1;
  private static final int WINDOW = 16_384;

  private final EvbufClient client;
  private final String address;
  private final ProcessHandle node;
  private final Recorder waitsUs = new Recorder(2);
  private final Recorder putsUs = new Recorder(2);
  private volatile boolean probing;
  private long nextEvent;

  private BigNode(EvbufClient client, String address, ProcessHandle node) {
    this.client = client;
    this.address = address;
    this.node = node;
  }

  public static void main(String[] args) throws InterruptedException {
    try (EvbufClient client = EvbufClient.connect(args[0]);
        EvbufClient prober = EvbufClient.connect(args[0])) {
      BigNode big =
          new BigNode(client, args[0], ProcessHandle.of(Long.parseLong(args[1])).orElseThrow());
      Thread probe = new Thread(() -> big.probe(prober));
      probe.setDaemon(true);
      probe.start();
      for (String step : List.of(args).subList(2, args.length)) {
        big.measure(step);
      }
    }
  }

  private void probe(EvbufClient prober) {
    while (true) {
      long startNs = System.nanoTime();
      if (probing) {
        prober.admin().describe(address).exceptionally(late -> null).join();
        waitsUs.recordValue((System.nanoTime() - startNs) / 1000);
      }
      LockSupport.parkNanos(5_000_000);
    }
  }

  private void measure(String step) throws InterruptedException {
    NodeReport.Counters before = report().counters();
    Duration cpuBefore = cpu();
    long startNs = System.nanoTime();
    probing = !step.startsWith("rest");
    waitsUs.reset();
    Stream.of(step.split("\\+"))
        .map(
            part ->
                CompletableFuture.runAsync(
                    () -> take(part.split(":", -1)), job -> new Thread(job).start()))
        .toList()
        .forEach(CompletableFuture::join);
    double seconds = (System.nanoTime() - startNs) / 1e9;
    double cpuSeconds = cpu().minus(cpuBefore).toMillis() / 1e3;
    // What a step changed is saved by the next checkpoint, which counts as part of it.
    Thread.sleep(step.matches("close|mark|leave-out.*") ? 6000 : 0);
    Histogram waits = waitsUs.getIntervalHistogram();
    NodeReport after = report();
    long putBytes = after.counters().putBytes() - before.putBytes();
    long writtenBytes = after.counters().writtenBytes() - before.writtenBytes();
    System.out.printf(
        "%-28s %6.2f s, CPU %6.2f s, waits p99 %5.1f max %6.1f ms, put p99 %5.1f ms, %5d MB written, %.2f a byte put,"
            + " %.0f%% full%n",
        step,
        seconds,
        cpuSeconds,
        waits.getValueAtPercentile(99) / 1e3,
        waits.getMaxValue() / 1e3,
        putsUs.getIntervalHistogram().getValueAtPercentile(99) / 1e3,
        writtenBytes / 1_000_000,
        putBytes == 0 ? 0 : (double) writtenBytes / putBytes,
        after.gauges().fillPermille() / 10.0);
  }

  private void take(String[] step) {
    int[] n = List.of(step).stream().skip(1).mapToInt(Integer::parseInt).toArray();
    switch (step[0]) {
      case "open" -> client.admin().openRun(RUN, RunSettings.of(n[0])).join();
      case "put" -> put(n[0], new byte[n[1]], n[2], n[3], n[4]);
      case "drain" -> drain(n[0], n[1]);
      case "leave-out" -> client.admin().expect(RUN, n[0], 0, false).join();
      case "close" -> client.admin().closeRun(RUN).join();
      case "rest" ->
          new CompletableFuture<>().completeOnTimeout(step, n[0], TimeUnit.SECONDS).join();
      case "from" -> nextEvent = n[0];
      case "mark" -> client.admin().markIncomplete(RUN, 0, -1L).join();
      default -> throw new IllegalArgumentException("no such step: " + step[0]);
    }
  }

  private void put(int events, byte[] value, int sent, int drift, int perSecond) {
    Semaphore room = new Semaphore(WINDOW);
    AtomicLong refused = new AtomicLong();
    long startNs = System.nanoTime();
    for (int lead = 0; lead < events + drift * (sent - 1); lead++) {
      pace(startNs, lead, perSecond);
      for (int subdetector = 0; subdetector < sent; subdetector++) {
        int nth = lead - drift * subdetector;
        if (nth >= 0 && nth < events) {
          room.acquireUninterruptibly();
          long sentNs = System.nanoTime();
          client.put(
              RUN,
              nextEvent + nth,
              subdetector,
              value,
              result -> {
                refused.addAndGet(result.saved() ? 0 : 1);
                putsUs.recordValue((System.nanoTime() - sentNs) / 1000);
                room.release();
              });
        }
      }
    }
    room.acquireUninterruptibly(WINDOW);
    nextEvent += events;
    if (refused.get() > 0) {
      System.out.println(refused + " puts were not saved");
    }
  }

  private void drain(int events, int perSecond) {
    long startNs = System.nanoTime();
    for (int done = 0; done < events; ) {
      pace(startNs, done, perSecond);
      ClaimOptions options = ClaimOptions.of(Queue.READY).withMax(Math.min(32, events - done));
      List<Claim> claims = client.claim(options).join();
      claims.stream().map(Claim::delete).toList().forEach(CompletableFuture::join);
      done += claims.size();
    }
  }

  private static void pace(long startNs, int done, int perSecond) {
    LockSupport.parkNanos(startNs + done * 1_000_000_000L / perSecond - System.nanoTime());
  }

  private NodeReport report() {
    return client.admin().describe(address).join();
  }

  private Duration cpu() {
    return node.info().totalCpuDuration().orElseThrow();
  }
}
