package org.evbuf.bench.farm;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.evbuf.bench.cluster.Victim;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.bench.workload.BenchException;
import org.jspecify.annotations.Nullable;

/** A node as the coordinator knows it. It may never have had an agent. */
final class RemoteNode implements Victim {
  private static final int START_WAIT_MIN = 3;
  private static final int ANSWER_WAIT_S = 10;

  private final String address;
  private volatile @Nullable Machine machine;
  private volatile CompletableFuture<?> listening =
      CompletableFuture.failedFuture(new BenchException("its machine didn't join"));
  private volatile boolean lost;

  RemoteNode(String address) {
    this.address = address;
  }

  void start(Machine joined) {
    machine = joined;
    listening =
        joined
            .call(new Signal.StartNode(), Signal.Done.class)
            .orTimeout(START_WAIT_MIN, TimeUnit.MINUTES);
  }

  /** Whether it came to listen. */
  boolean awaitListening() throws InterruptedException {
    try {
      listening.get();
    } catch (ExecutionException e) {
      lost = true;
    }
    return !lost;
  }

  /** Empty if it is lost. */
  Optional<Machine> machine() {
    return Optional.ofNullable(lost ? null : machine);
  }

  void onLost() {
    lost = true;
  }

  /** Ends it for good, and waits for that, or it might still join the cluster. */
  void dismiss(String reason) {
    lost = true;
    Machine joined = machine;
    if (joined != null) {
      joined.stop(reason);
      joined.gone.copy().completeOnTimeout(null, ANSWER_WAIT_S, TimeUnit.SECONDS).join();
    }
  }

  /** Empty if its machine doesn't answer. */
  CompletableFuture<List<UsageLog>> usage() {
    Machine joined = machine;
    return joined == null
        ? CompletableFuture.completedFuture(List.of())
        : joined
            .call(new Signal.AskUsage(), Signal.NodeUsage.class)
            .thenApply(Signal.NodeUsage::logs)
            .orTimeout(ANSWER_WAIT_S, TimeUnit.SECONDS)
            .exceptionally(silent -> List.of());
  }

  @Override
  public String address() {
    return address;
  }

  @Override
  public boolean running() {
    return !lost;
  }

  @Override
  public long apply(int fault, Step step) throws InterruptedException {
    return Machine.await(
            Objects.requireNonNull(machine).call(new Signal.Apply(fault, step), Signal.Done.class))
        .value();
  }
}
