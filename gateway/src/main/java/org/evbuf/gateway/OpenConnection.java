package org.evbuf.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.evbuf.client.Requester;
import org.evbuf.protocol.OrderOrigin;

/**
 * A client that sent a bare order can't be asked. It counts as waiting until it has hung up, and
 * its order may be as old as its connection. A gateway that was frozen accepts a connection late,
 * and then only the hang-up tells.
 */
final class OpenConnection implements Requester {
  /** A hang-up that was held together with the order is read just after it. */
  private static final int HANG_UP_MS = 5;

  private final Channel channel;
  private final long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
  private final long openedNs = System.nanoTime();

  OpenConnection(Channel channel) {
    this.channel = channel;
  }

  @Override
  public Optional<OrderOrigin> origin() {
    return Optional.of(new OrderOrigin(id, NANOSECONDS.toMillis(System.nanoTime() - openedNs) + 1));
  }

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
