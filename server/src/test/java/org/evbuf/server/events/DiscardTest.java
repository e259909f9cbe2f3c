package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;
import org.junit.jupiter.api.Test;

class DiscardTest extends GroupFixture {
  @Test
  void claimedEventsGoInTheSameOrderOnEveryReplica() {
    fill(2, 1);
    assertThat(grant(Queue.READY).event()).isEqualTo(2);
    grant(Queue.READY);
    setConfig(2, true);

    propose(new Command.Discard(RUN));

    assertThat(machine.index.find(RUN, 1).order).isLessThan(machine.index.find(RUN, 2).order);
  }

  @Test
  void itEndsFiltersClaimsAndLeavesArchiversAlone() {
    fill(1, 2, 3, 4);
    put(5, 0);
    Grant keeper = grant(Queue.READY);
    act(keeper, Action.Kind.KEEP);
    act(grant(Queue.READY), Action.Kind.KEEP);
    Grant archiving = grant(Queue.KEPT);
    Grant filtering = grant(Queue.READY);
    setConfig(2, true);

    propose(new Command.Discard(RUN));
    assertThat(claim(1, 10)).isEmpty();
    for (Action.Kind kind : Action.Kind.values()) {
      assertThat(act(filtering, kind)).isEqualTo(Answer.STALE_TOKEN);
    }
    pass(25);

    assertThat(ledger()).isEqualTo(new Ledger(5, 0, 0, 0, 2, 0, 0, 0, 1, 3));
    assertThat(act(keeper, Action.Kind.KEEP)).isEqualTo(Answer.OK);
    assertThat(act(archiving, Action.Kind.DELETE)).isEqualTo(Answer.OK);
    assertThat(claim(Queue.KEPT, 1, 10)).containsExactly(2L);
    assertThat(put(4, 0)).isEqualTo(Answer.SAVED);
    assertThat(put(4, 0, "other")).isEqualTo(Answer.CONFLICT);
    assertThat(machine.queries().ledger(RUN, 3, 4).finished()).isEqualTo(2);
    assertThat(ledger().held()).isEqualTo(1);
  }

  @Test
  void aClaimThatFollowsItInTheLogGetsNothing() {
    fill(1, 2);
    setConfig(2, true);
    ClaimSelector.Chosen chosen =
        selector.choose(
            new Request.Claim(Queue.READY, 2, leaseMs, 1, Selection.ALL), store.reader());

    propose(new Command.Discard(RUN));
    propose(new Command.DiscardSpan(RUN, 0, 1));
    propose(chosen);

    assertThat(selector.granted(chosen.claim(), Selection.ALL).grants()).isEmpty();
    pass(25);
    assertThat(ledger().discarded()).isEqualTo(2);
  }

  @Test
  void theNextOwnerFinishesItInShortSteps() {
    fill(LongStream.range(-2500, 2500).toArray());
    for (int failures = 0; failures < 2; failures++) {
      act(grant(Queue.READY), Action.Kind.RELEASE);
    }
    setConfig(2, true);
    propose(new Command.Discard(RUN));
    pass(25);
    assertThat(ledger().discarded()).isEqualTo(1024);

    changeOwner(0);
    assertThat(claim(1, 10)).isEmpty();
    pass(200);
    assertThat(ledger()).isEqualTo(new Ledger(5000, 0, 0, 0, 0, 0, 0, 0, 0, 5000));

    msUntil(() -> machine.queries().activeRuns().isEmpty());
    changeOwner(0);
    assertThat(put(0, 0)).isEqualTo(Answer.FINISHED);
    assertThat(put(7, 0)).isEqualTo(Answer.TOO_LATE);
    assertThat(ledger().discarded()).isEqualTo(5000);
  }
}
