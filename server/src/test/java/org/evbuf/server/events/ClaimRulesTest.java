package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.GIVE_BACK;
import static org.evbuf.protocol.Action.Kind.KEEP;
import static org.evbuf.protocol.Action.Kind.RELEASE;

import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.Test;

/** One group's timers and failed claims, under owners that commit at once. */
class ClaimRulesTest extends GroupFixture {
  @Test
  void timeWithoutAnOwnerCostsALeaseNothing() {
    leaseMs = 60_000;
    fill(0);
    claim(1, 1);
    changeOwner(3_600_000);
    assertThat(msUntil(() -> event(0).token == 0)).isBetween(60_000L, 60_100L);
  }

  @Test
  void newOwnerTakesUpALeaseWhereItWasLeft() {
    leaseMs = 660_000;
    fill(0);
    claim(1, 1);
    pass(600_000);
    fill(1);
    changeOwner(-4_000_000);
    assertThat(msUntil(() -> event(0).token == 0)).isBetween(60_000L, 60_100L);
  }

  @Test
  void leaseAboutToEndGetsTimeToFindTheNewOwner() {
    leaseMs = 30_000;
    fill(0);
    claim(1, 1);
    pass(29_900);
    fill(1);
    changeOwner(500);
    assertThat(msUntil(() -> event(0).token == 0)).isBetween(10_000L, 10_100L);
  }

  @Test
  void graceRunsOutHoweverOftenTheOwnerChanges() {
    leaseMs = 60_000;
    fill(0);
    claim(1, 1);
    assertThat(secondsOfChangesUntil(() -> event(0).token == 0)).isBetween(60, 135);
  }

  @Test
  void fillingTimeRunsOutHoweverOftenTheOwnerChanges() {
    put(0, 0);
    assertThat(secondsOfChangesUntil(() -> event(0).waitsForFilter())).isBetween(120, 225);
  }

  @Test
  void eventKeepsItsAgeOnAnotherClock() {
    fill(0);
    pass(50_000);
    fill(1);
    changeOwner(-4_000_000);
    assertThat(localMs - selector.oldestSinceMs(Queue.READY)).isEqualTo(50_000);
  }

  @Test
  void emptyGroupNeverTicksAndAQuietOneEverMoreSeldom() {
    entries = 0;
    pass(600_000);
    assertThat(entries).isZero();
    fill(0);
    entries = 0;
    pass(3_600_000);
    assertThat(entries).isBetween(5, 15);
  }

  @Test
  void firstReleaseIsOfferedAgainAtOnceAndInItsBatch() {
    fill(0, 1);
    claim(1, 1);
    act(0, RELEASE);
    assertThat(claim(2, 8)).containsExactly(0L, 1L);
  }

  @Test
  void secondReleaseBacksOffWhileOthersAreServed() {
    fill(0, 1, 2);
    failOn(0, 1);
    failOn(0, 1);
    assertThat(claim(1, 1)).containsExactly(1L);
    pass(100);
    assertThat(claim(1, 8)).containsExactly(2L);
    assertThat(claim(1, 8)).containsExactly(0L);
  }

  @Test
  void backOffOutlivesItsOwner() {
    fill(0);
    for (int failures = 0; failures < 9; failures++) {
      failOn(0, 1);
    }
    changeOwner(100_000);
    assertThat(msUntil(() -> selector.waiting(Queue.READY, Optional.empty()) > 0))
        .isBetween(3_200L, 6_500L);
  }

  @Test
  void givingBackCountsForNothing() {
    fill(0, 1);
    for (long worker = 1; worker < 300; worker++) {
      assertThat(claim(worker, 8)).containsExactly(0L, 1L);
      act(1, GIVE_BACK);
      act(0, GIVE_BACK);
    }
  }

  @Test
  void batchThatRanOutTwiceIsRetriedOneByOne() {
    fill(0, 1, 2);
    for (long worker = 1; worker <= 2; worker++) {
      assertThat(claim(worker, 8)).hasSize(3);
      pass(2 * leaseMs);
    }
    fill(3, 4);
    assertThat(List.of(claim(3, 8), claim(3, 8), claim(3, 8))).allMatch(one -> one.size() == 1);
    assertThat(claim(3, 8)).containsExactly(3L, 4L);
  }

  @Test
  void eventIsASuspectOnlyAfterTwoFailuresOfWhichTheLastRanOut() {
    fill(0);
    for (int expiries = 0; expiries < 2; expiries++) {
      assertThat(grant(Queue.READY).suspect()).isFalse();
      pass(2 * leaseMs);
    }
    assertThat(grant(Queue.READY).suspect()).isTrue();
    act(0, RELEASE);
    pass(leaseMs);
    assertThat(grant(Queue.READY).suspect()).isFalse();
  }

  @Test
  void lateVerdictGetsASuspectOneLongerLeaseInALoop() {
    longestLeaseMs = 120_000;
    fill(0);
    Grant stalled = grant(Queue.READY);
    pass(2 * leaseMs);
    grant(Queue.READY);
    assertThat(act(stalled, DELETE)).isEqualTo(Answer.STALE_TOKEN);
    pass(2 * leaseMs);
    grant(Queue.READY);
    assertThat(event(0).leaseMs).isEqualTo(4 * leaseMs);
    pass(5 * leaseMs);
    grant(Queue.READY);
    assertThat(event(0).leaseMs).isEqualTo(leaseMs);
  }

  @Test
  void threeWorkersOfWhichOneFinishesOthersQuarantineAnEventAndAreRecorded() {
    assertThat(failuresUntilQuarantine(3, true)).isEqualTo(10);
    assertThat(event(0).failures.workers()).containsExactly(3L, 1L, 2L);
  }

  @Test
  void smallerFarmTakesTwiceAsManyFailures() {
    assertThat(failuresUntilQuarantine(2, true)).isEqualTo(20);
  }

  @Test
  void workersThatFinishNothingTakeAnHourToQuarantineAnEvent() {
    long startMs = localMs;
    assertThat(failuresUntilQuarantine(1_000, false)).isEqualTo(180);
    assertThat(localMs - startMs).isBetween(3_300_000L, 4_200_000L);
  }

  @Test
  void farmThatBrokeBeforeAnEventCameIsNoEvidenceAgainstIt() {
    fill(1);
    claim(1, 1);
    act(1, DELETE);
    assertThat(failuresUntilQuarantine(3, false)).isEqualTo(180);
  }

  @Test
  void farmThatBrokeWhileItHeldAnEventIsNoEvidenceAgainstIt() {
    fill(0, 1);
    assertThat(claim(1, 2)).containsExactly(0L, 1L);
    act(1, DELETE);
    act(0, RELEASE);
    for (int failures = 1; failures < 100; failures++) {
      failOn(0, 1 + failures % 3);
      assertThat(event(0).quarantined).isFalse();
    }
  }

  /** Unlike a deadly event's workers, these also fail on all that comes after it. */
  @Test
  void olderHandlerOfABrokenFarmIsNoEvidenceAgainstLaterEvents() {
    fill(0, 1);
    claim(1, 1);
    failOn(1, 1);
    act(0, DELETE);
    fill(2, 3, 4, 5);
    for (int turn = 0; turn < 200; turn++) {
      msUntil(() -> selector.waiting(Queue.READY, Optional.empty()) > 0);
      act(claim(1 + turn % 3, 1).get(0), RELEASE);
    }
    assertThat(event(1).quarantined).isFalse();
  }

  @Test
  void manyDeadlyEventsThatASoundFarmLeavesBehindGoToQuarantine() {
    for (long event = 0; event < 40; event += 2) {
      fill(event, event + 1);
      claim(1 + event % 3, 2);
    }
    for (long event = 0; event < 40; event++) {
      act(event, event % 2 == 0 ? RELEASE : DELETE);
    }
    for (int turn = 0; turn < 20 * 19 && ledger().quarantined() < 20; turn++) {
      msUntil(() -> selector.waiting(Queue.READY, Optional.empty()) > 0);
      act(claim(1 + turn % 3, 1).get(0), RELEASE);
    }
    assertThat(ledger().quarantined()).isEqualTo(20);
  }

  @Test
  void finishJustAfterTheFirstFailureProvesItsWorker() {
    fill(0, 1);
    assertThat(claim(1, 2)).containsExactly(0L, 1L);
    act(0, RELEASE);
    act(1, DELETE);
    assertThat(failAgainUntilQuarantine(3)).isEqualTo(10);
  }

  @Test
  void finishProvesItsWorkerToAnOwnerThatGotTheFailureInACopy() {
    fill(0, 1, 2);
    assertThat(claim(1, 3)).containsExactly(0L, 1L, 2L);
    act(2, DELETE);
    act(0, RELEASE);
    changeOwner(0);
    act(1, DELETE);
    assertThat(failAgainUntilQuarantine(3)).isEqualTo(10);
  }

  @Test
  void archiversBackOffButNeverGiveUp() {
    fill(0);
    claim(1, 1);
    act(0, KEEP);
    for (long worker = 1; worker < 200; worker++) {
      long waitedMs = msUntil(() -> selector.waiting(Queue.KEPT, Optional.empty()) > 0);
      assertThat(waitedMs)
          .isBetween(worker < 14 ? 0L : 15_000L, worker < 3 ? 0L : Backoff.MAX_DELAY_MS + 50L);
      assertThat(claim(Queue.KEPT, worker, 1)).containsExactly(0L);
      act(0, RELEASE);
    }
    assertThat(event(0).quarantined).isFalse();
  }

  @Test
  void unstampedEntriesKeepTheRulesThatTheyWereWrittenUnder() {
    fill(0);
    List<Command.Key> keys = List.of(event(0).key());
    for (long worker = 1; worker < 20; worker++) {
      applyUnstamped(new Command.Claim(Queue.READY, leaseMs, worker, keys));
      applyUnstamped(action(0, RELEASE));
    }
    assertThat(selector.waiting(Queue.READY, Optional.empty())).isOne();
    for (long worker : new long[] {1, 1, 1, 2, 2, 1, 2, 1, 1, 2, 2, 3}) {
      applyUnstamped(new Command.Claim(Queue.READY, leaseMs, worker, keys));
      applyUnstamped(
          new Command.Expire(List.of(new Command.Lease(keys.get(0), event(0).token, 0))));
    }
    assertThat(event(0).quarantined).isTrue();
  }

  /** Event 0 fails under these workers in turn. The first may finish another event meanwhile. */
  private int failuresUntilQuarantine(int workers, boolean oneFinishesAnother) {
    fill(0);
    failOn(0, 1);
    if (oneFinishesAnother) {
      claim(1, 1);
      fill(1);
      claim(1, 1);
      act(1, DELETE);
      act(0, GIVE_BACK);
    }
    return failAgainUntilQuarantine(workers);
  }

  /** Event 0 has failed once, which the result includes. */
  private int failAgainUntilQuarantine(int workers) {
    int failures = 1;
    while (!event(0).quarantined) {
      failOn(0, 1 + ++failures % workers);
    }
    return failures;
  }

  private void failOn(long number, long worker) {
    msUntil(() -> selector.waiting(Queue.READY, Optional.empty()) > 0);
    assertThat(claim(worker, 1)).containsExactly(number);
    act(number, RELEASE);
  }

  private int secondsOfChangesUntil(BooleanSupplier condition) {
    int seconds = 0;
    for (; !condition.getAsBoolean() && seconds < 1_000; seconds += 2) {
      changeOwner(300);
      pass(2_000);
    }
    return seconds;
  }

  private void applyUnstamped(Command command) {
    machine.apply(Command.CODEC.encode(command), 0);
  }
}
