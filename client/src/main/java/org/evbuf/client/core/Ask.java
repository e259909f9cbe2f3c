package org.evbuf.client.core;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** An errand with one result. */
final class Ask<T> extends Errand {
  final CompletableFuture<T> result = new CompletableFuture<>();
  private final Request request;
  private final Function<Reply, T> reader;

  private Ask(Request request, long deadlineMs, boolean changesState, Function<Reply, T> reader) {
    super(deadlineMs, changesState);
    this.request = request;
    this.reader = reader;
  }

  /** The reader may throw {@link EvbufException} to have the request sent again. */
  static <T> Ask<T> query(Request request, long deadlineMs, Function<Reply, T> reader) {
    return new Ask<>(request, deadlineMs, false, reader);
  }

  static <T> Ask<T> change(Request request, long deadlineMs, Function<Reply, T> reader) {
    return new Ask<>(request, deadlineMs, true, reader);
  }

  @Override
  Request request() {
    return request;
  }

  @Override
  boolean seeksOwner() {
    return request instanceof Request.Locate;
  }

  @Override
  boolean accept(Reply reply) {
    try {
      result.complete(reader.apply(reply));
      return true;
    } catch (EvbufException e) {
      delayedBy(e.answer(), e.detail());
      return false;
    }
  }

  @Override
  void end(Answer answer, String message) {
    result.completeExceptionally(new EvbufException(answer, message));
  }
}
