package org.evbuf.client.core.rpc;

import java.util.Optional;
import java.util.function.Function;
import org.evbuf.protocol.OrderOrigin;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** A call of a {@link Request.Order}. Each send carries the last ticket that a node has given. */
sealed class OrderCall<T> extends SingleCall<T> permits RelayedOrderCall {
  final ClientContext context;
  private final Request.Order order;
  private Request nextSend;
  private boolean hasNewTicket;

  OrderCall(
      ClientContext context, Request.Order order, long deadlineMs, Function<Reply, T> reader) {
    super(order, deadlineMs, true, reader);
    this.context = context;
    this.order = order;
    nextSend = order;
  }

  @Override
  public Request request() {
    return nextSend;
  }

  @Override
  public boolean accept(Reply reply) {
    if (reply instanceof Reply.Ticket ticket) {
      use(ticket, deadlineMs - context.nowMs(), Optional.empty());
      hasNewTicket = true;
      return false;
    }
    return super.accept(reply);
  }

  final void use(Reply.Ticket ticket, long leftMs, Optional<OrderOrigin> origin) {
    nextSend = new Request.Ticketed(order, ticket, leftMs, origin);
  }

  /** Another order on the same subject would void a ticket that waited. */
  @Override
  public int nextBackoffMs() {
    int ms = hasNewTicket ? 0 : super.nextBackoffMs();
    hasNewTicket = false;
    return ms;
  }
}
