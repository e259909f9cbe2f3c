package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.KEEP;
import static org.evbuf.protocol.Action.Kind.RELEASE;
import static org.evbuf.protocol.Action.Kind.RENEW;
import static org.evbuf.protocol.Queue.KEPT;
import static org.evbuf.protocol.Queue.READY;

import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.Tokens;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Tokens, leases, and an event's way through keep and archive. */
class TokenRulesTest extends GroupFixture {
  @Test
  void claimedEventIsOfferedToNobodyElse() {
    fill(0);
    claim(1, 8);
    assertThat(claim(2, 8)).isEmpty();
    assertThat(claim(KEPT, 2, 8)).isEmpty();
  }

  @Test
  void tokenAndAttemptRiseWithEachClaimAcrossOwners() {
    fill(0);
    Grant first = grant(READY);
    act(first, RELEASE);
    changeOwner(0);
    Grant second = grant(READY);
    assertThat(second.token()).isGreaterThan(first.token());
    assertThat(List.of(first.attempt(), second.attempt())).containsExactly(1, 2);
  }

  @ParameterizedTest
  @EnumSource(Action.Kind.class)
  void staleTokenDoesNothing(Action.Kind kind) {
    fill(0);
    Grant stale = grant(READY);
    pass(2 * leaseMs);
    assertThat(act(stale, kind)).isEqualTo(Answer.STALE_TOKEN);
    Grant current = grant(READY);
    assertThat(act(stale, kind)).isEqualTo(Answer.STALE_TOKEN);
    assertThat(machine.queries().holds(RUN, 0, current.token())).isTrue();
  }

  @Test
  void tokenZeroDoesNotMatchAnUnclaimedEvent() {
    fill(0);
    act(0, DELETE);
    assertThat(claim(1, 8)).containsExactly(0L);
  }

  @Test
  void renewalRestartsTheLease() {
    fill(0);
    Grant grant = grant(READY);
    pass(900);
    assertThat(act(grant, RENEW)).isEqualTo(Answer.OK);
    assertThat(msUntil(() -> event(0).token == 0)).isBetween(1_000L, 1_100L);
  }

  @Test
  void renewalBeatsAnExpiryThatIsOnItsWay() {
    fill(0);
    Grant grant = grant(READY);
    localMs += 2L * leaseMs;
    propose(new Command.Tick());
    Command expiry = timers.due(Long.MAX_VALUE, 0).get(0);
    act(grant, RENEW);
    assertThat(propose(expiry)).isEqualTo(new Reply.Count(0));
    assertThat(act(grant, DELETE)).isEqualTo(Answer.OK);
  }

  @Test
  void eventOfALostClaimIsOfferedByTheNextOwner() {
    fill(0, 1);
    selector.choose(new Request.Claim(READY, 8, leaseMs, 1, Selection.NONE), store.reader());
    assertThat(claim(2, 8)).isEmpty();
    selector = new ClaimSelector(machine);
    assertThat(claim(2, 8)).containsExactly(0L, 1L);
  }

  @Test
  void tokensCarryTheClustersTagAndRiseWhenItIsSetAgain() {
    long clusterId = 0x1234_5678_9abcL;
    fill(0, 1);
    propose(new Command.TagTokens(clusterId));
    long first = grant(READY).token();
    propose(new Command.TagTokens(clusterId));
    assertThat(grant(READY).token()).isGreaterThan(first);
    assertThat(Tokens.whyForeign(first, clusterId, 1)).isEmpty();
    assertThat(Tokens.whyForeign(first, 2 * clusterId, 1)).isNotEmpty();
  }

  @Test
  void winningDeleteCanBeRepeatedButNotChanged() {
    fill(0);
    Grant grant = grant(READY);
    act(grant, DELETE);
    assertThat(act(grant, DELETE)).isEqualTo(Answer.OK);
    assertThat(act(grant, KEEP)).isEqualTo(Answer.STALE_TOKEN);
    assertThat(ledger().deleted()).isOne();
  }

  @Test
  void winningKeepCanBeRepeatedEvenAfterArchiving() {
    fill(0);
    Grant grant = grant(READY);
    act(grant, KEEP);
    assertThat(act(grant, DELETE)).isEqualTo(Answer.STALE_TOKEN);
    act(grant(KEPT), DELETE);
    assertThat(act(grant, KEEP)).isEqualTo(Answer.OK);
    assertThat(claim(KEPT, 1, 8)).isEmpty();
  }

  @Test
  void archiverGetsTheKeepsStreamsAndResultFromAnyOwner() {
    fill(0);
    Action keep = new Action(KEEP, RUN, 0, grant(READY).token(), "physics,express");
    propose(new Command.ActWithResults(List.of(keep), List.of(new byte[] {7})));
    changeOwner(0);
    Grant grant = grant(KEPT);
    assertThat(grant.streams()).containsExactly("physics", "express");
    assertThat(grant.result()).containsExactly(7);
  }

  @Test
  void anArchiverFailsOnlyOnceItLosesAnEventTwice() {
    fill(0);
    act(grant(READY), KEEP);
    for (boolean failed : List.of(false, true)) {
      grant(KEPT);
      pass(2 * leaseMs);
      assertThat(report().archivingFailed()).isEqualTo(failed);
    }
  }

  @Test
  void itsFailureLastsUntilThatEventIsArchivedWhateverElseIs() {
    fill(0);
    fill(1);
    act(grant(READY), KEEP);
    act(grant(READY), KEEP);
    Grant unwritten = grant(KEPT);
    Grant written = grant(KEPT);
    act(unwritten, RELEASE);
    act(written, DELETE);
    assertThat(report().archivingFailed()).isTrue();

    act(grant(KEPT), DELETE);
    assertThat(report().archivingFailed()).isFalse();
  }

  @Test
  void anEventCountsAsFailingFromItsSecondFailureUntilItLeavesTheStage() {
    fill(0);
    for (long failing : List.of(0L, 1L, 1L)) {
      act(grant(READY), RELEASE);
      pass(1_000);
      assertThat(report().filtering().backlogs().get(0).failing()).isEqualTo(failing);
    }
    act(grant(READY), KEEP);
    assertThat(event(0).run.failingIn(0)).isZero();
    assertThat(report().archivingFailed()).isFalse();
  }

  private NodeReport.Run report() {
    return new RunSurvey(machine, 1).describe(RUN, 0, 0, Optional.empty());
  }

  @Test
  void archiverCannotKeep() {
    fill(0);
    act(grant(READY), KEEP);
    Grant grant = grant(KEPT);
    assertThat(act(grant, KEEP)).isEqualTo(Answer.INVALID);
    assertThat(act(grant, DELETE)).isEqualTo(Answer.OK);
  }

  @Test
  void keptEventGoesBackToArchiversAndNeverToFilters() {
    fill(0);
    act(grant(READY), KEEP);
    assertThat(grant(KEPT).attempt()).isOne();
    pass(2 * leaseMs);
    assertThat(claim(1, 8)).isEmpty();
    assertThat(grant(KEPT).attempt()).isEqualTo(2);
  }
}
