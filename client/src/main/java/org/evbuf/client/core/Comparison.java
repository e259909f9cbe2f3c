package org.evbuf.client.core;

import java.util.List;
import java.util.function.Consumer;
import org.evbuf.client.Outcome;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.wire.MalformedException;

/**
 * Asks an owner whether puts are saved already, by key, length and hash. That takes no room on the
 * way or on the node, so a retry succeeds however full or overloaded they are. The client refuses
 * no put as {@code FULL} without it.
 */
final class Comparison extends Errand {
  private final int group;
  private final long run;
  private final List<Put> puts;
  private final Consumer<Outcome> onRest;

  /** {@code onRest} is given the refusal that is true of the puts which got no answer here. */
  Comparison(int group, long run, List<Put> puts, long deadlineMs, Consumer<Outcome> onRest) {
    super(deadlineMs, false);
    this.group = group;
    this.run = run;
    this.puts = puts;
    this.onRest = onRest;
  }

  @Override
  Request request() {
    return new Request.Compare(group, run, Put.table(puts));
  }

  @Override
  boolean accept(Reply reply) {
    Reply.Answers answers = expect(Reply.Answers.class, reply);
    byte[] codes = answers.codes();
    if (codes.length != puts.size()) {
      throw new MalformedException(codes.length + " answers for " + puts.size());
    }
    for (int i = 0; i < codes.length; i++) {
      if (codes[i] != Reply.Answers.AGAIN) {
        puts.get(i).answer(new PutResult(Answer.of(codes[i]), answers.fillPermille(), ""));
      }
    }
    end(Answer.FULL, "puts come faster than group " + group + " saves them");
    return true;
  }

  @Override
  void end(Answer answer, String message) {
    onRest.accept(new Outcome(answer, message));
  }
}
