package org.evbuf.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.fuzz.LoneNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One worker holds three of a group's ten events. */
class GatheringTest {
  private static final int LEASE_MS = 2_000;
  private static final Request CLAIM_ONE = claim(1);

  private final LoneNode node = LoneNode.formed(64 << 10, RunSettings.of(1));
  private final Link worker = node.connect();
  private Reply.Claimed held;

  @BeforeEach
  void claimThree() {
    node.call(node.put(0, 10, 1));
    held = (Reply.Claimed) node.ask(worker, claim(3)).get();
  }

  @Test
  void aQuickWorkerIsAnsweredAtOnce() {
    assertOk(delete(0));
  }

  @Test
  void deletesWaitTogetherForASixteenthOfTheTimeThatTheyWereHeld() {
    pass(200);
    List<Supplier<Reply>> deletes = List.of(delete(0), delete(1));
    assertThat(deletes).allMatch(reply -> reply.get() == null);

    assertThat(node.sleepUntilDue()).isEqualTo(200 / 16);
    deletes.forEach(GatheringTest::assertOk);
  }

  @Test
  void noCallWaitsLong() {
    pass(LEASE_MS / 2);
    Supplier<Reply> delete = delete(0);

    assertThat(node.sleepUntilDue()).isEqualTo(24);
    assertOk(delete);
  }

  @Test
  void theLastMomentOfALeaseIsNotSpentWaiting() {
    pass(LEASE_MS);

    assertOk(delete(0));
  }

  @Test
  void aCallThatCannotWaitTakesTheOthersAlong() {
    pass(200);
    Supplier<Reply> delete = delete(0);

    assertThat(node.ask(node.connect(), CLAIM_ONE).get()).isInstanceOf(Reply.Claimed.class);
    assertOk(delete);
  }

  @Test
  void aSlowWorkersClaimWaitsOnlyInABacklog() {
    pass(200);
    delete(0);
    assertThat(node.ask(worker, CLAIM_ONE).get()).isInstanceOf(Reply.Claimed.class);

    pass(400);
    Supplier<Reply> claim = node.ask(worker, CLAIM_ONE);
    assertThat(claim.get()).isNull();
    node.sleepUntilDue();
    assertThat(((Reply.Claimed) claim.get()).grants()).hasSize(1);
  }

  @Test
  void aWorkerThatLeavesWhileItsClaimWaitsTakesNoEventWithIt() {
    pass(600);
    delete(0);
    node.ask(worker, CLAIM_ONE);
    node.hangUp(worker);
    node.sleepUntilDue();

    assertThat(((Reply.Claimed) node.call(claim(10))).grants()).hasSize(7);
  }

  private static Request claim(int max) {
    return new Request.Claim(Queue.READY, max, LEASE_MS, 1, Selection.ALL);
  }

  private Supplier<Reply> delete(int event) {
    Action delete = new Action(Action.Kind.DELETE, 1, event, held.grants().get(event).token(), "");
    return node.ask(worker, new Request.Act(held.group(), List.of(delete)));
  }

  private void pass(int ms) {
    IntStream.range(0, ms / NodeCore.TICK_MS).forEach(tick -> node.tick());
  }

  private static void assertOk(Supplier<Reply> reply) {
    assertThat(((Reply.Answers) reply.get()).codes()).containsExactly(Answer.OK.code());
  }
}
