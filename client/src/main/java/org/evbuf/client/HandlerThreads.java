package org.evbuf.client;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs a blocking handler for a worker loop, on a thread for each slot, and its listener. */
final class HandlerThreads {
  private HandlerThreads() {}

  @SuppressWarnings("FutureReturnValueIgnored") // The loop's own future tells how it ended.
  static WorkerLoop start(EvbufClient client, WorkOptions options, WorkerLoop.Handler handler) {
    ExecutorService threads =
        Executors.newFixedThreadPool(
            options.slots(), new DefaultThreadFactory("evbuf-handler", true));
    ExecutorService listenerThread =
        Executors.newSingleThreadExecutor(new DefaultThreadFactory("evbuf-listener", true));
    // The first event may come before workAsync has returned.
    CompletableFuture<WorkerLoop> started = new CompletableFuture<>();
    WorkerLoop loop =
        client.workAsync(
            options,
            claim -> started.thenApplyAsync(running -> handle(running, handler, claim), threads),
            listenerThread::execute);
    started.complete(loop);
    loop.ended()
        .whenComplete(
            (ended, failure) -> {
              threads.shutdown();
              listenerThread.shutdown();
            });
    return loop;
  }

  private static Verdict handle(WorkerLoop loop, WorkerLoop.Handler handler, Claim claim) {
    try {
      return loop.stopping() ? Verdict.GIVE_BACK : handler.handle(claim);
    } catch (Exception e) {
      throw new CompletionException(e);
    }
  }
}
