package org.evbuf.client.core.rpc;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;

/** Combines futures. */
public final class Futures {
  private Futures() {}

  /** Starts every call, and once all have ended gives their results in order, or a failure. */
  public static <T> CompletableFuture<List<T>> all(Stream<CompletableFuture<T>> calls) {
    List<CompletableFuture<T>> started = calls.toList();
    return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> started.stream().map(CompletableFuture::join).toList());
  }

  /**
   * As {@link #all}, for the parts of one change. It is refused only if every part was. Any other
   * failure is {@code UNKNOWN}, with {@code partlyDone} before its cause.
   */
  public static <T> CompletableFuture<List<T>> allParts(
      String partlyDone, Stream<CompletableFuture<T>> calls) {
    List<CompletableFuture<T>> started = calls.toList();
    CompletableFuture<List<T>> whole = all(started.stream());
    return whole.exceptionallyCompose(
        failure ->
            started.stream().allMatch(Futures::wasRefused) ? whole : after(partlyDone, whole));
  }

  /** A step that follows one which may have acted. If it fails, the outcome is {@code UNKNOWN}. */
  public static <T> CompletableFuture<T> after(String done, CompletableFuture<T> step) {
    return step.exceptionally(
        failure -> {
          throw EvbufException.of(failure).after(done);
        });
  }

  private static boolean wasRefused(CompletableFuture<?> ended) {
    return ended
        .handle(
            (value, failure) ->
                failure != null && EvbufException.of(failure).answer() != Answer.UNKNOWN)
        .join();
  }
}
