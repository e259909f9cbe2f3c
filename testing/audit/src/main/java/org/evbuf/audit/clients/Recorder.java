package org.evbuf.audit.clients;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.audit.clients.ClientDriver.Refused;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.History;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Key;
import org.evbuf.audit.history.Offer;
import org.evbuf.audit.history.Refusals;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;

/**
 * Makes calls through a driver and writes them into the history. A failed read promises nothing.
 */
record Recorder(ClientDriver driver, History history) {
  private static final int CLAIM_WAIT_MS = 300;

  /** The pieces must be of one run. */
  List<Answer> put(List<PlannedFragment> pieces) {
    long startUs = history.nowUs();
    List<Answer> answers = driver.put(pieces);
    Interval when = history.since(startUs);
    for (int i = 0; i < pieces.size(); i++) {
      PlannedFragment piece = pieces.get(i);
      history.add(new Entry.Put(when, Value.of(piece.key(), piece.bytes()), answers.get(i)));
    }
    return answers;
  }

  void get(Key key) {
    long startUs = history.nowUs();
    answerOf(
        () -> {
          List<Value> values = driver.get(key).stream().toList();
          history.add(new Entry.Read(history.since(startUs), key, key, values));
        });
  }

  Answer scan(Event first, Event last) {
    long startUs = history.nowUs();
    return answerOf(
        () -> {
          List<Value> values = driver.scan(first, last);
          Interval when = history.since(startUs);
          history.add(new Entry.Read(when, first.key(0), last.key(Integer.MAX_VALUE), values));
        });
  }

  List<Offer> claim(Queue queue, int max, int leaseMs) {
    return claim(queue, max, leaseMs, leaseMs);
  }

  /** The tokens must last for {@code validMs}, as the driver renews them by itself that long. */
  List<Offer> claim(Queue queue, int max, int leaseMs, int validMs) {
    long startUs = history.nowUs();
    List<Offer> offers = new ArrayList<>();
    answerOf(() -> offers.addAll(driver.claim(queue, max, leaseMs, CLAIM_WAIT_MS)));
    Interval when = history.since(startUs);
    offers.forEach(offer -> history.add(new Entry.Claim(when, queue, validMs, offer)));
    return offers;
  }

  void read(Offer offer) {
    long startUs = history.nowUs();
    List<Value> values = new ArrayList<>();
    Answer answer = answerOf(() -> values.addAll(driver.read(offer.event(), offer.token())));
    history.add(
        new Entry.TokenRead(history.since(startUs), offer.event(), offer.token(), answer, values));
  }

  /** A keep's stream names its token, so that an archiver's claim shows which keep won. */
  static String streamOf(Action.Kind kind, long token) {
    return kind == Action.Kind.KEEP ? "t" + token : "";
  }

  Answer act(Action.Kind kind, Offer offer) {
    Event event = offer.event();
    String stream = streamOf(kind, offer.token());
    Action action = new Action(kind, event.run(), event.number(), offer.token(), stream);
    long startUs = history.nowUs();
    Answer answer = answerOf(() -> driver.act(action));
    history.add(new Entry.Act(history.since(startUs), kind, event, offer.token(), stream, answer));
    return answer;
  }

  void markIncomplete(Event first, Event last) {
    long startUs = history.nowUs();
    Answer answer = answerOf(() -> driver.markIncomplete(first, last));
    history.add(new Entry.Mark(history.since(startUs), first, last, answer));
  }

  Answer closeRun(long run) {
    long startUs = history.nowUs();
    Answer answer = answerOf(() -> driver.closeRun(run));
    history.add(new Entry.Close(history.since(startUs), run, answer));
    return answer;
  }

  static Answer answerOf(Runnable call) {
    try {
      call.run();
      return Answer.OK;
    } catch (Refused refused) {
      return refused.answer;
    }
  }

  /** Whether the docs say to make the same call again. */
  static boolean worthRepeating(Answer answer) {
    return answer == Answer.UNKNOWN || answer == Answer.NO_MAJORITY || Refusals.noRoom(answer);
  }
}
