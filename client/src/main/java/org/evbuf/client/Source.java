package org.evbuf.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A {@link WorkerLoop} for a program that asks for its next event. An event has one of the loop's
 * slots while it waits for {@link #next}, and from then until {@link #done}. Any thread may call
 * it.
 *
 * <p>Once it has given back an event that waited too long, it claims nothing until {@link #next} is
 * called. The program may hang, and would take that event again.
 */
public final class Source implements AutoCloseable {
  private record Held(Claim claim, CompletableFuture<Verdict> verdict, long sinceNanos) {}

  private final ArrayDeque<Held> untaken = new ArrayDeque<>();
  private final IdentityHashMap<Claim, Held> taken = new IdentityHashMap<>();
  private final Object lock = new Object();
  private final long longestWaitNanos;
  private final WorkerLoop loop;
  private boolean stopped;
  private boolean paused;
  private @Nullable Throwable failure;

  @SuppressWarnings("FutureReturnValueIgnored") // No task fails.
  Source(EvbufClient client, WorkOptions options) {
    long leaseNanos = nanos(options.lease());
    // A claim lasts for its lease, however short the longest hold is.
    long lastsNanos = Math.max(leaseNanos, nanos(options.longestHold()));
    longestWaitNanos = Math.min(leaseNanos, lastsNanos / 2);
    ExecutorService listenerThread =
        Executors.newSingleThreadExecutor(new DefaultThreadFactory("evbuf-listener", true));
    ScheduledExecutorService timer =
        new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("evbuf-source", true));
    loop = client.workAsync(options, this::offer, listenerThread::execute);
    long periodNanos = Math.max(longestWaitNanos / 4, TimeUnit.MILLISECONDS.toNanos(1));
    timer.scheduleWithFixedDelay(
        this::giveBackUntaken, periodNanos, periodNanos, TimeUnit.NANOSECONDS);
    loop.refused().thenAccept(this::stopWith);
    loop.ended()
        .whenComplete(
            (ended, cause) -> {
              listenerThread.shutdown();
              timer.shutdown();
              stopWith(cause == null ? null : cause.getCause());
            });
  }

  /** Waits for an event, and gives none once the source is stopped. */
  public Optional<Claim> next() throws InterruptedException {
    return next(Duration.ofNanos(Long.MAX_VALUE));
  }

  /**
   * As {@link #next()}, but also gives none after the wait.
   *
   * @throws EvbufException if claims are refused for good, as with wrong credentials
   */
  public Optional<Claim> next(Duration wait) throws InterruptedException {
    long startNanos = System.nanoTime();
    long waitNanos = Math.max(0, nanos(wait));
    synchronized (lock) {
      while (true) {
        giveBackUntaken();
        setPaused(false);
        Held first = untaken.poll();
        if (first != null) {
          taken.put(first.claim, first);
          return Optional.of(first.claim);
        } else if (failure != null) {
          throw failure instanceof EvbufException refusal
              ? refusal
              : new CompletionException(failure);
        }
        long leftNanos = waitNanos - (System.nanoTime() - startNanos);
        if (stopped || leftNanos <= 0) {
          return Optional.empty();
        }
        TimeUnit.NANOSECONDS.timedWait(lock, leftNanos);
      }
    }
  }

  /** Gives the verdict on an event from {@link #next}. The listener hears its outcome. */
  public void done(Claim claim, Verdict verdict) {
    Objects.requireNonNull(verdict);
    Held held;
    synchronized (lock) {
      held = taken.remove(claim);
    }
    if (held == null) {
      throw new IllegalArgumentException(claim + " has had its verdict, or isn't from this source");
    }
    held.verdict.complete(verdict);
  }

  /** Claims no more, and gives back what {@link #next} hasn't given out. Verdicts may follow. */
  @SuppressWarnings("FutureReturnValueIgnored") // A close waits for it.
  public void stop() {
    loop.stop();
    stopWith(null);
  }

  private void stopWith(@Nullable Throwable cause) {
    synchronized (lock) {
      failure = failure == null ? cause : failure;
      stopped = true;
      giveBackUntaken();
      lock.notifyAll();
    }
  }

  /** Whether {@link #next} will give no more. */
  public boolean stopping() {
    synchronized (lock) {
      return stopped;
    }
  }

  /**
   * Stops, releases the events that lack a verdict, and waits until every verdict is answered. The
   * listener may not call it.
   */
  @Override
  public void close() {
    stop();
    synchronized (lock) {
      taken.values().forEach(held -> held.verdict.complete(Verdict.RELEASE));
      taken.clear();
    }
    loop.close();
  }

  private CompletableFuture<Verdict> offer(Claim claim) {
    Held held = new Held(claim, new CompletableFuture<>(), System.nanoTime());
    synchronized (lock) {
      if (stopped) {
        held.verdict.complete(Verdict.GIVE_BACK);
      } else {
        untaken.add(held);
        lock.notifyAll();
      }
    }
    return held.verdict;
  }

  /** Another worker may have time for them, and their longest hold must not end here. */
  private void giveBackUntaken() {
    synchronized (lock) {
      long nowNanos = System.nanoTime();
      while (!untaken.isEmpty()
          && (stopped || nowNanos - untaken.element().sinceNanos > longestWaitNanos)) {
        setPaused(true);
        untaken.remove().verdict.complete(Verdict.GIVE_BACK);
        lock.notifyAll(); // A thread that waits in next ends the pause.
      }
    }
  }

  private void setPaused(boolean paused) {
    if (this.paused != paused && !stopped) {
      this.paused = paused;
      loop.setPaused(paused);
    }
  }

  /** Saturates, where {@link Duration#toNanos} throws. */
  private static long nanos(Duration duration) {
    return TimeUnit.NANOSECONDS.convert(duration);
  }
}
