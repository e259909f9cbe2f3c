package org.evbuf.server.request;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.admission.Admission;
import org.evbuf.server.session.ClientSession;

/**
 * Answers a client's list of the batches that it holds. To a node that is short of time, a packet
 * costs as much as a small put, so its reply travels with the link's next one. That to a full list
 * goes at once, as the client names no more until then.
 */
final class HeldHandler {
  /** A reply waits no longer for that, nor for a group that has just become stuck. */
  private static final int MAX_WAIT_MS = 300;

  /** For a group that this node does not serve. The batch itself then gets the reason. */
  private static final Reply.Answers NO_ANSWER = new Reply.Answers(new byte[0], 0, "");

  /** One reply, gathered from the batches' groups. */
  private final class Gathered {
    final ClientSession session;
    final Consumer<Reply> caller;
    final Reply.Answers[] answers;
    final Request.Held held;
    final long dueMs;
    int awaited;
    boolean sent;

    Gathered(ClientSession session, Consumer<Reply> caller, Request.Held held, long dueMs) {
      this.session = session;
      this.caller = caller;
      this.dueMs = dueMs;
      answers = new Reply.Answers[held.batches().size()];
      this.held = held;
      awaited = answers.length;
    }

    void onReply(int batch, Reply reply) {
      answers[batch] = reply instanceof Reply.Answers given ? given : NO_ANSWER;
      if (--awaited == 0 && admission.isOverloaded() && !isFull(held)) {
        session.runWithNextReply(this::send);
      } else if (awaited == 0) {
        send();
      }
    }

    void send() {
      if (!sent) {
        sent = true;
        // Its list may be large, and no budget counts it from here on.
        unsent.remove(this);
        Arrays.setAll(
            answers,
            batch ->
                answers[batch] != null
                    ? answers[batch]
                    : admission.answerWithoutRefusals(held.batches().get(batch)));
        caller.accept(new Reply.Shed(Arrays.asList(answers)));
      }
    }
  }

  private final Admission admission;
  private final LongSupplier clockMs;
  private final Set<Gathered> unsent = new LinkedHashSet<>();

  HeldHandler(Admission admission, LongSupplier clockMs) {
    this.admission = admission;
    this.clockMs = clockMs;
  }

  /** {@code toOwner} has a batch answered by its group, if this node serves that. */
  void answer(
      ClientSession session,
      Request.Held held,
      BiConsumer<Request.HeldBatch, Consumer<Reply>> toOwner,
      Consumer<Reply> caller) {
    admission.shedAmong(session, held);
    Gathered gathered = new Gathered(session, caller, held, clockMs.getAsLong() + MAX_WAIT_MS);
    unsent.add(gathered);
    for (int index = 0; index < held.batches().size(); index++) {
      int batch = index;
      toOwner.accept(held.batches().get(batch), reply -> gathered.onReply(batch, reply));
    }
  }

  private static boolean isFull(Request.Held held) {
    int rows = held.batches().stream().mapToInt(batch -> batch.rows().count()).sum();
    return rows + Limits.MAX_BATCH_FRAGMENTS > Request.Held.MAX_FRAGMENTS;
  }

  void tick() {
    while (!unsent.isEmpty() && unsent.iterator().next().dueMs <= clockMs.getAsLong()) {
      unsent.iterator().next().send();
    }
  }
}
