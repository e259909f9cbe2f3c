package org.evbuf.client.core.rpc;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Combines futures. */
public final class Futures {
  private Futures() {}

  /** Starts every call, and once all have ended gives their results in order, or a failure. */
  public static <T> CompletableFuture<List<T>> all(Stream<CompletableFuture<T>> calls) {
    List<CompletableFuture<T>> started = calls.toList();
    return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> started.stream().map(CompletableFuture::join).toList());
  }
}
