package org.evbuf.server.admission;

import java.util.Objects;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.support.Refusals;

/** The replies to puts that store nothing. */
final class PutReplies {
  private PutReplies() {}

  static Reply unheardOf(long run) {
    return new Reply.Busy(Answer.NO_MAJORITY, "the group's owner has not heard of run " + run);
  }

  static void sendUnstored(OwnerState owner, byte[] codes, Consumer<Reply> caller) {
    sendUnstored(owner, new Reply.Answers(codes, owner.health().fillPermille(), ""), caller);
  }

  /**
   * A deposed owner might refuse a fragment that its successor has saved. So a refusal is sent only
   * after a round of heartbeats has confirmed this owner.
   */
  static void sendUnstored(OwnerState owner, Reply.Answers reply, Consumer<Reply> caller) {
    for (byte code : reply.codes()) {
      if (code == Reply.Answers.AGAIN || code == Answer.FULL.code()) {
        Objects.requireNonNull(owner.replica.leadership())
            .confirmRead(stillOwner -> caller.accept(stillOwner ? reply : Refusals.CHANGING_OWNER));
        return;
      }
    }
    caller.accept(reply);
  }
}
