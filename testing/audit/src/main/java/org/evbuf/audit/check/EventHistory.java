package org.evbuf.audit.check;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Key;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;

/** All that the history says of one event. */
final class EventHistory {
  /** Proof that a value was stored by the end of a call: SAVED, or its bytes in a reply. */
  record Proof(Interval when, Value value) {}

  /** A quarter of the shortest deadline. */
  private static final long SILENCE_US = 250_000;

  final Event event;
  final List<Entry.Put> puts = new ArrayList<>(4);
  final List<Proof> proofs = new ArrayList<>();
  final List<Entry.Claim> claims = new ArrayList<>(1);
  final List<Entry.Act> acts = new ArrayList<>(1);
  final List<Entry.TokenRead> reads = new ArrayList<>(0);
  final List<Entry.Read> gets = new ArrayList<>(0);
  final List<Entry.Mark> marks = new ArrayList<>(0);
  final List<Entry.TakeBack> takeBacks = new ArrayList<>(0);

  /** Those of its run that may have had an effect. */
  final List<Entry.Discard> discards = new ArrayList<>(0);

  EventHistory(Event event) {
    this.event = event;
  }

  boolean anyPut(Key key, Predicate<Entry.Put> test) {
    return puts.stream().anyMatch(put -> put.value().key().equals(key) && test.test(put));
  }

  boolean anyAct(Predicate<Entry.Act> test) {
    return acts.stream().anyMatch(test);
  }

  boolean storedBefore(Key key, Interval when) {
    return proofs.stream().anyMatch(p -> p.value.key().equals(key) && p.when.precedes(when));
  }

  boolean deletedBefore(Interval when) {
    return anyAct(act -> act.did(Kind.DELETE) && act.when().precedes(when))
        || (mayBeDiscarded() && runDiscardedBefore(when));
  }

  /** Whether its run's discard was acknowledged before a call began. */
  boolean runDiscardedBefore(Interval when) {
    return discards.stream().anyMatch(d -> d.answer() == Answer.OK && d.when().precedes(when));
  }

  /** A discard spares kept and quarantined events. */
  boolean mayBeDiscarded() {
    return !discards.isEmpty() && !reachedArchiver() && !anyAct(act -> act.did(Kind.KEEP));
  }

  /** Whether the event can have been deleted or discarded for so long when a call ended. */
  boolean mayBeDeletedFor(long ms, Interval when) {
    return anyAct(act -> act.mayHaveDone(Kind.DELETE) && act.when().mayBeOlder(ms, when))
        || (mayBeDiscarded() && discards.stream().anyMatch(d -> d.when().mayBeOlder(ms, when)));
  }

  /** Whether a delete or a keep can have worked so long before a call ended. */
  boolean mayBeFinishedFor(long ms, Interval when) {
    return mayBeDeletedFor(ms, when)
        || anyAct(act -> act.mayHaveDone(Kind.KEEP) && act.when().mayBeOlder(ms, when));
  }

  /** Whether gets of the key were answered from a call's start to its end, with no long silence. */
  boolean servedThroughout(Key key, Interval when) {
    long[] answersUs =
        gets.stream()
            .filter(get -> get.first().equals(key))
            .map(Entry.Read::when)
            .filter(get -> when.startUs() <= get.startUs() && get.endUs() <= when.endUs())
            .mapToLong(Interval::endUs)
            .sorted()
            .toArray();
    long lastUs = when.startUs();
    for (long answerUs : answersUs) {
      if (answerUs - lastUs > SILENCE_US) {
        return false;
      }
      lastUs = answerUs;
    }
    return answersUs.length > 1 && when.endUs() - lastUs <= SILENCE_US;
  }

  boolean reachedArchiver() {
    return claims.stream().anyMatch(claim -> claim.queue() == Queue.KEPT);
  }

  boolean saved() {
    return puts.stream().anyMatch(put -> put.answer() == Answer.SAVED);
  }

  @Override
  public String toString() {
    return Stream.of(puts, marks, claims, reads, acts, takeBacks, discards)
        .<Entry>flatMap(List::stream)
        .sorted((a, b) -> Long.compare(a.when().startUs(), b.when().startUs()))
        .map(entry -> "\n    " + entry)
        .collect(Collectors.joining());
  }
}
