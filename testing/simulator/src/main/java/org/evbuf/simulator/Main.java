package org.evbuf.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.support.CoverageMark;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a range of seeds, or replays one. */
@Command(
    name = "tools/simulate",
    description = "Runs seeded simulations, and exits with 1 if any fails.")
public final class Main implements Callable<Integer> {
  private static final int PROGRESS_SECONDS = 60;

  @Parameters(index = "0", paramLabel = "FIRST", description = "The first seed.")
  private long first;

  @Parameters(
      index = "1",
      paramLabel = "COUNT",
      defaultValue = "1",
      description = "How many seeds.")
  private long count;

  @Option(names = "--threads", description = "Default: one a core.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--trace",
      description = "Prints every call, answer, frame and fault of seed FIRST.")
  private boolean trace;

  @Option(names = "--nodes", description = "Runs one large cluster from seed FIRST instead.")
  private int nodes;

  @Option(names = "--groups-per-node", description = "For --nodes. Default: ${DEFAULT-VALUE}.")
  private int groupsPerNode = ClusterMap.Shape.DEFAULT_GROUPS_PER_NODE;

  private final Map<CoverageMark, Integer> seedsByPath = new ConcurrentHashMap<>();
  private final LongAdder passes = new LongAdder();
  private final LongAdder failures = new LongAdder();
  private final LongAdder steps = new LongAdder();
  private final LongAdder simulatedMs = new LongAdder();
  private final LongAdder savedEvents = new LongAdder();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Main()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (nodes > 0) {
      System.out.println(LargeCluster.run(first, nodes, groupsPerNode));
      return 0;
    }
    if (trace) {
      System.out.println(Trial.run(first, System.out::println));
      return 0;
    }
    long startNs = System.nanoTime();
    AtomicLong next = new AtomicLong(first);
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    List<Future<?>> runners = new ArrayList<>();
    for (int thread = 0; thread < threads; thread++) {
      runners.add(pool.submit(() -> runSeeds(next)));
    }
    pool.shutdown();
    while (!pool.awaitTermination(PROGRESS_SECONDS, TimeUnit.SECONDS)) {
      System.out.println("So far: " + tally(startNs));
    }
    for (Future<?> runner : runners) {
      runner.get();
    }
    System.out.println("Seeds that reached each rare path:");
    for (CoverageMark path : CoverageMark.values()) {
      System.out.printf("%-28s %,15d%n", path, seedsByPath.getOrDefault(path, 0));
    }
    System.out.printf(
        "%s: %,d steps, %,d simulated seconds, %,d saved events%n",
        tally(startNs), steps.sum(), simulatedMs.sum() / 1000, savedEvents.sum());
    return failures.sum() == 0 ? 0 : 1;
  }

  private String tally(long startNs) {
    long failed = failures.sum();
    return "%,d seeds, %,d failed, in %,d s"
        .formatted(passes.sum() + failed, failed, (System.nanoTime() - startNs) / 1_000_000_000);
  }

  private void runSeeds(AtomicLong next) {
    for (long seed = next.getAndIncrement(); seed < first + count; seed = next.getAndIncrement()) {
      try {
        Trial.Result result = Trial.run(seed, null);
        result.reached().forEach(path -> seedsByPath.merge(path, 1, Integer::sum));
        steps.add(result.steps());
        simulatedMs.add(result.simulatedMs());
        savedEvents.add(result.savedEvents());
        passes.increment();
      } catch (Trial.Failure failure) {
        failures.increment();
        System.out.println(failure.getMessage());
      } catch (RuntimeException | Error e) {
        failures.increment();
        System.out.println("seed " + seed + " failed, and ended its thread: " + e);
        throw e;
      }
    }
  }
}
