package org.evbuf.client.core.rpc;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** Many callers' puts or actions in one request, each with an answer of its own. */
public abstract class BatchCall<T> extends RetryingCall {
  /** Those that are still unanswered. */
  public final List<T> items = new ArrayList<>();

  public BatchCall(long deadlineMs) {
    super(deadlineMs, true);
  }

  public abstract void answer(T item, Answer answer, String message);

  @Override
  public boolean accept(Reply reply) {
    Reply.Answers answers = expect(Reply.Answers.class, reply);
    if (answers.codes().length != items.size()) {
      throw new MalformedException(answers.codes().length + " answers for " + items.size());
    }
    // All are decoded first, so that a malformed reply answers nobody.
    @Nullable Answer[] decoded = new Answer[items.size()];
    boolean unverified = false;
    for (int i = 0; i < decoded.length; i++) {
      byte code = answers.codes()[i];
      if (code == Reply.Answers.UNVERIFIED) {
        unverified = true;
      } else if (code != Reply.Answers.AGAIN) {
        decoded[i] = Answer.of(code);
      }
    }
    int unanswered = 0;
    for (int i = 0; i < decoded.length; i++) {
      Answer answer = decoded[i];
      if (answer == null) {
        delayedBy(Answer.FULL, "fragments come faster than the group has room for");
        items.set(unanswered++, items.get(i));
      } else if (inDoubt() && !committed(answer)) {
        delayedBy(answer, "one send is in doubt, and the last was answered " + answer);
        items.set(unanswered++, items.get(i));
      } else {
        answer(items.get(i), answer, answer == Answer.INVALID ? answers.message() : "");
      }
    }
    if (unverified) {
      delayedByUnverifiedRepeat();
    }
    items.subList(unanswered, items.size()).clear();
    return unanswered == 0;
  }

  @Override
  public void end(Answer answer, String message) {
    items.forEach(item -> answer(item, answer, message));
    items.clear();
  }

  /** Whether the answer comes from the group's log, and so holds for earlier sends too. */
  private static boolean committed(Answer answer) {
    return switch (answer) {
      case OK,
          SAVED,
          CONFLICT,
          FINISHED,
          TOO_LATE,
          EVENT_CLOSED,
          RUN_CLOSED,
          WRONG_TYPE,
          STALE_TOKEN ->
          true;
      case FULL, NO_MAJORITY, UNKNOWN, INVALID, DENIED, DAMAGED, WRONG_CLUSTER -> false;
    };
  }
}
