package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.KEEP;
import static org.evbuf.protocol.Queue.READY;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Tokens;
import org.junit.jupiter.api.Test;

/** A replica that has a fragment's entry without its bytes. */
class LackingPayloadsTest extends GroupFixture {
  private static final int MAX_BYTES = 1 << 20;

  @Test
  void bareEntryIsAnsweredAndComparedLikeAFullOne() {
    assertThat(putBare(0, 0, "value")).isEqualTo(Answer.SAVED);
    assertThat(putBare(0, 0, "other")).isEqualTo(Answer.CONFLICT);
    assertThat(machine.payloads().lackingBytes()).isEqualTo(5);
    assertThat(machine.payloads().storedBytes()).isZero();
  }

  @Test
  void retryThatBringsALackingPayloadCountsAsItsFetch() {
    putBare(0, 0, "value");
    put(0, 0, "other");
    assertThat(event(0).lacks(0)).isTrue();

    put(0, 0, "value");
    assertThat(machine.payloads().lackingBytes()).isZero();
    assertThat(machine.payloads().storedBytes()).isEqualTo(5);
    assertThat(machine.payloads().fetchedBytes()).isEqualTo(5);
  }

  @Test
  void lateCopyIsFetchedOnlyOnceItIsOldEnough() {
    putBare(0, 0, "value");
    assertThat(machine.nextWanted(false, 1_000, MAX_BYTES)).isNull();
    pass(1_000);
    assertWants(machine.nextWanted(false, 1_000, MAX_BYTES));
  }

  @Test
  void repairEndsThoughTheNewestCopyIsAlwaysLate() {
    putBare(0, 0, "value");
    machine.payloads().repairAll();
    for (long event = 1; event < 10; event++) {
      pass(500);
      putBare(event, 0, "value");
      put(event - 1, 0, "value");
      machine.payloads().checkAge();
    }
    assertThat(machine.payloads().lackingBytes()).isPositive();
    assertThat(machine.payloads().repairing()).isFalse();
  }

  @Test
  void repairLastsWhileAnyPayloadFromBeforeItIsLacking() {
    pass(10_000);
    putBare(0, 0, "value");
    machine.payloads().repairAll();
    for (long event = 1; event < 10; event++) {
      putBare(event, 0, "value");
      put(event, 0, "value");
      machine.payloads().checkAge();
      assertThat(machine.payloads().repairing()).isTrue();
      pass(500);
    }
  }

  @Test
  void eventDeletedInTimeIsNeverFetched() {
    fillLacking();
    claimElsewhere();
    act(0, DELETE);
    assertThat(machine.payloads().lackingBytes()).isZero();
    assertThat(machine.nextWanted(false, 0, MAX_BYTES)).isNull();
  }

  @Test
  void keptEventIsFetchedAtOnce() {
    fillLacking();
    claimElsewhere();
    act(0, KEEP);
    assertWants(machine.nextWanted(false, 1_000, MAX_BYTES));
  }

  @Test
  void ownerFetchesAnEventBeforeItOffersIt() {
    fillLacking();
    assertThat(claim(1, 8)).isEmpty();
    assertWants(machine.nextWanted(true, Payloads.NEVER, MAX_BYTES));
    assertThat(machine.fill(RUN, fragment(0, 0, "value"), store)).isEqualTo(5);
    assertThat(claim(1, 8)).containsExactly(0L);
  }

  @Test
  void eventThatNoPeerHasStopsBlockingItsQueue() {
    fillLacking();
    fill(1);
    for (int fetches = 0; fetches < 40; fetches++) {
      assertThat(claim(1, 8)).isEmpty();
      machine.nextWanted(true, Payloads.NEVER, MAX_BYTES);
    }
    assertThat(claim(1, 8)).containsExactly(0L, 1L);
  }

  @Test
  void fetchedBytesMustMatchTheEntrysHash() {
    putBare(0, 0, "value");
    Fragments damaged =
        new Fragments(fragment(0, 0, "value").table(), fragment(0, 0, "other").values());
    assertThat(machine.fill(RUN, damaged, store)).isZero();
    assertThat(event(0).lacks(0)).isTrue();
  }

  @Test
  void aRepeatInTheLogReplacesACopyThatMayHaveRottedUnnoticed() {
    timers.followLevel(() -> 15);
    put(0, 0, "value");
    long first = event(0).position(0);

    assertThat(put(0, 0, "value")).isEqualTo(Answer.SAVED);

    assertThat(event(0).position(0)).isPositive().isNotEqualTo(first);
    assertThat(machine.payloads().storedBytes()).isEqualTo("value".length());
  }

  @Test
  void overdueCopyIsARepairUntilItComes() {
    putBare(0, 0, "value");
    pass(60_000);
    machine.payloads().checkAge();
    assertThat(machine.payloads().repairing()).isFalse();
    pass(25);
    machine.payloads().checkAge();
    assertThat(machine.payloads().repairing()).isTrue();
    machine.fill(RUN, fragment(0, 0, "value"), store);
    assertThat(machine.payloads().repairing()).isFalse();
  }

  @Test
  void aCopyThatGoesAheadHidesNoOlderOnesAge() {
    long[] nowMs = {0};
    FetchQueue queue = new FetchQueue(() -> nowMs[0]);
    putBare(0, 0, "old");
    putBare(1, 0, "new");
    queue.addDue(event(0));
    nowMs[0] = 40_000;
    queue.addDue(event(1));

    assertThat(queue.ageMs()).isEqualTo(40_000);
  }

  @Test
  void receivedStateKeepsThePayloadsAtHandAndLacksTheRest() {
    putBare(0, 0, "value");
    put(0, 1, "at hand");
    changeOwner(0);
    assertThat(event(0).stores(1)).isTrue();
    assertWants(machine.nextWanted(false, 1_000, MAX_BYTES));
  }

  @Test
  void unappliedEntryGivesUpAPayloadOnlyIfItIsTheSame() {
    putBare(0, 0, "value");
    keepPayloadOf("other");
    assertThat(event(0).lacks(0)).isTrue();
    keepPayloadOf("value");
    assertThat(event(0).stores(0)).isTrue();
  }

  @Test
  void salvageCallsALackingFragmentMissing() {
    fillLacking();
    dropDenied();
    Grant grant = grant(READY);
    assertThat(grant.incomplete()).isEqualTo(Incomplete.SALVAGED);
    assertThat(grant.missing()).containsExactly(0);
    assertThat(machine.payloads().lackingBytes()).isZero();
  }

  @Test
  void salvagedFillingEventCanStillBeCompleted() {
    putBare(0, 0, "value");
    dropDenied();
    put(0, 1);
    assertThat(claim(1, 8)).isEmpty();
    put(0, 0, "value");
    assertThat(grant(READY).incomplete()).isEqualTo(Incomplete.NO);
  }

  @Test
  void tokensAfterSalvageAreAboveAnyThatLostReplicasGranted() {
    fill(0);
    machine.salvage(1);
    assertThat(grant(READY).token())
        .isGreaterThan(Tokens.of(Tokens.startOfGeneration(1) - 1, 0, 1));
  }

  @Test
  void thatHoldsWhenTheCountOfClaimsHasReachedTheNewGeneration() {
    fill(0);
    long claims = Tokens.startOfGeneration(200) + 7;
    machine.index.counters.claims = claims;
    machine.salvage(193);
    assertThat(grant(READY).token()).isGreaterThan(Tokens.of(claims + 1_000_000_000, 0, 1));
  }

  @Test
  void aClaimedEventKeepsItsFragments() {
    fillLacking();
    claimElsewhere();
    dropDenied();
    assertThat(event(0).has(0)).isTrue();
  }

  private void dropDenied() {
    PayloadKey key = PayloadKey.of(event(0), 0);
    Command drop =
        new Command.DropDenied(new Payloads.Wanted(key.run(), PayloadKey.table(List.of(key))));
    propose(drop);
  }

  /** Event 0 is complete, and this replica lacks its first fragment. */
  private void fillLacking() {
    putBare(0, 0, "value");
    put(0, 1);
  }

  /** A claim by an owner that has the payloads. */
  private void claimElsewhere() {
    propose(new Command.Claim(READY, leaseMs, 1, List.of(event(0).key())));
  }

  private void keepPayloadOf(String value) {
    Fragments fragment = fragment(0, 0, value);
    machine.keepPayloadsOf(
        Stamped.CODEC.encode(timers.stamp(Machines.putOf(RUN, fragment.table()))),
        store.keep(fragment.values(), 0, value.length()));
  }

  private static void assertWants(Payloads.Wanted wanted) {
    assertThat(wanted.table()).isEqualTo(fragment(0, 0, "value").table());
  }
}
