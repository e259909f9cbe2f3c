package org.evbuf.archive;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.evbuf.client.FragmentPage;

/**
 * Asks for pages no faster than a slow link brings them. Pages that queued on it would miss their
 * deadlines and still take their time, so that no event got through. Any thread may call it.
 */
final class PagePacer {
  /** A fifth of the usual deadline. */
  private static final long SLOW_MS = 1_000;

  /** A smaller page says little about the link. */
  private static final long LEAST_TIMED_BYTES = 1 << 20;

  private volatile long gapMs;

  /** The page last asked for, until it ends or has had its time. So one that hangs stops none. */
  private CompletableFuture<Void> latest = CompletableFuture.completedFuture(null);

  CompletableFuture<FragmentPage> inTurn(Supplier<CompletableFuture<FragmentPage>> ask) {
    CompletableFuture<Void> before;
    CompletableFuture<Void> passed = new CompletableFuture<>();
    synchronized (this) {
      before = latest;
      latest = passed;
    }
    return before
        .thenCompose(unused -> timed(ask, passed))
        .whenComplete((page, failure) -> passed.complete(null));
  }

  private CompletableFuture<FragmentPage> timed(
      Supplier<CompletableFuture<FragmentPage>> ask, CompletableFuture<Void> passed) {
    long askedNanos = System.nanoTime();
    CompletableFuture<FragmentPage> asked = ask.get();
    if (gapMs < SLOW_MS) {
      passed.complete(null);
    } else {
      passed.completeOnTimeout(null, gapMs + gapMs / 4, TimeUnit.MILLISECONDS);
    }
    return asked.thenApply(
        page -> {
          if (Event.bytesOf(page.fragments()) >= LEAST_TIMED_BYTES) {
            gapMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - askedNanos);
          }
          return page;
        });
  }
}
