package org.evbuf.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.bench.record.Reading.Seen.ABSENT;
import static org.evbuf.bench.record.Reading.Seen.CHANGED;
import static org.evbuf.bench.record.Reading.Seen.INTACT;
import static org.evbuf.bench.record.Reading.Seen.RIVAL;

import java.util.List;
import java.util.Map;
import org.evbuf.bench.check.Violations.Kind;
import org.evbuf.bench.record.ClaimRecord.Ending;
import org.evbuf.bench.record.ClockCheck;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.ReadoutRecord.Send;
import org.evbuf.bench.workload.Plan;
import org.evbuf.protocol.Answer;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each rule twice: a history that breaks it, and the nearest one that doesn't. */
class CheckerTest {
  private Script script = Script.exact("");

  private Violations check() {
    History history = script.history();
    return Checker.check(new Plan(history.leader().workload()), history).violations();
  }

  private void finds(Kind kind, String words) {
    Violations found = check();
    assertThat(found.sentences()).singleElement().asString().contains(words);
    assertThat(found.count(kind)).isOne();
  }

  private void findsNothing() {
    assertThat(check().sentences()).isEmpty();
  }

  @Nested
  class LostFragments {
    @Test
    void aSavedFragmentIsMissingFromALaterRead() {
      script.scan(11, 20, INTACT, ABSENT);
      script.claim(1, 30).deleted(40);
      finds(Kind.LOST, "Run 1 event 0 lacked subdetector 1");
    }

    @Test
    void aReadThatBeganBeforeTheAcknowledgementMayLackIt() {
      script.scan(9, 20, INTACT, ABSENT);
      script.claim(1, 30).deleted(40);
      findsNothing();
    }

    @Test
    void aDeleteSentBeforeTheReadEndedExcusesIt() {
      script.scan(20, 41, ABSENT, ABSENT);
      script.claim(1, 30).deleted(40);
      findsNothing();
    }

    @Test
    void aKeepDoesNotExcuseIt() {
      script.scan(50, 60, ABSENT, INTACT);
      script.claim(1, 30).kept(40);
      script.archive(2, 70).deleted(80);
      finds(Kind.LOST, "lacked subdetector 0");
    }

    @Test
    void aSavedFragmentIsChanged() {
      script.claim(1, 30).reads(CHANGED, INTACT).deleted(40);
      finds(Kind.LOST, "changed bytes for subdetector 0");
    }

    @Test
    void aSavedFragmentIsMissingFromAClaim() {
      script.claim(1, 30).reads(INTACT, ABSENT).deleted(40);
      finds(Kind.LOST, "lacked subdetector 1");
    }
  }

  @Nested
  class Values {
    @Test
    void aKeyShowsASecondValue() {
      script.scan(20, 25, RIVAL, INTACT);
      script.claim(1, 30).deleted(40);
      finds(Kind.VALUE, "a second value");
    }

    @Test
    void aRefusedValueShowsInARead() {
      script.put(1, Answer.NO_MAJORITY, 10);
      script.scan(20, 25, INTACT, INTACT);
      script.close(26);
      script.claim(1, 30).missing(1).deleted(40);
      finds(Kind.VALUE, "though its put got NO_MAJORITY");
    }

    @Test
    void aRefusedValueCompletesAnEvent() {
      script.put(1, Answer.FULL, 10);
      script.claim(1, 30).deleted(40);
      finds(Kind.VALUE, "though its put got FULL");
    }

    @Test
    void aValueInDoubtMayShowOrNot() {
      script.put(0, Answer.UNKNOWN, 10);
      script.put(1, Answer.UNKNOWN, 10);
      script.scan(20, 25, INTACT, ABSENT);
      script.claim(1, 30).deleted(40);
      findsNothing();
    }

    @Test
    void aFirstPutConflicts() {
      script.put(0, Answer.CONFLICT, 10);
      script.close(20);
      script.claim(1, 30).missing(0).deleted(40);
      finds(Kind.VALUE, "the first put of subdetector 0 with CONFLICT");
    }

    @ParameterizedTest
    @CsvSource({
      "RETRY, CONFLICT",
      "RETRY, RUN_CLOSED",
      "RETRY, EVENT_CLOSED",
      "RETRY, FINISHED",
      "RETRY, TOO_LATE",
      "RETRY, FULL",
      "CONFLICT, SAVED",
      "CONFLICT, FINISHED"
    })
    void aRepeatGetsTheWrongAnswer(Send send, Answer answer) {
      script.claim(1, 30).deleted(40);
      script.repeat(send, answer, 300_039);
      finds(Kind.VALUE, "with " + answer);
    }

    @ParameterizedTest
    @CsvSource({
      "RETRY, SAVED",
      "RETRY, UNKNOWN",
      "RETRY, FINISHED",
      "RETRY, TOO_LATE",
      "CONFLICT, CONFLICT",
      "CONFLICT, NO_MAJORITY",
      "CONFLICT, FINISHED"
    })
    void aRepeatAfterTheRetryWindowGetsARightAnswerOrNone(Send send, Answer answer) {
      script.claim(1, 30).deleted(40);
      script.repeat(send, answer, 300_041);
      findsNothing();
    }
  }

  @Nested
  class Claims {
    @Test
    void anIncompleteEventIsClaimedBeforeItsTimeout() {
      script = Script.exact(", 'missing_fraction': 1, 'incomplete_after_ms': 500");
      script.claim(1, 490).missing(script.neverSent()).deleted(600);
      finds(Kind.CLAIM, "before any close or timeout");
    }

    @Test
    void itsTimeoutIsACause() {
      script = Script.exact(", 'missing_fraction': 1, 'incomplete_after_ms': 500");
      script.claim(1, 500).missing(script.neverSent()).deleted(600);
      findsNothing();
    }

    @Test
    void aFullBufferAloneIsNoCause() {
      script.put(1, Answer.FULL, 10);
      script.claim(1, 30).missing(1).deleted(40);
      finds(Kind.CLAIM, "before any close or timeout");
    }

    @Test
    void aFullBufferIsACauseAfterItsTimeout() {
      script = Script.exact(", 'full_after_ms': 20");
      script.put(1, Answer.FULL, 10);
      script.claim(1, 30).missing(1).deleted(40);
      findsNothing();
    }

    @Test
    void aCloseSentAfterTheClaimIsNoCause() {
      script.put(1, Answer.UNKNOWN, 10);
      script.claim(1, 30).missing(1).deleted(40);
      script.close(36);
      finds(Kind.CLAIM, "before any close");
    }

    @Test
    void anIncompleteEventIsPassedOffAsComplete() {
      script = Script.exact(", 'missing_fraction': 1");
      script.claim(1, 30).deleted(40);
      finds(Kind.CLAIM, "which was never sent");
    }

    @Test
    void aClaimComesBeforeTheLastFragment() {
      script.put(1, Answer.SAVED, 100);
      script.claim(1, 30).reads(INTACT, ABSENT).deleted(40);
      finds(Kind.CLAIM, "did not call missing");
    }

    @Test
    void aFragmentCalledMissingIsSaved() {
      script.close(20);
      script.claim(1, 30).missing(1).deleted(40);
      script.put(1, Answer.SAVED, 100);
      finds(Kind.CLAIM, "called missing, whose put got SAVED");
    }

    @Test
    void aDeletedEventIsClaimed() {
      script.claim(1, 30).deleted(40);
      script.claim(2, 5000);
      finds(Kind.CLAIM, "though DELETE under token 1 was accepted");
    }

    @Test
    void aKeptEventIsClaimedByAFilter() {
      script.claim(1, 30).kept(40);
      script.claim(2, 50).ends(Ending.RELEASE, 60, Answer.OK);
      script.archive(3, 70).deleted(80);
      finds(Kind.CLAIM, "though KEEP under token 1 was accepted");
    }
  }

  @Nested
  class Fencing {
    @ParameterizedTest
    @ValueSource(ints = {7, 6})
    void aTokenDoesNotRise(int token) {
      script.claim(7, 30);
      script.claim(token, 5000).deleted(5010);
      finds(Kind.FENCE, "tokens that didn't rise");
    }

    @Test
    void aClaimArrivesWithinALease() {
      script.claim(1, 30);
      script.claim(2, 1024).deleted(1100);
      finds(Kind.FENCE, "had a lease until 1.030 s");
    }

    @Test
    void theClockErrorWidensThat() {
      script.clockError(2);
      script.claim(1, 30);
      script.claim(2, 1024).deleted(1100);
      findsNothing();
    }

    @ParameterizedTest
    @CsvSource({"0, 400, 0", "0, 2000, 1", "2000, 0, 1"})
    void soDoesTheMeasuredErrorAtEitherEnd(long beforeUs, long afterUs, int excused) {
      script = Script.coarse();
      script.clockChecks(share -> List.of(ahead(share * beforeUs), ahead(share * afterUs)));
      script.claim(1, 30);
      script.claim(2, 1024).attempt(2).deleted(1100);
      assertThat(check().count(Kind.FENCE)).isEqualTo(1 - excused);
    }

    /** The distant node says little, and the near one's own clock is far off. */
    private static ClockCheck ahead(long us) {
      return new ClockCheck(
          Map.of(
              "distant", new ClockCheck.Lead(us - 50_000, us + 50_000),
              "near", new ClockCheck.Lead(us + 7_000_000, us + 7_000_200)));
    }

    @Test
    void aClaimArrivesWithinARenewedLease() {
      script.claim(1, 30).renewed(800);
      script.claim(2, 1500).deleted(1600);
      finds(Kind.FENCE, "had a lease until 1.800 s");
    }

    @Test
    void aReleaseEndsTheLeaseEvenIfItsReplyWasLost() {
      script.claim(1, 30).ends(Ending.RELEASE, 40, Answer.STALE_TOKEN);
      script.claim(2, 50).deleted(60);
      findsNothing();
    }

    @Test
    void aReleaseSentAfterTheNextClaimIsNoExcuse() {
      script.claim(1, 30).ends(Ending.RELEASE, 70, Answer.STALE_TOKEN);
      script.claim(2, 50).deleted(60);
      finds(Kind.FENCE, "had a lease until");
    }

    @Test
    void aPausedWorkerIsRejected() {
      script.claim(1, 30).ends(Ending.DELETE, 4000, Answer.STALE_TOKEN);
      script.claim(2, 1025).deleted(1100);
      findsNothing();
    }

    @Test
    void aWorkerPausedPastTheRetryWindowIsToldThatTheEventIsFinished() {
      script.claim(1, 30).ends(Ending.DELETE, 17_000, Answer.FINISHED);
      script.claim(2, 1025).deleted(1100);
      findsNothing();
    }

    @Test
    void aDeleteIsForgottenTooSoon() {
      script.claim(1, 30).ends(Ending.DELETE, 15_000, Answer.FINISHED);
      script.claim(2, 1025).deleted(1100);
      finds(Kind.FENCE, "inside the retry window");
    }

    @Test
    void aPausedWorkersRenewalIsAccepted() {
      script.claim(1, 30).renewed(4000);
      script.claim(2, 1100).deleted(5000);
      finds(Kind.FENCE, "accepted an action under token 1");
    }

    @Test
    void twoFiltersFinishOneEvent() {
      script.claim(1, 30).deleted(1100);
      script.claim(2, 1100).kept(1200);
      finds(Kind.FENCE, "under both token 1 and token 2");
    }
  }

  @Nested
  class Drain {
    @Test
    void anEventIsNeverClaimed() {
      finds(Kind.DRAIN, "it was never claimed");
    }

    @Test
    void anEventWithNoSavedFragmentNeedNotExist() {
      script.put(0, Answer.UNKNOWN, 10);
      script.put(1, Answer.FULL, 10);
      findsNothing();
    }

    @Test
    void anEventIsClaimedAndNotFinished() {
      script.claim(1, 30).ends(Ending.DELETE, 40, Answer.STALE_TOKEN);
      finds(Kind.DRAIN, "no filter's delete or keep was accepted");
    }

    @Test
    void aDeleteThatIsRepeatedAfterTheRetryWindowHasFinishedItsEvent() {
      script.claim(1, 30).ends(Ending.DELETE, 40, Answer.FINISHED).answeredAt(15_100);
      findsNothing();
    }

    @Test
    void soHaveAKeepAndAnArchiversDelete() {
      script.claim(1, 30).ends(Ending.KEEP, 40, Answer.FINISHED).answeredAt(15_100);
      script.archive(2, 50).ends(Ending.DELETE, 60, Answer.FINISHED).answeredAt(15_100);
      findsNothing();
    }

    @Test
    void anEventThatIsCalledFinishedSoonerHasVanished() {
      script.claim(1, 30).ends(Ending.DELETE, 40, Answer.FINISHED).answeredAt(15_000);
      finds(Kind.FENCE, "inside the retry window");
    }

    @Test
    void soHasOneWhoseOnlyOlderDeleteWasRejected() {
      script.claim(1, 30).ends(Ending.DELETE, 1_100, Answer.STALE_TOKEN);
      script.claim(2, 20_000).ends(Ending.DELETE, 20_010, Answer.FINISHED);
      finds(Kind.FENCE, "inside the retry window");
    }

    @Test
    void aFormerHoldersDeleteDoesNotStandInForTheArchiver() {
      script.claim(1, 30).ends(Ending.DELETE, 40, Answer.FINISHED).answeredAt(15_100);
      script.claim(2, 2_000).kept(2_010);
      findsThatItVanished("not archived intact");
    }

    @Test
    void norForALaterFilter() {
      script.claim(1, 30).ends(Ending.DELETE, 40, Answer.FINISHED).answeredAt(15_100);
      script.claim(2, 2_000).ends(Ending.RELEASE, 2_010, Answer.OK);
      findsThatItVanished("no filter's delete or keep was accepted");
    }

    private void findsThatItVanished(String words) {
      assertThat(check().sentences())
          .hasSize(2)
          .anyMatch(sentence -> sentence.contains("inside the retry window"))
          .anyMatch(sentence -> sentence.contains(words));
    }

    @Test
    void norDoesItBeginTheRetryWindow() {
      script.claim(1, 30).ends(Ending.DELETE, 40, Answer.UNKNOWN);
      script.claim(2, 20_000).ends(Ending.DELETE, 20_010, Answer.FINISHED);
      finds(Kind.FENCE, "inside the retry window");
    }

    @Test
    void aDeleteIsStillInDoubt() {
      script.claim(1, 30).ends(Ending.DELETE, 40, Answer.UNKNOWN);
      finds(Kind.DRAIN, "its verdict was still in doubt");
    }

    @Test
    void aKeptEventIsNotArchived() {
      script.claim(1, 30).kept(40);
      finds(Kind.DRAIN, "not archived intact");
    }

    @Test
    void aKeptEventIsArchivedDamaged() {
      script.claim(1, 30).kept(40);
      script.archive(2, 50).reads(INTACT, CHANGED).deleted(60);
      assertThat(check().count(Kind.DRAIN)).isOne();
    }

    @Test
    void aQuarantinedEventNeedsNoKeep() {
      script.claim(1, 30);
      script.archive(2, 1500).quarantined().deleted(1600);
      findsNothing();
    }

    @Test
    void theBufferStaysFull() {
      script.claim(1, 30).deleted(40);
      script.endAtFill(51);
      finds(Kind.DRAIN, "still 5.1%");
    }
  }

  /** What two shares' single bits still show. */
  @Nested
  class Coarse {
    Coarse() {
      script = Script.coarse();
    }

    @Test
    void anOrdinaryKeepIsTwoBits() {
      script.claim(1, 30).kept(40);
      script.archive(2, 50).deleted(60);
      findsNothing();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void anEventIsDeletedTwice(int attempt) {
      script.claim(1, 30).deleted(40);
      script.claim(2, 50).attempt(attempt).deleted(60);
      finds(Kind.FENCE, "under 2 filters' claims");
    }

    @Test
    void aDeletedEventIsClaimedByAnArchiver() {
      script.claim(1, 30).deleted(40);
      script.archive(2, 50).deleted(60);
      finds(Kind.CLAIM, "claimed again");
    }

    @Test
    void aValueThatAnotherShareHadRefusedShows() {
      script.put(1, Answer.FULL, 10);
      script.claim(1, 30).deleted(40);
      finds(Kind.VALUE, "though its put got FULL");
    }

    @Test
    void oneEventInAHundredThousandIsLost() {
      finds(Kind.DRAIN, "it was never claimed");
    }
  }
}
