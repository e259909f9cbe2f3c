package org.evbuf.checker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.checker.HistoryClock.NEVER;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.KEEP;
import static org.evbuf.protocol.Action.Kind.RELEASE;
import static org.evbuf.protocol.Queue.KEPT;
import static org.evbuf.protocol.Queue.READY;

import java.util.Arrays;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;

/** Each rule at its edge, on an exact clock in milliseconds. */
class RulesTest {
  private static final class ExactClock implements HistoryClock {
    @Override
    public boolean surelyBefore(long moment, long otherMoment) {
      return moment < otherMoment;
    }

    @Override
    public boolean mayHavePassed(long sinceTime, long untilTime, long durationMs) {
      return untilTime - sinceTime >= durationMs;
    }
  }

  /** Granted 1 ms after it was asked for. The last accepted call is its ending, if it has one. */
  private record Claim(
      Queue queue, long token, long askedAt, long lastAcceptedSentAt, Action.Kind ending)
      implements ObservedClaim {
    Claim(Queue queue, long token, long askedAt) {
      this(queue, token, askedAt, askedAt, null);
    }

    @Override
    public long grantedAt() {
      return askedAt + 1;
    }

    @Override
    public boolean endedIn(Action.Kind kind) {
      return ending == kind;
    }

    @Override
    public int leaseMs() {
      return 100;
    }

    @Override
    public long leaseFromTime() {
      return askedAt;
    }

    @Override
    public boolean mayBeGivenUpBy(long time) {
      return ending != null && lastAcceptedSentAt <= time;
    }
  }

  private final Rules rules = new Rules(new ExactClock());

  @Test
  void tokensRiseUnlessTheClaimsOverlap() {
    Claim older = new Claim(READY, 1, 10);
    assertThat(rules.between(older, new Claim(READY, 1, 20))).isEqualTo(Breach.TOKEN_DID_NOT_RISE);
    assertThat(rules.between(older, new Claim(READY, 2, 8))).isEqualTo(Breach.TOKEN_DID_NOT_RISE);
    assertThat(rules.between(older, new Claim(READY, 2, 9))).isNull();
  }

  @Test
  void callSentAfterTheNextGrantIsStale() {
    Claim newer = new Claim(READY, 2, 20);
    assertThat(rules.between(new Claim(READY, 1, 10, 22, RELEASE), newer))
        .isEqualTo(Breach.STALE_TOKEN_ACCEPTED);
    assertThat(rules.between(new Claim(READY, 1, 10, 21, RELEASE), newer)).isNull();
  }

  @Test
  void oneFilterFinishesAnEventAndThenOneArchiver() {
    Claim kept = new Claim(READY, 1, 10, 15, KEEP);
    assertThat(rules.between(kept, new Claim(READY, 2, 20, 25, DELETE)))
        .isEqualTo(Breach.FINISHED_TWICE);
    assertThat(rules.between(kept, new Claim(KEPT, 2, 20, 25, DELETE))).isNull();
  }

  @Test
  void deletedEventIsNeverClaimedAgain() {
    assertThat(rules.between(new Claim(READY, 1, 10, 15, DELETE), new Claim(KEPT, 2, 20)))
        .isEqualTo(Breach.CLAIMED_AFTER_DELETE);
  }

  @Test
  void filtersNeverGetAnEventThatWasKeptOrThatAnArchiverHad() {
    Claim filter = new Claim(READY, 2, 20);
    assertThat(rules.between(new Claim(READY, 1, 10, 15, KEEP), filter))
        .isEqualTo(Breach.FILTERED_AFTER_KEEP);
    assertThat(rules.between(new Claim(KEPT, 1, 10), filter)).isEqualTo(Breach.FILTERED_AFTER_KEEP);
  }

  @Test
  void claimLastsItsLeaseUnlessItsHolderEndsIt() {
    assertThat(rules.mayHaveEnded(new Claim(READY, 1, 10), 109)).isFalse();
    assertThat(rules.mayHaveEnded(new Claim(READY, 1, 10), 110)).isTrue();
    assertThat(rules.mayHaveEnded(new Claim(READY, 1, 10, 15, RELEASE), 15)).isTrue();
  }

  @Test
  void eventIsRememberedForItsRetryWindowOrTheShrunkenOne() {
    RunSettings settings = RunSettings.of(1);
    assertThat(rules.mayBeForgotten(settings, 0, 299_999, false)).isFalse();
    assertThat(rules.mayBeForgotten(settings, 0, 300_000, false)).isTrue();
    assertThat(rules.mayBeForgotten(settings, 0, 14_999, true)).isFalse();
    assertThat(rules.mayBeForgotten(settings, 0, 15_000, true)).isTrue();
    assertThat(rules.mayBeForgotten(settings, NEVER, 900_000, true)).isFalse();
    RunSettings minute = new RunSettings(1, 1, 0, 1, 60_000, 3);
    assertThat(rules.mayBeForgotten(minute, 0, 59_999, true)).isFalse();
    assertThat(rules.mayBeForgotten(minute, 0, 60_000, true)).isTrue();
  }

  @Test
  void readOwesWhatWasSavedBeforeItUntilADelete() {
    assertThat(rules.readMayLack(9, 10, false)).isFalse();
    assertThat(rules.readMayLack(10, 10, false)).isTrue();
    assertThat(rules.readMayLack(9, 10, true)).isTrue();
  }

  @Test
  void onlyAValueInDoubtMayEitherShowOrBeMissing() {
    assertThat(Arrays.stream(PutOutcome.values()).filter(Rules::mayShow))
        .containsExactly(PutOutcome.IN_DOUBT, PutOutcome.SAVED);
    assertThat(Arrays.stream(PutOutcome.values()).filter(Rules::mayBeMissing))
        .containsExactly(PutOutcome.NEVER_SENT, PutOutcome.REFUSED, PutOutcome.IN_DOUBT);
  }
}
