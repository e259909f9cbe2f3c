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
import org.evbuf.audit.history.Key;
import org.evbuf.audit.history.Refusals;
import org.evbuf.audit.history.Value;
import org.evbuf.audit.history.When;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;

/** The promises about puts and reads. */
record FragmentRules(Facts facts) {
  void check(Story story) {
    Map<Key, Value> stored = new HashMap<>();
    for (Story.Proof proof : story.proofs) {
      Value value = proof.value();
      Value first = stored.computeIfAbsent(value.key(), key -> value);
      facts.forbid(!first.equals(value), WRITE_ONCE, "a key had two values", proof, story);
      if (!story.anyPut(value.key(), put -> put.value().equals(value))) {
        facts.forbid(true, READ, "a value that nobody put", proof, story);
      } else {
        boolean accepted =
            story.anyPut(
                value.key(),
                put ->
                    put.value().equals(value)
                        && put.mayHaveStored()
                        && put.when().mayAffect(proof.when()));
        facts.forbid(!accepted, REFUSAL, "a refused value was stored", proof, story);
      }
    }
    for (Entry.Put put : story.puts) {
      checkAnswer(put, put.value().equals(stored.get(put.value().key())), story);
    }
  }

  private void checkAnswer(Entry.Put put, boolean sameAsStored, Story story) {
    Key key = put.value().key();
    When when = put.when();
    switch (put.answer()) {
      case SAVED -> checkSaved(put, story);
      case CONFLICT -> {
        boolean rival =
            story.anyPut(
                key,
                other ->
                    !other.value().equals(put.value())
                        && other.mayHaveStored()
                        && other.when().mayAffect(when));
        facts.forbid(sameAsStored || !rival, WRITE_ONCE, "CONFLICT with nothing", put, story);
      }
      case FINISHED -> {
        boolean old = story.mayBeDeletedFor(facts.retryWindowMs(story, when), when);
        // An emptied run no longer knows which of its events never came.
        boolean neverCame =
            story.proofs.isEmpty() && facts.mayBeIncomplete(story, Incomplete.RUN_CLOSED, when);
        facts.forbid(!old && !neverCame, RETRY, "FINISHED inside the retry window", put, story);
      }
      case EVENT_CLOSED, RUN_CLOSED -> {
        checkNotStored(put, story);
        Stream<Incomplete> reasons =
            put.answer() == Answer.RUN_CLOSED
                ? Stream.of(Incomplete.RUN_CLOSED)
                : Stream.of(Incomplete.values());
        boolean justified = reasons.anyMatch(reason -> facts.mayBeIncomplete(story, reason, when));
        facts.forbid(!justified, CLOSED, "refused as closed while open", put, story);
      }
      case NO_MAJORITY -> {
        boolean ignored = story.storedBefore(key, when) && story.servedThroughout(key, when);
        facts.forbid(ignored, RETRY, "NO_MAJORITY while an owner answered", put, story);
      }
      case UNKNOWN -> {}
      default -> {
        boolean wrong = !Refusals.noRoom(put.answer());
        facts.forbid(wrong, REFUSAL, "a valid put got a wrong answer", put, story);
        checkNotStored(put, story);
      }
    }
  }

  private void checkNotStored(Entry.Put refused, Story story) {
    boolean stored = story.storedBefore(refused.value().key(), refused.when());
    facts.forbid(stored, RETRY, "a stored key was refused", refused, story);
  }

  private void checkSaved(Entry.Put put, Story story) {
    // The fragment was stored at some moment within this.
    long firstSentUs =
        story.puts.stream()
            .filter(other -> other.value().equals(put.value()) && other.mayHaveStored())
            .mapToLong(other -> other.when().startUs())
            .min()
            .orElseThrow();
    When stored = new When(firstSentUs, put.when().endUs());
    boolean runClosed =
        facts.closesOf(story.event.run()).stream()
            .anyMatch(close -> close.answer() == Answer.OK && close.when().precedes(stored));
    facts.forbid(runClosed, CLOSED, "saved after its run was closed", put, story);
    boolean marked =
        story.marks.stream()
            .filter(mark -> mark.answer() == Answer.OK && mark.when().precedes(stored))
            .anyMatch(mark -> story.proofs.stream().anyMatch(p -> p.when().precedes(mark.when())));
    facts.forbid(marked, CLOSED, "saved after its event was marked", put, story);
    boolean alone =
        facts.outages.stream()
            .map(Entry.Outage::when)
            .anyMatch(out -> out.startUs() < stored.startUs() && stored.endUs() < out.endUs());
    facts.forbid(alone, DURABLE, "saved without a majority", put, story);
  }

  void check(Entry.Read read) {
    List<Value> values = read.values();
    Set<Key> returned = new HashSet<>();
    String name = "the read of %s to %s at %s".formatted(read.first(), read.last(), read.when());
    for (int i = 0; i < values.size(); i++) {
      Key key = values.get(i).key();
      Story story = facts.story(key.event());
      returned.add(key);
      boolean inOrder = i == 0 || values.get(i - 1).key().compareTo(key) < 0;
      boolean inPlace = inOrder && key.within(read.first(), read.last());
      facts.forbid(!inPlace, READ, "a key out of order or outside the span", name, story);
      facts.forbid(
          story.deletedBefore(read.when()), FINAL, "a deleted event was read", name, story);
    }
    for (Story story : facts.between(read.first().event(), read.last().event())) {
      boolean gap =
          !story.mayBeDeletedFor(0, read.when())
              && story.proofs.stream()
                  .filter(proof -> proof.when().precedes(read.when()))
                  .map(proof -> proof.value().key())
                  .anyMatch(
                      key -> key.within(read.first(), read.last()) && !returned.contains(key));
      facts.forbid(gap, READ, "a saved fragment was left out", name, story);
    }
  }
}
