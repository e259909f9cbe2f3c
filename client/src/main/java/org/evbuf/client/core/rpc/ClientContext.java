package org.evbuf.client.core.rpc;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
import org.evbuf.protocol.SlowestPuts;
import org.evbuf.protocol.net.BackgroundLogger;

/**
 * The loop, clock, options and random source of one client, and the methods that pass a call from a
 * caller's thread to the loop.
 */
public final class ClientContext {
  public static final String CLOSED = "the client is closed";

  /**
   * What can wait is sent when the time of day is a multiple of this, so that all clients wake a
   * node together. It is a multiple of every linger of puts.
   */
  public static final int BEAT_MS = 192;

  public final ClientOptions options;
  public final Loop loop;
  public final RandomGenerator random;
  public final DeadlineTimer deadlines;
  public final RttEstimator rtt = new RttEstimator();
  public final SlowestPuts slowestPuts = new SlowestPuts();

  /** The batches with unanswered puts, oldest first, and whether each may hold resends. */
  public final Map<RetryingCall, Boolean> unsettledPuts = new LinkedHashMap<>();

  public long unsettledPutBytes;
  public long lastSavedMs = Long.MIN_VALUE / 2;

  /** The number by which nodes know it on any link. */
  public long client;

  /** The cluster of the first map, with which the client stays; 0 until then. */
  public long clusterId;

  /** The id of the lineage of the client's map. */
  public long lineage;

  /** When the first put of its newest batch was made. */
  public long newestBatchMs;

  /** A closed client reports its last refusals first, and only then lets go of its links. */
  public boolean disconnected;

  private final long timeoutMs;
  private volatile boolean closed;

  public ClientContext(ClientOptions options, Loop loop, RandomGenerator random) {
    this.options = options;
    this.timeoutMs = options.deadline().toMillis();
    this.loop = loop;
    this.random = random;
    this.deadlines = new DeadlineTimer(loop);
  }

  public long nowMs() {
    return loop.nowMs();
  }

  /** The last beat at or before this time. */
  public long beatBy(long ms) {
    return ms - Math.floorMod(loop.timeOfDayMs() + ms - nowMs(), BEAT_MS);
  }

  public long timeoutMs() {
    return timeoutMs;
  }

  /** The deadline of a call that begins now. */
  public long deadlineMs() {
    return nowMs() + timeoutMs();
  }

  /** How far a call with this deadline has come. */
  public Request.Age ageOf(long deadlineMs) {
    long leftMs = Math.max(0, Math.min(deadlineMs - nowMs(), timeoutMs()));
    return new Request.Age((int) (timeoutMs() - leftMs), (int) leftMs, nowMs());
  }

  Request.TellLag lag() {
    return new Request.TellLag(client, lagMs(), mostHeldBytes());
  }

  /**
   * How long puts have waited while none was saved. A few that are stuck amid a flow are no lag.
   */
  private int lagMs() {
    return unsettledPuts.isEmpty()
        ? 0
        : (int)
            Math.min(
                ageOf(unsettledPuts.keySet().iterator().next().deadlineMs).waitedMs(),
                nowMs() - lastSavedMs);
  }

  /**
   * The most that can have gathered during that lag. It is known only if the oldest put may be a
   * resend. Otherwise a gateway's writers may hold any amount behind it.
   */
  private long mostHeldBytes() {
    return !unsettledPuts.isEmpty() && unsettledPuts.values().iterator().next()
        ? unsettledPutBytes
        : Long.MAX_VALUE;
  }

  /** A half to one and a half times as long, so that many clients don't act in step. */
  public long jitter(long ms) {
    return ms / 2 + random.nextLong(ms + 1);
  }

  public void shuffle(List<?> items) {
    Collections.shuffle(items, new Random(random.nextLong()));
  }

  public boolean closed() {
    return closed;
  }

  public void close() {
    closed = true;
  }

  /** From any thread: runs a task on the loop, or {@code ifStopped} here if the loop is gone. */
  public void post(Runnable task, Runnable ifStopped) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      ifStopped.run();
    }
  }

  /** From any thread: starts a call on the loop. Whatever the start throws fails the call. */
  public <T> CompletableFuture<T> start(Consumer<CompletableFuture<T>> call) {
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
  public <T> CompletableFuture<T> call(Supplier<CompletableFuture<T>> call) {
    return start(result -> when(call.get(), result::complete, result::completeExceptionally));
  }

  /** Passes on a future's value or its failure. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public // Both outcomes are passed on.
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
            new BackgroundLogger(ClientContext.class).error("A bug in the client lost a call", bug);
          }
        });
  }

  public static EvbufException invalid(String message) {
    return new EvbufException(Answer.INVALID, message);
  }

  /** Refuses a caller's value that is past its limits. */
  public static void check(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw invalid(name + " must be " + min + " to " + max + ", not " + value);
    }
  }
}
