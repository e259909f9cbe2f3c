package org.evbuf.client.core.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/**
 * An order for another process. A ticket is used only if that process still waited after it was
 * issued. So whatever order follows its giving up has a later ticket, and voids this one.
 */
public final class RelayedOrderCall<T> extends SingleCall<T> {
  private final ClientContext context;
  private final Supplier<CompletableFuture<Long>> stillWaitsMs;
  private final Consumer<RetryingCall> submit;
  private final Request.Order order;
  private Request nextSend;

  /** {@code stillWaitsMs} ends on the loop, and fails if the process has given up. */
  public RelayedOrderCall(
      ClientContext context,
      Supplier<CompletableFuture<Long>> stillWaitsMs,
      Consumer<RetryingCall> submit,
      Request.Order order,
      long deadlineMs,
      Function<Reply, T> reader) {
    super(order, deadlineMs, true, reader);
    this.context = context;
    this.stillWaitsMs = stillWaitsMs;
    this.submit = submit;
    this.order = order;
    nextSend = order;
  }

  @Override
  public Request request() {
    return nextSend;
  }

  /** It leaves its sender while it asks, which would take the wait for the owner's silence. */
  @Override
  public boolean accept(Reply reply) {
    if (!(reply instanceof Reply.Ticket ticket)) {
      return super.accept(reply);
    }
    long leftMs = deadlineMs - context.nowMs();
    ClientContext.when(
        stillWaitsMs.get(),
        waitsMs -> {
          nextSend = new Request.Ticketed(order, ticket, Math.min(leftMs, waitsMs));
          submit.accept(this);
        },
        gone -> giveUp(gone.detail()));
    return true;
  }
}
