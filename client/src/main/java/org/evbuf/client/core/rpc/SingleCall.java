package org.evbuf.client.core.rpc;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** A call with one result. */
public sealed class SingleCall<T> extends RetryingCall permits OrderCall {
  public final CompletableFuture<T> result = new CompletableFuture<>();
  private final Request request;
  private final Function<Reply, T> reader;

  SingleCall(Request request, long deadlineMs, boolean changesState, Function<Reply, T> reader) {
    super(deadlineMs, changesState);
    this.request = request;
    this.reader = reader;
  }

  /** The reader may throw {@link EvbufException} to have the request sent again. */
  public static <T> SingleCall<T> query(
      Request request, long deadlineMs, Function<Reply, T> reader) {
    return new SingleCall<>(request, deadlineMs, false, reader);
  }

  public static <T> SingleCall<T> order(
      ClientContext context, Request.Order order, long deadlineMs, Function<Reply, T> reader) {
    return new OrderCall<>(context, order, deadlineMs, reader);
  }

  @Override
  public Request request() {
    return request;
  }

  @Override
  public boolean seeksOwner() {
    return request instanceof Request.Locate;
  }

  @Override
  public boolean carriesToken() {
    return request instanceof Request.Read read && read.token() != 0;
  }

  @Override
  public boolean accept(Reply reply) {
    try {
      result.complete(reader.apply(reply));
      return true;
    } catch (EvbufException e) {
      // The node has answered, so a change has been made.
      doubt();
      delayedBy(e.answer(), e.detail());
      return false;
    }
  }

  @Override
  public void end(Answer answer, String message) {
    result.completeExceptionally(new EvbufException(answer, message));
  }
}
