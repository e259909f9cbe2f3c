package org.evbuf.audit.check;

import static org.evbuf.audit.check.Promise.CLOSED;
import static org.evbuf.audit.check.Promise.DURABLE;
import static org.evbuf.audit.check.Promise.FINAL;
import static org.evbuf.audit.check.Promise.READ;
import static org.evbuf.audit.check.Promise.REFUSAL;
import static org.evbuf.audit.check.Promise.RETRY;
import static org.evbuf.audit.check.Promise.WRITE_ONCE;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Key;
import org.evbuf.audit.history.Refusals;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;

/** The promises about puts and reads. */
record FragmentRules(IndexedHistory facts) {
  void check(EventHistory eventHistory) {
    Map<Key, Value> stored = new HashMap<>();
    for (EventHistory.Proof proof : eventHistory.proofs) {
      Value value = proof.value();
      Value first = stored.computeIfAbsent(value.key(), key -> value);
      facts.forbid(!first.equals(value), WRITE_ONCE, "a key had two values", proof, eventHistory);
      if (!eventHistory.anyPut(value.key(), put -> put.value().equals(value))) {
        facts.forbid(true, READ, "a value that nobody put", proof, eventHistory);
      } else {
        boolean accepted =
            eventHistory.anyPut(
                value.key(),
                put ->
                    put.value().equals(value)
                        && put.mayHaveStored()
                        && put.when().mayAffect(proof.when()));
        facts.forbid(!accepted, REFUSAL, "a refused value was stored", proof, eventHistory);
      }
    }
    for (Entry.Put put : eventHistory.puts) {
      checkAnswer(put, put.value().equals(stored.get(put.value().key())), eventHistory);
    }
  }

  private void checkAnswer(Entry.Put put, boolean sameAsStored, EventHistory eventHistory) {
    Key key = put.value().key();
    Interval when = put.when();
    switch (put.answer()) {
      case SAVED -> checkSaved(put, eventHistory);
      case CONFLICT -> {
        boolean rival =
            eventHistory.anyPut(
                key,
                other ->
                    !other.value().equals(put.value())
                        && other.mayHaveStored()
                        && other.when().mayAffect(when));
        facts.forbid(
            sameAsStored || !rival, WRITE_ONCE, "CONFLICT with nothing", put, eventHistory);
      }
      case FINISHED -> {
        boolean old = mayBeForgotten(eventHistory, when);
        facts.forbid(!old, RETRY, "FINISHED inside the retry window", put, eventHistory);
      }
      case TOO_LATE -> {
        // The audit's runs are too short for spans, so only an emptied run can fail to tell.
        boolean justified =
            facts.mayBeIncomplete(eventHistory, Incomplete.RUN_CLOSED, when)
                && (eventHistory.proofs.isEmpty() || mayBeForgotten(eventHistory, when));
        facts.forbid(!justified, RETRY, "TOO_LATE while the group could tell", put, eventHistory);
      }
      case EVENT_CLOSED, RUN_CLOSED -> {
        checkNotStored(put, eventHistory);
        Stream<Incomplete> reasons =
            put.answer() == Answer.RUN_CLOSED
                ? Stream.of(Incomplete.RUN_CLOSED)
                : Stream.of(Incomplete.values());
        boolean justified =
            reasons.anyMatch(reason -> facts.mayBeIncomplete(eventHistory, reason, when));
        facts.forbid(!justified, CLOSED, "refused as closed while open", put, eventHistory);
      }
      case NO_MAJORITY -> {
        boolean ignored =
            eventHistory.storedBefore(key, when) && eventHistory.servedThroughout(key, when);
        facts.forbid(ignored, RETRY, "NO_MAJORITY while an owner answered", put, eventHistory);
      }
      case UNKNOWN -> {}
      default -> {
        boolean wrong = !Refusals.noRoom(put.answer());
        facts.forbid(wrong, REFUSAL, "a valid put got a wrong answer", put, eventHistory);
        checkNotStored(put, eventHistory);
      }
    }
  }

  private boolean mayBeForgotten(EventHistory eventHistory, Interval when) {
    return eventHistory.mayBeDeletedFor(facts.retryWindowMs(eventHistory, when), when);
  }

  private void checkNotStored(Entry.Put refused, EventHistory eventHistory) {
    boolean stored = eventHistory.storedBefore(refused.value().key(), refused.when());
    facts.forbid(stored, RETRY, "a stored key was refused", refused, eventHistory);
  }

  private void checkSaved(Entry.Put put, EventHistory eventHistory) {
    // The fragment was stored at some moment within this.
    long firstSentUs =
        eventHistory.puts.stream()
            .filter(other -> other.value().equals(put.value()) && other.mayHaveStored())
            .mapToLong(other -> other.when().startUs())
            .min()
            .orElseThrow();
    Interval stored = new Interval(firstSentUs, put.when().endUs());
    boolean runClosed =
        facts.closesOf(eventHistory.event.run()).stream()
            .anyMatch(close -> close.answer() == Answer.OK && close.when().precedes(stored));
    facts.forbid(runClosed, CLOSED, "saved after its run was closed", put, eventHistory);
    boolean marked =
        eventHistory.marks.stream()
            .filter(mark -> mark.answer() == Answer.OK && mark.when().precedes(stored))
            .anyMatch(
                mark -> eventHistory.proofs.stream().anyMatch(p -> p.when().precedes(mark.when())));
    facts.forbid(marked, CLOSED, "saved after its event was marked", put, eventHistory);
    boolean alone =
        facts.outages.stream()
            .map(Entry.Outage::when)
            .anyMatch(out -> out.startUs() < stored.startUs() && stored.endUs() < out.endUs());
    facts.forbid(alone, DURABLE, "saved without a majority", put, eventHistory);
  }

  void check(Entry.Read read) {
    List<Value> values = read.values();
    Set<Key> returned = new HashSet<>();
    String name = "the read of %s to %s at %s".formatted(read.first(), read.last(), read.when());
    for (int i = 0; i < values.size(); i++) {
      Key key = values.get(i).key();
      EventHistory eventHistory = facts.eventHistory(key.event());
      returned.add(key);
      boolean inOrder = i == 0 || values.get(i - 1).key().compareTo(key) < 0;
      boolean inPlace = inOrder && key.within(read.first(), read.last());
      facts.forbid(!inPlace, READ, "a key out of order or outside the span", name, eventHistory);
      facts.forbid(
          eventHistory.deletedBefore(read.when()),
          FINAL,
          "a deleted event was read",
          name,
          eventHistory);
    }
    for (EventHistory eventHistory : facts.between(read.first().event(), read.last().event())) {
      boolean gap =
          !eventHistory.mayBeDeletedFor(0, read.when())
              && eventHistory.proofs.stream()
                  .filter(proof -> proof.when().precedes(read.when()))
                  .map(proof -> proof.value().key())
                  .anyMatch(
                      key -> key.within(read.first(), read.last()) && !returned.contains(key));
      facts.forbid(gap, READ, "a saved fragment was left out", name, eventHistory);
    }
  }
}
