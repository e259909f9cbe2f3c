package org.evbuf.client.core;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** Gives a mark or a take-back to one group, and learns how many events all its sends changed. */
record ReceiptedOrder(Orders orders, int group, long deadlineMs) {
  CompletableFuture<Long> give(LongFunction<Request.Order> orderWithId) {
    Request.Order order = orderWithId.apply(orders.context().random.nextLong());
    SingleCall<Long> countReceipts =
        SingleCall.query(
            new Request.CountReceipts(group),
            deadlineMs,
            reply -> RetryingCall.expect(Reply.Count.class, reply).count());
    return orders.router().ask(group, countReceipts).thenCompose(older -> send(order, older));
  }

  private CompletableFuture<Long> send(Request.Order order, long olderReceipts) {
    SingleCall<Reply.Receipt> call =
        orders.call(
            group, order, deadlineMs, reply -> RetryingCall.expect(Reply.Receipt.class, reply));
    return orders
        .router()
        .ask(group, call)
        .thenApply(
            receipt -> {
              if (call.inDoubt() && receipt.forgotten() > olderReceipts) {
                throw new EvbufException(
                    Answer.UNKNOWN,
                    "the order is carried out, but its group has forgotten what an earlier send did");
              }
              return receipt.events();
            });
  }
}
