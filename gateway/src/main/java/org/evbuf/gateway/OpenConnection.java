package org.evbuf.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Requester;

/** A client that sent a bare order can't be asked. It counts as waiting until it has hung up. */
record OpenConnection(Channel channel) implements Requester {
  /** A hang-up that was held together with the order is read just after it. */
  private static final int HANG_UP_MS = 5;

  @Override
  public CompletableFuture<Long> stillWaitsMs() {
    // A gateway that is short of memory would not read by itself.
    return CompletableFuture.runAsync(channel::read, channel.eventLoop())
        .thenApplyAsync(reading -> channel.isActive() ? NO_DEADLINE : 0, this::afterHangUp);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task completes a future of its own.
  private void afterHangUp(Runnable task) {
    channel.eventLoop().execute(() -> channel.eventLoop().schedule(task, HANG_UP_MS, MILLISECONDS));
  }
}
