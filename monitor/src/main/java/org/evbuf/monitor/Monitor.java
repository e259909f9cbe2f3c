package org.evbuf.monitor;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evbuf.client.ClusterFollower;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;

/** Samples a cluster's status and diagnoses it. One thread may use it. */
public final class Monitor {
  /** How often a watcher should call {@link #next}: as often as nodes report. */
  public static final long PERIOD_MS = 1_000;

  /** Long enough for every node to report again. */
  private static final long FIRST_SPAN_MS = 1_500;

  /** Rates cover this much: less is noisy, and more is slow to show a stop. */
  private static final long WINDOW_MS = 2_000;

  private final Supplier<CompletableFuture<ClusterStatus>> source;
  private final Consumer<String> onWrongCluster;
  private final LongSupplier clockMs;
  private final Deque<Sample> window = new ArrayDeque<>();

  public Monitor(EvbufClient client) {
    this(client.admin()::status, Poller::nowMs);
  }

  /** Moves on to a cluster that is formed anew, and tells {@code onMove} which two they are. */
  Monitor(ClusterFollower cluster, Consumer<String> onMove) {
    this(
        () -> cluster.current().admin().status(),
        Poller::nowMs,
        message -> {
          cluster.replace(cluster.current(), message);
          onMove.accept(message);
        });
  }

  Monitor(Supplier<CompletableFuture<ClusterStatus>> source, LongSupplier clockMs) {
    this(source, clockMs, message -> {});
  }

  private Monitor(
      Supplier<CompletableFuture<ClusterStatus>> source,
      LongSupplier clockMs,
      Consumer<String> onWrongCluster) {
    this.onWrongCluster = onWrongCluster;
    this.source = source;
    this.clockMs = clockMs;
  }

  /**
   * The present state. Rates need two samples, so the first call takes a second and a half. A
   * cluster that can't be reached gives the state {@code UNKNOWN}, and a sentence that says why.
   */
  public Summary next() throws InterruptedException {
    try {
      if (window.isEmpty()) {
        sample();
        Thread.sleep(FIRST_SPAN_MS);
      }
      sample();
      return Diagnosis.of(window.getFirst(), window.getLast());
    } catch (ExecutionException failure) {
      window.clear();
      EvbufException refusal = EvbufException.of(failure);
      if (refusal.answer() == Answer.WRONG_CLUSTER) {
        onWrongCluster.accept(refusal.detail());
      }
      return Diagnosis.unreachable(String.valueOf(refusal.getMessage()));
    }
  }

  /** Adds a sample, and keeps of the older ones the newest that is a whole window old. */
  void sample() throws InterruptedException, ExecutionException {
    Sample sample = Sample.of(source.get().get(), clockMs.getAsLong());
    window.add(window.isEmpty() ? sample : sample.following(window.getLast()));
    while (window.stream().filter(old -> sample.atMs() - old.atMs() >= WINDOW_MS).count() > 1) {
      window.removeFirst();
    }
  }
}
