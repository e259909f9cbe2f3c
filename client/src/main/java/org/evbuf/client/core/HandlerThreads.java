package org.evbuf.client.core;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkerLoop;

/** Runs a blocking handler for a worker loop, on a thread for each slot. */
final class HandlerThreads {
  private HandlerThreads() {}

  @SuppressWarnings("FutureReturnValueIgnored") // The loop's own future tells how it ended.
  static WorkerLoop start(SlotScheduler loop, int slots, WorkerLoop.Handler handler) {
    ExecutorService threads =
        Executors.newFixedThreadPool(slots, new DefaultThreadFactory("evbuf-handler", true));
    loop.ended().whenComplete((ended, failure) -> threads.shutdown());
    return loop.start(
        claim ->
            CompletableFuture.supplyAsync(
                () -> {
                  try {
                    return loop.stopping() ? Verdict.GIVE_BACK : handler.handle(claim);
                  } catch (Exception e) {
                    throw new CompletionException(e);
                  }
                },
                threads));
  }
}
