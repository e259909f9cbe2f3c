package org.evbuf.gateway;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Requester;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;

/**
 * An order under {@code EV.ORDER}. Before each step the gateway answers {@code READY}, and the
 * client shows with {@code EV.PROCEED} that it still waits. Its state is the connection's thread's.
 */
final class OrderDialogue implements Requester {
  private static final Result READY = out -> out.text("READY");

  private final Executor thread;

  /** To the client's latest command. */
  private CompletableFuture<Result> reply = new CompletableFuture<>();

  /** The question that {@code READY} has put. */
  private @Nullable CompletableFuture<Long> asked;

  /** Of the steps that came up since. The client's next word may be older than their tickets. */
  private @Nullable CompletableFuture<Long> unasked;

  private OrderDialogue(Executor thread) {
    this.thread = thread;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure has become a result.
  static CompletableFuture<Result> order(Session session, Arguments arguments) {
    Verb verb = Verb.named(arguments.bytes("command"));
    if (verb == null || !(verb.handler() instanceof Verb.Order order)) {
      throw arguments.invalid("the command must be an operator's order");
    }
    OrderDialogue dialogue = new OrderDialogue(session.thread);
    order
        .give(session.client.admin().onBehalfOf(dialogue), arguments.restFor(verb))
        .exceptionally(Result::of)
        .thenAcceptAsync(result -> dialogue.reply.complete(result), session.thread);
    session.begin(dialogue);
    return dialogue.reply;
  }

  static CompletableFuture<Result> proceed(Session session, Arguments arguments) {
    long waitsMs = arguments.number("ms", 0, Long.MAX_VALUE);
    arguments.end();
    OrderDialogue dialogue = session.dialogue();
    if (dialogue == null || dialogue.asked == null) {
      // Redis clients resend on another connection, and the first send may have acted.
      throw new EvbufException(
          Answer.UNKNOWN, "No order of this connection is READY. Send EV.ORDER again.");
    }
    dialogue.asked.complete(waitsMs);
    dialogue.asked = null;
    dialogue.reply = new CompletableFuture<>();
    dialogue.askIfDue();
    return dialogue.reply;
  }

  @Override
  public CompletableFuture<Long> stillWaitsMs() {
    return CompletableFuture.completedFuture(this).thenComposeAsync(OrderDialogue::ask, thread);
  }

  /** All its questions, now and later, are answered with 0. */
  void abandon() {
    nextQuestion().complete(0L);
    if (asked != null) {
      asked.complete(0L);
    }
  }

  private CompletableFuture<Long> ask() {
    CompletableFuture<Long> question = nextQuestion();
    askIfDue();
    return question;
  }

  private CompletableFuture<Long> nextQuestion() {
    if (unasked == null) {
      unasked = new CompletableFuture<>();
    }
    return unasked;
  }

  private void askIfDue() {
    if (asked == null && unasked != null && !unasked.isDone()) {
      asked = unasked;
      unasked = null;
      reply.complete(READY);
    }
  }
}
