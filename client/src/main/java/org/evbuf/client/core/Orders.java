package org.evbuf.client.core;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Requester;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.RelayedOrderCall;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.jspecify.annotations.Nullable;

/** Makes the calls of orders to groups: for a requester, or without one for the client's caller. */
record Orders(ClientContext context, Router router, @Nullable Requester requester) {
  <T> SingleCall<T> call(
      int group, Request.Order order, long deadlineMs, Function<Reply, T> reader) {
    return requester == null
        ? SingleCall.order(context, order, deadlineMs, reader)
        : new RelayedOrderCall<>(
            context,
            this::stillWaitsMs,
            requester::origin,
            call -> router.to(group).submit(call),
            order,
            deadlineMs,
            reader);
  }

  /** Ends on the loop, and fails if the requester has given up. */
  private CompletableFuture<Long> stillWaitsMs() {
    if (requester == null) {
      return CompletableFuture.completedFuture(Requester.NO_DEADLINE);
    }
    // A composed future would end on the requester's thread whenever the loop was quicker.
    CompletableFuture<Long> onLoop = new CompletableFuture<>();
    Consumer<Long> pass =
        waitsMs ->
            context.post(
                () -> onLoop.complete(context.closed() ? 0 : waitsMs), () -> onLoop.complete(0L));
    ClientContext.when(requester.stillWaitsMs(), pass, unknown -> pass.accept(0L));
    return onLoop.thenApply(Orders::positive);
  }

  private static long positive(long waitsMs) {
    if (waitsMs <= 0) {
      throw new EvbufException(Answer.NO_MAJORITY, "the order's sender has given it up");
    }
    return waitsMs;
  }
}
