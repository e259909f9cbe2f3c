package org.evbuf.bench.measure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.ClientThreads;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;

/**
 * Measures how farms of different shapes find events on an otherwise idle cluster: {@code
 * ClaimRouting SEEDS PID...}, with the process ids of the nodes. {@code -Dworkers} sizes the large
 * farms.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each worker is a chain of futures.
public final class ClaimRouting {
  private static final int SECONDS = 5;
  private static final int WORKERS = Integer.getInteger("workers", 2_000);
  private static final int SETTLE_MS = 2_000;

  /** The farm starts first, unless there is a backlog. */
  private record Farm(
      String name, int workers, IntUnaryOperator thinkMs, int eventsPerS, boolean backlog) {}

  private static final List<Farm> FARMS =
      List.of(
          new Farm("warm-up", 200, worker -> 10, 2_000, false),
          new Farm("warm-up", 200, worker -> 10, 2_000, false),
          new Farm("idle farm", WORKERS, worker -> 100, 1_000, false),
          new Farm("backlog", WORKERS, worker -> WORKERS / 2, 2_000, true),
          new Farm("uneven", 200, worker -> worker % 10 == 0 ? 5 : 1_000, 1_000, false),
          new Farm("few workers", 3, worker -> 0, 200, false),
          new Farm("no events", WORKERS, worker -> 100, 0, false),
          new Farm("no workers", 0, worker -> 0, 0, false));

  private final Farm farm;
  private final EvbufClient operator;
  private final ClientOptions options;
  private final List<ProcessHandle> nodes;

  /** When each unclaimed event was put. */
  private final ConcurrentNavigableMap<Long, Long> putAtNs = new ConcurrentSkipListMap<>();

  private final Histogram waitsNs = new ConcurrentHistogram(3);
  private final Histogram ageErrorsNs = new ConcurrentHistogram(3);
  private final CountDownLatch unfinished;

  private ClaimRouting(
      Farm farm, EvbufClient operator, ClientOptions options, List<ProcessHandle> nodes) {
    this.farm = farm;
    this.operator = operator;
    this.options = options;
    this.nodes = nodes;
    this.unfinished = new CountDownLatch(farm.eventsPerS * SECONDS);
  }

  public static void main(String[] args) throws InterruptedException {
    ClientOptions options = ClientOptions.of(args[0]);
    List<ProcessHandle> nodes =
        Stream.of(args)
            .skip(1)
            .map(id -> ProcessHandle.of(Long.parseLong(id)).orElseThrow())
            .toList();
    try (EvbufClient operator = EvbufClient.connect(options)) {
      for (Farm farm : FARMS) {
        new ClaimRouting(farm, operator, options, nodes).measure();
      }
    }
  }

  private void measure() throws InterruptedException {
    long run = 1 + operator.admin().runs().join().stream().mapToLong(r -> r.run()).max().orElse(0);
    operator.admin().openRun(run, RunSettings.of(1)).join();
    operator.prepare(run).join();
    try (ClientThreads threads = new ClientThreads(6)) {
      if (farm.backlog) {
        trigger(run);
      }
      long[] requestsBefore = claimRequests();
      for (int i = 0; i < farm.workers; i++) {
        work(threads.connect(options), farm.thinkMs.applyAsInt(i));
      }
      if (!farm.backlog) {
        Thread.sleep(SETTLE_MS);
        requestsBefore = claimRequests();
      }
      long cpuBeforeNs = cpuNs();
      long startNs = System.nanoTime();
      if (!farm.backlog) {
        trigger(run);
      }
      if (!unfinished.await(60, TimeUnit.SECONDS)) {
        throw new IllegalStateException(unfinished.getCount() + " events were never finished");
      }
      report(requestsBefore, (double) (cpuNs() - cpuBeforeNs), System.nanoTime() - startNs);
    }
  }

  private void trigger(long run) {
    long startNs = System.nanoTime();
    for (long event = 0; event < (long) farm.eventsPerS * SECONDS; event++) {
      LockSupport.parkNanos(startNs + event * 1_000_000_000 / farm.eventsPerS - System.nanoTime());
      putAtNs.put(event, System.nanoTime());
      operator.put(run, event, 0, new byte[128]);
    }
    LockSupport.parkNanos(startNs + TimeUnit.SECONDS.toNanos(SECONDS) - System.nanoTime());
  }

  private void work(EvbufClient worker, int thinkMs) {
    worker
        .claim(ClaimOptions.of(Queue.READY).withWait(Duration.ofMinutes(10)))
        .thenAccept(
            claims -> {
              Claim claim = claims.get(0);
              record(claim.event());
              CompletableFuture.delayedExecutor(thinkMs, TimeUnit.MILLISECONDS, Runnable::run)
                  .execute(
                      () -> {
                        claim.delete().thenRun(unfinished::countDown);
                        work(worker, thinkMs);
                      });
            });
  }

  private void record(long event) {
    Map.Entry<Long, Long> oldest = putAtNs.firstEntry();
    Long sinceNs = putAtNs.remove(event);
    if (sinceNs != null) {
      waitsNs.recordValue(System.nanoTime() - sinceNs);
      ageErrorsNs.recordValue(Math.max(0, sinceNs - oldest.getValue()));
    }
  }

  private long[] claimRequests() {
    List<Long> counts = new ArrayList<>();
    for (var node : operator.admin().map().join().nodes()) {
      counts.add(operator.admin().describe(node.address()).join().counters().claimRequests());
    }
    return counts.stream().mapToLong(count -> count).toArray();
  }

  private long cpuNs() {
    return nodes.stream().mapToLong(n -> n.info().totalCpuDuration().orElseThrow().toNanos()).sum();
  }

  private void report(long[] requestsBefore, double cpuNs, long elapsedNs) {
    long[] after = claimRequests();
    var requests =
        IntStream.range(0, after.length)
            .mapToLong(i -> after[i] - requestsBefore[i])
            .summaryStatistics();
    System.out.printf(
        "%-12s put to claim p50 %6.1f p99 %6.1f ms | age error p99 %6.1f ms | %6d claim requests,"
            + " %.2f an event, busiest node %.2f of the mean | %4.1f%% of a core a node | %.1f s%n",
        farm.name,
        waitsNs.getValueAtPercentile(50) / 1e6,
        waitsNs.getValueAtPercentile(99) / 1e6,
        ageErrorsNs.getValueAtPercentile(99) / 1e6,
        requests.getSum(),
        (double) requests.getSum() / waitsNs.getTotalCount(),
        requests.getMax() / requests.getAverage(),
        100 * cpuNs / elapsedNs / nodes.size(),
        elapsedNs / 1e9);
  }
}
