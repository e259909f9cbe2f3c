package org.evbuf.gateway;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evbuf.client.MeteredReads;

/** What one read holds of the gateway's memory while it gathers its groups' replies. */
final class ReadAccount implements MeteredReads.Meter {
  private final MemoryBudget memory;
  private long heldBytes;

  private ReadAccount(MemoryBudget memory) {
    this.memory = memory;
  }

  /** Runs a read, which counts from its first request until its reply is sent. */
  static CompletableFuture<Result> run(
      Session session, Function<MeteredReads, CompletableFuture<Result>> read) {
    ReadAccount account = new ReadAccount(session.memory);
    return EncodedResult.of(
        session,
        read.apply(session.client.metered(account)).whenComplete((done, failed) -> account.end()));
  }

  @Override
  public synchronized void take(long bytes) {
    if (!memory.tryTake(bytes)) {
      throw MemoryBudget.full();
    }
    heldBytes += bytes;
  }

  private synchronized void end() {
    memory.release(heldBytes);
    heldBytes = 0;
  }
}
