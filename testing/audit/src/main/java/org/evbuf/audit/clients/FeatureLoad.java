package org.evbuf.audit.clients;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.History;
import org.evbuf.client.EvbufClient;

/**
 * The clients of the farm's features. They have runs of their own, beside those of {@link Load}.
 */
public final class FeatureLoad implements AutoCloseable {
  public static final long FIRST_RUN = 1_000_000;

  /** The audit's own archivers take the runs below, and {@code evbuf archive} takes these. */
  public static final long FIRST_SHIPPED_RUN = 2_000_000;

  /** From here on, it moves the files instead of shipping them. */
  public static final long FIRST_MOVED_RUN = 2_500_000;

  public static final long LAST_SHIPPED_RUN = 2_999_999;

  private static final long FIRST_RUN_WITH_SHARE = 1_500_000;
  private static final int WATCH_MS = 20;
  private static final int WORKERS_PER_STAGE = 4;
  private static final int SHORT_HEAD_START_MS = 200;
  private static final int LONG_HEAD_START_MS = 600_000;

  private final Endpoints endpoints;
  private final History history;
  private final SplittableRandom random;
  private final FeatureCalls calls;
  private final List<Thread> runs = new ArrayList<>();
  private final List<Thread> workers = new ArrayList<>();
  private volatile boolean takingData = true;

  public FeatureLoad(Endpoints endpoints, History history, long seed) {
    this.endpoints = endpoints;
    this.history = history;
    random = new SplittableRandom(seed);
    calls =
        new FeatureCalls(
            EvbufClient.connect(endpoints.nodes().withDeadline(Load.DEADLINE)), history);
  }

  /** Starts all clients. {@code roomBytes} is as in {@link ShareTrial}. */
  public void start(
      RemoteStorage storage, MovedSpool spool, ReplayTrial.Command replay, long roomBytes) {
    SplittableRandom recorded = random.split();
    SplittableRandom shipped = random.split();
    repeat(
        "staged run",
        FIRST_RUN,
        1,
        run -> {
          new StagedRun(calls, run, recorded).take(() -> takingData);
          calls.count(run);
        });
    repeat(
        "shipped run",
        FIRST_SHIPPED_RUN,
        1,
        run -> {
          new StagedRun(calls, run, shipped).take(() -> takingData);
          calls.await(() -> !RemoteStorage.awaitsManifests(storage.spool(), run));
          List<FeatureEntry> read = storage.read(run, history, true);
          read.forEach(calls::add);
          calls.count(run);
          new ReplayTrial(calls, replay).take(run, storage.folderOf(run), read);
        });
    SplittableRandom moved = random.split();
    repeat(
        "moved run",
        FIRST_MOVED_RUN,
        1,
        run -> {
          spool.addRun(run);
          new StagedRun(calls, run, moved).take(() -> takingData);
          calls.await(() -> !RemoteStorage.awaitsManifests(spool.folder(), run));
          calls.await(() -> !spool.holds(run));
          storage.read(run, history, false).forEach(calls::add);
          calls.count(run);
        });
    repeat("share", FIRST_RUN_WITH_SHARE, 2, new ShareTrial(calls, roomBytes)::take);
    repeat(
        "head start",
        LAST_SHIPPED_RUN + 3,
        2,
        run -> new HeadStartTrial(calls).take(run, LONG_HEAD_START_MS));
    workers.add(spawn("manifests", () -> watchManifests(storage)));
    for (int i = 0; i < WORKERS_PER_STAGE * FeatureEntry.STAGES.size(); i++) {
      startWorker(i / WORKERS_PER_STAGE, i % 2 == 0, random.split());
    }
  }

  /**
   * Tries a head start that is too short to pass a backlog, until the result is true. It needs a
   * cluster without faults, since time without an owner doesn't count as waiting.
   */
  public BooleanSupplier tryShortHeadStart() {
    Thread trial =
        spawn(
            "short head start",
            () -> new HeadStartTrial(calls).take(LAST_SHIPPED_RUN + 1, SHORT_HEAD_START_MS));
    runs.add(trial);
    return () -> !trial.isAlive();
  }

  /** Stops new events. True once every run has ended, and every verdict is settled. */
  public boolean drain() {
    takingData = false;
    return workers.stream().noneMatch(Thread::isAlive);
  }

  public List<FeatureEntry> entries() {
    return calls.entries();
  }

  @Override
  public void close() {
    calls.cancel();
    try {
      for (Thread thread : Stream.concat(runs.stream(), workers.stream()).toList()) {
        thread.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      calls.client.close();
    }
  }

  private void watchManifests(RemoteStorage storage) {
    Set<Path> seen = new HashSet<>();
    while (runs.stream().anyMatch(Thread::isAlive)) {
      storage.arrivals(seen).forEach(calls::add);
      calls.pause(WATCH_MS);
    }
  }

  private void startWorker(int stage, boolean overJava, SplittableRandom dice) {
    long lastRun = stage == FeatureEntry.ARCHIVE ? FIRST_SHIPPED_RUN - 1 : LAST_SHIPPED_RUN;
    workers.add(
        spawn(
            FeatureEntry.STAGES.get(stage),
            () -> {
              try (GatewayDriver gateway = new GatewayDriver(endpoints)) {
                StageDriver driver =
                    overJava
                        ? new StageDriver.OverJava(calls.client, history)
                        : new StageDriver.OverGateway(gateway, history);
                new StageWorker(calls, driver, stage, dice)
                    .work(FIRST_RUN, lastRun, () -> runs.stream().anyMatch(Thread::isAlive));
              }
            }));
  }

  private void repeat(String name, long firstRun, int step, LongConsumer take) {
    runs.add(
        spawn(
            name,
            () ->
                LongStream.iterate(firstRun, run -> takingData, run -> run + step).forEach(take)));
  }

  private Thread spawn(String name, Runnable work) {
    Thread thread = new Thread(work, name);
    thread.setUncaughtExceptionHandler(
        (failed, e) -> {
          if (!(e instanceof CancellationException
              || e.getCause() instanceof CancellationException)) {
            history.add(new Entry.Stall(history.since(history.nowUs()), name + ": " + e));
          }
        });
    thread.start();
    return thread;
  }
}
