package org.evbuf.bench.farm;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evbuf.bench.workload.BenchException;

/** The coordinator's end of the link to one agent. Any thread may use it. */
final class Machine {
  /**
   * A share that is silent for this long has spoilt the run. A node is given longer, as it hasn't.
   */
  private static final Duration LOAD_SILENCE = Duration.ofSeconds(20);

  private static final Duration NODE_SILENCE = Duration.ofSeconds(60);

  final int number;
  final String name;
  final boolean node;

  /** Completes when the agent has gone, with how that showed. */
  final CompletableFuture<String> gone = new CompletableFuture<>();

  private final SignalLink link;
  private final AtomicInteger lastCall = new AtomicInteger(SignalLink.NO_CALL);
  private final Map<Integer, CompletableFuture<Signal>> calls = new ConcurrentHashMap<>();
  private volatile boolean stopped;

  Machine(Farm farm, int number, SignalLink link) {
    this.number = number;
    this.link = link;
    name = farm.nameOf(number);
    node = number < farm.nodes();
  }

  /** Fails with a {@link BenchException} that names the machine. */
  <T extends Signal> CompletableFuture<T> call(Signal signal, Class<T> answer) {
    int call = lastCall.incrementAndGet();
    CompletableFuture<Signal> reply = new CompletableFuture<>();
    calls.put(call, reply);
    link.send(call, signal);
    return reply
        .applyToEither(gone.<Signal>thenApply(Signal.Failed::new), Function.identity())
        .thenApply(
            got -> {
              if (got instanceof Signal.Failed failed) {
                throw new BenchException(name + " failed: " + failed.reason());
              }
              return answer.cast(got);
            });
  }

  /**
   * Returns when the agent has gone. Unless it was stopped, that counts as a failure that it told.
   */
  void listen(Consumer<Signal> unasked) {
    String reason = "its agent is gone";
    try (link) {
      while (true) {
        SignalLink.Received next =
            link.receive(node ? NODE_SILENCE : LOAD_SILENCE, SignalLink.MAX_BYTES);
        CompletableFuture<Signal> call = calls.remove(next.call());
        if (call != null) {
          call.complete(next.signal());
        } else if (!stopped) {
          unasked.accept(next.signal());
        }
      }
    } catch (IOException e) {
      reason = SignalLink.reasonFor(e);
      if (!stopped) {
        unasked.accept(new Signal.Failed(reason));
      }
    } finally {
      gone.complete(reason);
    }
  }

  /** A call whose answer doesn't matter. */
  void tell(Signal signal) {
    var unused = call(signal, Signal.class);
  }

  void stop(String failure) {
    if (!stopped) {
      stopped = true;
      link.send(new Signal.Stop(failure));
    }
  }

  static <T> T await(Future<T> call) throws InterruptedException {
    try {
      return call.get();
    } catch (ExecutionException e) {
      throw new BenchException(
          String.valueOf(Objects.requireNonNull(e.getCause()).getMessage()), e);
    }
  }
}
