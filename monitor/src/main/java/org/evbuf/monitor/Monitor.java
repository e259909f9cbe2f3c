package org.evbuf.monitor;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evbuf.client.ClusterFollower;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;

/** Samples a cluster's status and diagnoses it. One thread may use it. */
public final class Monitor {
  /** How often a watcher should call {@link #next}: as often as nodes report. */
  public static final long PERIOD_MS = 1_000;

  /** Long enough for every node to report again. */
  private static final long FIRST_SPAN_MS = 1_500;

  private static final long AWAKE_CHECK_MS = 250;
  private static final long FROZEN_MS = 2_000;

  private final Supplier<CompletableFuture<ClusterStatus>> source;
  private final Consumer<String> onWrongCluster;
  private final LongSupplier clockMs;
  private final ReadoutWatch readouts;
  private final HoarderWatch hoarders;
  private @Nullable Sample last;
  private long answeredMs;
  private long answeredDateMs;

  public Monitor(EvbufClient client) {
    this(
        client.admin()::status,
        client.admin()::readouts,
        client.admin()::oldestClaimed,
        Poller::nowMs,
        message -> {});
  }

  /** Moves on to a cluster that is formed anew, and tells {@code onMove} which two they are. */
  Monitor(ClusterFollower cluster, Consumer<String> onMove) {
    this(
        () -> cluster.current().admin().status(),
        (address, runs) -> cluster.current().admin().readouts(address, runs),
        (run, max) -> cluster.current().admin().oldestClaimed(run, max),
        Poller::nowMs,
        message -> {
          cluster.replace(cluster.current(), message);
          onMove.accept(message);
        });
  }

  Monitor(Supplier<CompletableFuture<ClusterStatus>> source, LongSupplier clockMs) {
    this(
        source,
        (address, runs) -> CompletableFuture.completedFuture(List.of()),
        (run, max) -> CompletableFuture.completedFuture(List.of()),
        clockMs,
        message -> {});
  }

  private Monitor(
      Supplier<CompletableFuture<ClusterStatus>> source,
      ReadoutWatch.Source readoutSource,
      HoarderWatch.Source claimSource,
      LongSupplier clockMs,
      Consumer<String> onWrongCluster) {
    readouts = new ReadoutWatch(readoutSource);
    hoarders = new HoarderWatch(claimSource);
    this.onWrongCluster = onWrongCluster;
    this.source = source;
    this.clockMs = clockMs;
  }

  /**
   * The present state. A cluster that can't be reached gives the state {@code UNKNOWN}, and a
   * sentence that says why.
   */
  public Summary next() throws InterruptedException {
    try {
      boolean first = last == null;
      Sample sample = sample();
      // A controller that has just been elected has yet to hear from the nodes.
      if (first
          && sample.controller() != 0
          && sample.reports().size()
              < sample.map().nodes().stream().filter(node -> !node.retired()).count()) {
        Thread.sleep(FIRST_SPAN_MS);
        sample = sample();
      }
      // A single status has no earlier sample to show whether that lasts.
      long untilMs = sample.atMs() + (first ? LinkFindings.LASTING_MS : 0);
      while (sample.atMs() < untilMs && !sample.missedSinceMs().isEmpty()) {
        Thread.sleep(PERIOD_MS);
        sample = sample();
      }
      return Diagnosis.of(sample, readouts.at(sample), hoarders.at(sample));
    } catch (ExecutionException failure) {
      last = null;
      readouts.forget();
      EvbufException refusal = EvbufException.of(failure);
      if (refusal.answer() == Answer.WRONG_CLUSTER) {
        onWrongCluster.accept(refusal.detail());
      }
      return Diagnosis.unreachable(refusal);
    }
  }

  /** The time of day at which the cluster was as {@link #next} last said. */
  long answeredDateMs() {
    return answeredDateMs;
  }

  /** What it means that a status was refused so. */
  public static String whyUnreachable(EvbufException refusal) {
    return Diagnosis.unreachable(refusal).findings().get(0).text();
  }

  private Sample sample() throws InterruptedException, ExecutionException {
    Sample sample = Sample.of(ask().get(), answeredMs);
    last = last == null ? sample : sample.following(last);
    return last;
  }

  /** An answer, or the lack of one, from before a freeze of this process says nothing of now. */
  private CompletableFuture<ClusterStatus> ask() throws InterruptedException {
    while (true) {
      answeredMs = clockMs.getAsLong();
      CompletableFuture<ClusterStatus> status = source.get();
      if (staysAwakeFor(status)) {
        return status;
      }
    }
  }

  /** The answer is dated before the last look at the clock, so no later freeze can redate it. */
  private boolean staysAwakeFor(CompletableFuture<ClusterStatus> status)
      throws InterruptedException {
    CountDownLatch ended = new CountDownLatch(1);
    var unused = status.whenComplete((answer, failure) -> ended.countDown());
    for (boolean done = false; !done; ) {
      done = ended.await(AWAKE_CHECK_MS, TimeUnit.MILLISECONDS);
      answeredDateMs = System.currentTimeMillis();
      long nowMs = clockMs.getAsLong();
      if (nowMs - answeredMs >= FROZEN_MS) {
        return false;
      }
      answeredMs = nowMs;
    }
    return true;
  }
}
