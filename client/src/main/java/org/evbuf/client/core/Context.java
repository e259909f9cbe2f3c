package org.evbuf.client.core;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Request;
import org.slf4j.LoggerFactory;

/** What all parts of one client share, and the door by which callers' threads reach its loop. */
final class Context {
  static final String CLOSED = "the client is closed";

  final ClientOptions options;
  final Loop loop;
  final RandomGenerator random;
  final Sweeper sweeper;
  final RoundTrip roundTrip = new RoundTrip();

  /** The cluster of the first map, with which the client stays; 0 until then. */
  long clusterId;

  private volatile boolean closed;

  Context(ClientOptions options, Loop loop, RandomGenerator random) {
    this.options = options;
    this.loop = loop;
    this.random = random;
    this.sweeper = new Sweeper(loop);
  }

  long nowMs() {
    return loop.nowMs();
  }

  long timeoutMs() {
    return options.deadline().toMillis();
  }

  /** The deadline of a call that begins now. */
  long deadlineMs() {
    return nowMs() + timeoutMs();
  }

  /** How far a call with this deadline has come. */
  Request.Age ageOf(long deadlineMs) {
    long leftMs = Math.max(0, Math.min(deadlineMs - nowMs(), timeoutMs()));
    return new Request.Age((int) (timeoutMs() - leftMs), (int) leftMs);
  }

  /** A half to one and a half times as long, so that many clients don't act in step. */
  long jitter(long ms) {
    return ms / 2 + random.nextLong(ms + 1);
  }

  void shuffle(List<?> items) {
    Collections.shuffle(items, new Random(random.nextLong()));
  }

  boolean closed() {
    return closed;
  }

  void close() {
    closed = true;
  }

  /** From any thread: runs a task on the loop, or {@code ifStopped} here if the loop is gone. */
  void post(Runnable task, Runnable ifStopped) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      ifStopped.run();
    }
  }

  /** From any thread: starts a call on the loop. Whatever the start throws fails the call. */
  <T> CompletableFuture<T> start(Consumer<CompletableFuture<T>> call) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable refuse = () -> result.completeExceptionally(invalid(CLOSED));
    Runnable begin =
        () -> {
          try {
            call.accept(result);
          } catch (RuntimeException e) {
            result.completeExceptionally(e);
          }
        };
    post(() -> (closed ? refuse : begin).run(), refuse);
    return result;
  }

  /** As {@link #start}, for a call that makes its own future. */
  <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> call) {
    return start(result -> when(call.get(), result::complete, result::completeExceptionally));
  }

  /** Passes on a future's value or its failure. */
  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are passed on.
  static <T> void when(
      CompletableFuture<T> future, Consumer<T> onValue, Consumer<EvbufException> onFailure) {
    future.whenComplete(
        (value, failure) -> {
          try {
            if (failure == null) {
              onValue.accept(value);
            } else {
              onFailure.accept(EvbufException.of(failure));
            }
          } catch (RuntimeException bug) {
            // The future would swallow it.
            LoggerFactory.getLogger(Context.class).error("A bug in the client lost a call", bug);
          }
        });
  }

  static EvbufException invalid(String message) {
    return new EvbufException(Answer.INVALID, message);
  }

  /** Refuses a caller's value that is past its limits. */
  static void check(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw invalid(name + " must be " + min + " to " + max + ", not " + value);
    }
  }
}
