package org.evbuf.audit.clients;

import java.util.List;
import java.util.Optional;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.Key;
import org.evbuf.audit.history.Offer;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;

/** One thread's client of the cluster. Calls block, and throw {@link Refused} if they fail. */
interface ClientDriver extends AutoCloseable {
  List<Answer> put(List<PlannedFragment> pieces);

  Optional<Value> get(Key key);

  List<Value> scan(Event first, Event last);

  List<Offer> claim(Queue queue, int max, int leaseMs, int waitMs);

  List<Value> read(Event event, long token);

  void act(Action action);

  void markIncomplete(Event first, Event last);

  void closeRun(long run);

  @Override
  void close();

  /** Any answer but success. */
  final class Refused extends RuntimeException {
    private static final long serialVersionUID = 1;
    final Answer answer;

    Refused(Answer answer) {
      super(answer.name(), null, false, false);
      this.answer = answer;
    }
  }
}
