package org.evbuf.client.core.routing;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** A question whose asker can do without the answer, and so doesn't wait for a stopped group. */
final class PromptQuestion<R extends Reply> extends RetryingCall {
  private final Request request;
  private final Class<R> type;
  private final CompletableFuture<Optional<R>> result = new CompletableFuture<>();

  private PromptQuestion(Request request, Class<R> type, long deadlineMs) {
    super(deadlineMs, false);
    this.request = request;
    this.type = type;
  }

  /** Gives nothing if the group is held up or refuses. */
  static <R extends Reply> CompletableFuture<Optional<R>> ask(
      Router router, Request.ToOwner request, Class<R> type, long deadlineMs) {
    PromptQuestion<R> question = new PromptQuestion<>(request, type, deadlineMs);
    router.to(request.group()).submit(question);
    return question.result;
  }

  @Override
  public Request request() {
    return request;
  }

  @Override
  public void onHeldUp() {
    result.complete(Optional.empty());
  }

  @Override
  public boolean accept(Reply reply) {
    result.complete(Optional.of(expect(type, reply)));
    return true;
  }

  @Override
  public void end(Answer answer, String message) {
    onHeldUp();
  }
}
