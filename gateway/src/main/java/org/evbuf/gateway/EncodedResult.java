package org.evbuf.gateway;

import java.util.concurrent.CompletableFuture;

/** A read's reply, encoded as soon as it is in, so that it counts while it waits for its turn. */
record EncodedResult(RespWriter encoded, MemoryBudget memory) implements Result {
  /** Gives {@code FULL} instead if it doesn't fit. */
  static CompletableFuture<Result> of(Session session, CompletableFuture<Result> read) {
    int respVersion = session.respVersion;
    return read.thenApply(result -> of(result, respVersion, session.memory));
  }

  private static Result of(Result result, int respVersion, MemoryBudget memory) {
    RespWriter encoded = new RespWriter(respVersion);
    result.writeTo(encoded);
    if (encoded.heapBytes() <= MemoryBudget.SMALL_BYTES) {
      memory.take(encoded.heapBytes());
    } else if (!memory.tryTake(encoded.heapBytes())) {
      return MemoryBudget.FULL;
    }
    return new EncodedResult(encoded, memory);
  }

  @Override
  public void writeTo(RespWriter out) {
    out.append(encoded);
    out.inherit(encoded.heapBytes());
  }

  @Override
  public void undelivered() {
    memory.release(encoded.heapBytes());
  }
}
