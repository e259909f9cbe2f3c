package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** Puts while nodes freeze, die and return. */
class PutFailoverTest extends PutFixture {

  @Test
  void aNodeThatIsKnownToBeSilentGetsNoMorePutsSoTheyAreRefusedCleanly() {
    owner.freeze();
    CompletableFuture<PutResult> first = put();
    loop.pass(300);
    PutResult second = loop.await(put());
    assertThat(first.join().answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(second.answer()).isEqualTo(Answer.NO_MAJORITY);
    assertThat(second.message()).contains(owner.address);
  }

  @Test
  void aFrozenOwnersSuccessorIsFoundRightAfterTheElection() {
    owner.freeze();
    CompletableFuture<PutResult> result = put();
    loop.pass(300);
    cluster.elect(GROUP, follower);
    loop.pass(40);
    assertThat(result).isCompletedWithValueMatching(PutResult::saved);
  }

  @Test
  void aKilledOwnersSuccessorIsFoundRightAfterTheElection() {
    CompletableFuture<PutResult> result = put();
    owner.kill();
    loop.pass(30);
    cluster.elect(GROUP, follower);
    loop.pass(25);
    assertThat(result).isCompletedWithValueMatching(PutResult::saved);
  }

  @Test
  void anOwnerThatReturnsIsUsedAgain() {
    owner.kill();
    CompletableFuture<PutResult> result = put();
    loop.pass(2_000);
    owner.revive();
    assertThat(loop.await(result).saved()).isTrue();
  }

  @Test
  void aLinkThatSwallowsEverythingIsRedialled() {
    int dials = owner.dials;
    owner.script = request -> owner.dials == dials ? FakeNode.SILENCE : null;
    assertThat(loop.await(put()).saved()).isTrue();
    assertThat(owner.dials).isEqualTo(dials + 1);
  }

  @Test
  void aSlowOwnerGetsNoResendsAndFewQuestions() {
    owner.commitMs = 3_000;
    assertThat(loop.await(put()).saved()).isTrue();
    assertThat(owner.received(Request.Put.class)).hasSize(1);
    assertThat(follower.received(Request.Locate.class)).hasSizeLessThan(45);
  }

  @Test
  void aFrozenOwnersQueueFillsAndHoldsUpNoOther() {
    owner.freeze();
    List<CompletableFuture<PutResult>> results = new ArrayList<>();
    for (int i = 0; i < 9; i++) {
      results.add(client.put(RUN, event + i, 0, new byte[1_000_000]));
      loop.pass(5);
    }
    assertThat(results).noneMatch(CompletableFuture::isDone);
    assertThat(loop.await(client.put(RUN, cluster.firstEventOf(2), 0, new byte[1_000_000])).saved())
        .isTrue();
    owner.thaw();
    assertThat(loop.await(results.get(8)).answer()).isEqualTo(Answer.FULL);
    assertThat(loop.await(results.get(7)).saved()).isTrue();
    assertThat(loop.await(client.put(RUN, event, 0, new byte[1_000_000])).saved()).isTrue();
  }

  @Test
  void aPutWithoutRoomIsRefusedForCertainThoughTheOwnerStaysFrozen() {
    owner.freeze();
    List<CompletableFuture<PutResult>> results = new ArrayList<>();
    for (int i = 0; i < 9; i++) {
      results.add(client.put(RUN, event + i, 0, new byte[1_000_000]));
      loop.pass(5);
    }
    assertThat(loop.await(results.get(8)).answer()).isIn(Answer.FULL, Answer.NO_MAJORITY);
  }

  @Test
  void aFrozenSeedDelaysAFreshClientLittle() {
    cluster.node(0).freeze();
    cluster.node(2).kill();
    for (int i = 0; i < 10; i++) {
      long startMs = loop.nowMs();
      assertThat(loop.await(cluster.client().put(RUN, event, 0, new byte[0])).saved()).isTrue();
      assertThat(loop.nowMs() - startMs).isLessThan(150);
    }
  }

  @Test
  void seedsThatAreDownOrDenyUsAreNamed() {
    cluster.nodes.forEach(node -> node.denies = true);
    assertThat(loop.await(cluster.client().put(RUN, 1, 0, new byte[0])).answer())
        .isEqualTo(Answer.DENIED);
    cluster.nodes.forEach(FakeNode::kill);
    PutResult result = loop.await(cluster.client().put(RUN, 1, 0, new byte[0]));
    assertThat(result.answer()).isEqualTo(Answer.NO_MAJORITY);
    assertThat(result.message()).contains("UNREACHABLE");
  }
}
