package org.evbuf.audit.check;

import static org.evbuf.audit.check.Promise.COMPLETE;
import static org.evbuf.audit.check.Promise.DURABLE;
import static org.evbuf.audit.check.Promise.FENCING;
import static org.evbuf.audit.check.Promise.FINAL;
import static org.evbuf.audit.check.Promise.KEPT;
import static org.evbuf.audit.check.Promise.LEASE;
import static org.evbuf.audit.check.Promise.ONE_CLAIM;
import static org.evbuf.audit.check.Promise.REFUSAL;
import static org.evbuf.audit.check.Promise.RETRY;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Entry.Act;
import org.evbuf.audit.history.Entry.Claim;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Offer;
import org.evbuf.audit.history.Refusals;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;

/** The promises about one event's claims, and about what was done with their tokens. */
record ClaimRules(IndexedHistory facts, EventHistory eventHistory) {
  private static final Set<Answer> WRONG = Set.of(Answer.INVALID, Answer.DENIED);

  void check() {
    for (int i = 0; i < eventHistory.claims.size(); i++) {
      Claim claim = eventHistory.claims.get(i);
      checkContents(claim);
      checkQueue(claim);
      checkTakeBacks(claim);
      for (Claim other : eventHistory.claims.subList(0, i)) {
        boolean inOrder = other.token() < claim.token();
        checkSuccession(inOrder ? other : claim, inOrder ? claim : other);
      }
      eventHistory.acts.stream()
          .filter(a -> a.token() == claim.token())
          .forEach(a -> check(a, claim));
      eventHistory.reads.stream()
          .filter(r -> r.token() == claim.token())
          .forEach(r -> check(r, claim));
    }
  }

  private void checkContents(Claim claim) {
    Offer offer = claim.offer();
    checkWhole(offer.values(), claim);
    List<Integer> absent =
        IntStream.range(0, facts.settingsOf(eventHistory).subdetectors())
            .filter(s -> offer.values().stream().noneMatch(v -> v.key().subdetector() == s))
            .boxed()
            .toList();
    forbid(!absent.equals(offer.missing()), COMPLETE, "a wrong list of what is missing", claim);
    boolean justified =
        absent.isEmpty()
            ? offer.incomplete() == Incomplete.NO
            : facts.mayBeIncomplete(eventHistory, offer.incomplete(), claim.when());
    forbid(!justified, COMPLETE, "incomplete without a cause", claim);
  }

  /** A claimable event takes no more fragments, so a claim has all that it was ever seen with. */
  private void checkWhole(List<Value> values, Entry entry) {
    boolean lost =
        eventHistory.proofs.stream()
            .anyMatch(p -> values.stream().noneMatch(v -> v.key().equals(p.value().key())));
    forbid(lost, DURABLE, "a claim lacked a saved fragment", entry);
  }

  private void checkQueue(Claim claim) {
    Offer offer = claim.offer();
    if (claim.queue() == Queue.READY) {
      forbid(
          eventHistory.runDiscardedBefore(claim.when()), FINAL, "claimed after its discard", claim);
      return;
    }
    if (offer.quarantined()) {
      forbid(
          eventHistory.anyAct(act -> act.did(Kind.KEEP)),
          KEPT,
          "a kept event was quarantined",
          claim);
    } else {
      boolean kept =
          eventHistory.anyAct(
              act ->
                  act.mayHaveDone(Kind.KEEP)
                      && act.stream().equals(offer.stream())
                      && act.when().mayAffect(claim.when()));
      forbid(!kept, KEPT, "an archiver got what nobody kept in that stream", claim);
    }
  }

  private void checkTakeBacks(Claim claim) {
    long takers = eventHistory.takeBacks.stream().filter(call -> call.ended(claim)).count();
    boolean holderWon =
        actsOf(claim).anyMatch(act -> act.kind() != Kind.RENEW && act.did(act.kind()));
    forbid(takers + (holderWon ? 1 : 0) > 1, FENCING, "a claim ended twice", claim);
    for (Entry.TakeBack call : eventHistory.takeBacks) {
      boolean missed =
          call.answer() == Answer.OK
              && claim.when().precedes(call.when())
              && !mayHaveEnded(claim, call.when());
      forbid(missed, ONE_CLAIM, "a valid claim wasn't taken back", call);
    }
  }

  private void checkSuccession(Claim earlier, Claim later) {
    boolean sameQueue = earlier.queue() == later.queue();
    boolean rises =
        earlier.token() < later.token()
            && !later.when().precedes(earlier.when())
            && (!sameQueue || earlier.offer().attempt() < later.offer().attempt());
    forbid(!rises, ONE_CLAIM, "a token or attempt didn't rise", later);
    forbid(!mayHaveEnded(earlier, later.when()), ONE_CLAIM, "claimed during a lease", later);
    boolean deleted = eventHistory.anyAct(a -> a.token() == earlier.token() && a.did(Kind.DELETE));
    forbid(deleted, FINAL, "claimed after its delete", later);
    boolean kept =
        earlier.queue() == Queue.KEPT
            || eventHistory.anyAct(a -> a.token() == earlier.token() && a.did(Kind.KEEP));
    forbid(kept && later.queue() == Queue.READY, KEPT, "a filter got a kept event", later);
  }

  private void check(Act act, Claim claim) {
    boolean verdict = act.kind() == Kind.DELETE || act.kind() == Kind.KEEP;
    List<Act> same =
        actsOf(claim).filter(other -> verdict && other.mayHaveDone(act.kind())).toList();
    // A repeated delete or keep may succeed if an earlier one with its token may have won.
    Interval first =
        same.stream()
            .map(Act::when)
            .reduce(act.when(), (a, b) -> a.startUs() <= b.startUs() ? a : b);
    checkUse(act, act.answer(), first, claim);
    if (verdict && won(act, claim)) {
      forbid(act.answer() == Answer.STALE_TOKEN, RETRY, "a winning token was called stale", act);
      boolean inWindow =
          !first.mayBeOlder(facts.retryWindowMs(eventHistory, act.when()), act.when());
      forbid(act.answer() == Answer.FINISHED && inWindow, RETRY, "a repeat was refused", act);
    }
    boolean both = act.did(Kind.KEEP) && actsOf(claim).anyMatch(other -> other.did(Kind.DELETE));
    forbid(both, FENCING, "one token both kept and deleted", act);
  }

  /** Whether this delete or keep, or one just like it, surely worked, even if none was told so. */
  private boolean won(Act act, Claim claim) {
    if (actsOf(claim).anyMatch(other -> other.did(act.kind()))) {
      return true;
    }
    if (act.kind() == Kind.KEEP) {
      return eventHistory.claims.stream()
          .anyMatch(other -> other.offer().stream().equals(act.stream()));
    }
    return facts.endedEmpty(eventHistory)
        && !eventHistory.mayBeDiscarded()
        && !eventHistory.anyAct(
            other -> other.token() != act.token() && other.mayHaveDone(Kind.DELETE));
  }

  private void check(Entry.TokenRead read, Claim claim) {
    checkUse(read, read.answer(), read.when(), claim);
    if (read.answer() == Answer.OK) {
      checkWhole(read.values(), read);
    }
  }

  private void checkUse(Entry use, Answer answer, Interval sent, Claim claim) {
    boolean ended =
        eventHistory.claims.stream()
                .anyMatch(c -> c.token() > claim.token() && c.when().precedes(sent))
            || actsOf(claim).anyMatch(act -> ends(act) && act.when().precedes(sent))
            || eventHistory.takeBacks.stream()
                .anyMatch(call -> call.ended(claim) && call.when().precedes(sent))
            || (claim.queue() == Queue.READY && eventHistory.runDiscardedBefore(sent))
            || eventHistory.reads.stream()
                .filter(read -> read.token() == claim.token() && read.when().precedes(sent))
                .anyMatch(read -> read.answer() == Answer.STALE_TOKEN);
    forbid(answer == Answer.OK && ended, FENCING, "a stale token was accepted", use);
    boolean early = answer == Answer.STALE_TOKEN && !mayHaveEnded(claim, use.when());
    forbid(early, LEASE, "a token was refused during its lease", use);
    boolean young =
        answer == Answer.FINISHED
            && !eventHistory.mayBeFinishedFor(
                facts.retryWindowMs(eventHistory, use.when()), use.when());
    forbid(young, RETRY, "an action got FINISHED inside the retry window", use);
    forbid(
        WRONG.contains(answer) || Refusals.noRoom(answer),
        REFUSAL,
        "a valid action got a wrong answer",
        use);
  }

  private static boolean ends(Act act) {
    return act.answer() == Answer.STALE_TOKEN
        || act.answer() == Answer.FINISHED
        || (act.answer() == Answer.OK && act.kind() != Kind.RENEW);
  }

  /** Whether its holder, an operator or its lease can have ended the claim when a call ended. */
  private boolean mayHaveEnded(Claim claim, Interval when) {
    boolean givenUp =
        actsOf(claim)
            .filter(act -> act.kind() != Kind.RENEW && act.mayHaveDone(act.kind()))
            .anyMatch(act -> act.when().mayAffect(when));
    boolean takenBack =
        eventHistory.takeBacks.stream()
            .anyMatch(call -> call.mayHaveEnded(claim) && call.when().mayAffect(when));
    boolean discarded =
        claim.queue() == Queue.READY
            && eventHistory.discards.stream().anyMatch(discard -> discard.when().mayAffect(when));
    return givenUp
        || takenBack
        || discarded
        || Stream.concat(
                Stream.of(claim.when()),
                actsOf(claim).filter(act -> act.did(Kind.RENEW)).map(Act::when))
            .allMatch(start -> start.mayBeOlder(claim.leaseMs(), when));
  }

  private Stream<Act> actsOf(Claim claim) {
    return eventHistory.acts.stream().filter(act -> act.token() == claim.token());
  }

  private void forbid(boolean broken, Promise promise, String rule, Entry culprit) {
    facts.forbid(broken, promise, rule, culprit, eventHistory);
  }
}
