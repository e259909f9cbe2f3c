package org.evbuf.client.core.rpc;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evbuf.client.Requester;
import org.evbuf.protocol.OrderOrigin;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/**
 * An order for another process. A ticket is used only if that process still waited after it was
 * issued. So whatever order follows its giving up has a later ticket, and voids this one.
 */
public final class RelayedOrderCall<T> extends OrderCall<T> {
  private static final String TOO_LATE = "the round trips to the order's sender took too long";

  private final Supplier<CompletableFuture<Long>> stillWaitsMs;
  private final Supplier<Optional<OrderOrigin>> originNow;
  private final Consumer<RetryingCall> submit;
  private boolean hasAsked;

  /** {@code stillWaitsMs} ends on the loop, and fails if the process has given up. */
  public RelayedOrderCall(
      ClientContext context,
      Supplier<CompletableFuture<Long>> stillWaitsMs,
      Supplier<Optional<OrderOrigin>> originNow,
      Consumer<RetryingCall> submit,
      Request.Order order,
      long deadlineMs,
      Function<Reply, T> reader) {
    super(context, order, deadlineMs, reader);
    this.stillWaitsMs = stillWaitsMs;
    this.originNow = originNow;
    this.submit = submit;
  }

  /**
   * A close or discard that has begun can't be undone, so its later sends only ask if it is over.
   */
  @Override
  public boolean accept(Reply reply) {
    if (begun() || !(reply instanceof Reply.Ticket ticket)) {
      return super.accept(reply);
    }
    // It leaves its sender while it asks, which would take the wait for the owner's silence.
    long askedMs = context.nowMs();
    Optional<OrderOrigin> origin = originNow.get();
    ClientContext.when(
        stillWaitsMs.get(),
        waitsMs -> proceed(ticket, origin, askedMs, waitsMs),
        gone -> giveUp(gone.detail()));
    return true;
  }

  private void proceed(
      Reply.Ticket ticket, Optional<OrderOrigin> origin, long askedMs, long waitsMs) {
    // The first question is no retry. But only a deadline of the process's own makes it safe to
    // wait.
    if (!hasAsked && waitsMs != Requester.NO_DEADLINE) {
      deadlineMs += context.nowMs() - askedMs;
    }
    hasAsked = true;
    if (context.nowMs() >= deadlineMs) {
      giveUp(TOO_LATE);
    } else {
      use(ticket, Math.min(deadlineMs - askedMs, waitsMs), origin);
      submit.accept(this);
    }
  }
}
