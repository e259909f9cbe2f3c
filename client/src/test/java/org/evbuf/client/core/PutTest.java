package org.evbuf.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;
import static org.evbuf.client.core.FakeCluster.answers;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Times here are the fake loop's, so they test the client's decisions and not the machine. */
class PutTest {
  private static final int GROUP = 1;

  private final FakeCluster cluster = new FakeCluster(5);
  private final FakeLoop loop = cluster.loop;
  private final EvbufClient client = cluster.client(options -> options.withQueueBytes(8 << 20));
  private final FakeNode owner = cluster.node(GROUP);
  private final FakeNode follower = cluster.node(GROUP + 1);
  private final long event = cluster.firstEventOf(GROUP);

  @BeforeEach
  void prepare() {
    loop.await(client.prepare(RUN));
  }

  private CompletableFuture<PutResult> put() {
    return client.put(RUN, event, 0, new byte[] {1});
  }

  /** The owner answers puts with these replies in turn, and then with the last for ever. */
  private void scriptPuts(Reply... replies) {
    Deque<Reply> left = new ArrayDeque<>(List.of(replies));
    owner.script =
        request ->
            request instanceof Request.Put ? (left.size() > 1 ? left.remove() : left.peek()) : null;
  }

  @Test
  void anIdleClientSendsAtOnceAndReportsTheFillLevel() {
    long startMs = loop.nowMs();
    assertThat(loop.await(put()))
        .isEqualTo(new PutResult(Answer.SAVED, FakeCluster.FILL_PERMILLE, ""));
    assertThat(loop.nowMs() - startMs).isEqualTo(2);
  }

  @Test
  void aStreamOfPutsSharesMessagesAndLoopTasksAndThenTheClientGoesQuiet() {
    long tasksBefore = loop.taskCount();
    List<PutResult> results = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      client.put(RUN, event, 0, new byte[10], results::add);
      loop.pass(i % 100 == 0 ? 1 : 0);
    }
    loop.pass(1_000);
    assertThat(results).hasSize(2_000).allMatch(PutResult::saved);
    assertThat(owner.received(Request.Put.class)).hasSizeBetween(10, 12);
    long tasksAfter = loop.taskCount();
    assertThat(tasksAfter - tasksBefore).isLessThan(100);
    loop.pass(60_000);
    assertThat(loop.taskCount()).isEqualTo(tasksAfter);
  }

  @Test
  void aTrickleOfPutsToASlowOwnerGathersIntoFewMessages() {
    owner.commitMs = 50;
    List<PutResult> results = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      client.put(RUN, event, 0, new byte[10], results::add);
      loop.pass(5);
    }
    loop.pass(200);
    assertThat(results).hasSize(200).allMatch(PutResult::saved);
    assertThat(owner.received(Request.Put.class)).hasSizeLessThan(50);
  }

  @Test
  void aCallerThatAwaitsEachPutSeldomPaysTheLinger() {
    int lingered = 0;
    owner.commitMs = -1; // Makes the round trip 1 ms, which is shorter than the linger.
    for (int i = 0; i < 200; i++) {
      long startMs = loop.nowMs();
      assertThat(loop.await(put()).saved()).isTrue();
      lingered += loop.nowMs() - startMs > 1 ? 1 : 0;
    }
    assertThat(lingered).isBetween(1, 12);
  }

  @Test
  void batchesStayWithinTheLimitsOfAMessage() {
    List<PutResult> results = new ArrayList<>();
    IntStream.range(0, 10_000).forEach(i -> client.put(RUN, event, 0, new byte[0], results::add));
    client.put(RUN, event, 1, new byte[Limits.MAX_FRAGMENT_BYTES], results::add);
    client.put(RUN, event, 2, new byte[1], results::add);
    loop.pass(100);
    assertThat(results).hasSize(10_002).allMatch(PutResult::saved);
    assertThat(owner.received(Request.Put.class))
        .allMatch(put -> put.fragments().rows().count() <= Limits.MAX_BATCH_FRAGMENTS)
        .allMatch(put -> put.fragments().rows().valueBytes() <= Limits.MAX_BATCH_BYTES);
  }

  @ParameterizedTest
  @EnumSource(names = {"CONFLICT", "FINISHED", "EVENT_CLOSED", "RUN_CLOSED", "FULL", "INVALID"})
  void withNothingInDoubtTheOwnersAnswerIsFinal(Answer answer) {
    scriptPuts(answers(answer));
    assertThat(loop.await(put()).answer()).isEqualTo(answer);
    assertThat(owner.received(Request.Put.class)).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"FULL", "NO_MAJORITY", "INVALID", "DENIED"})
  void afterDoubtNoRefusalIsPassedOn(Answer refusal) {
    for (Reply reply :
        List.of(answers(refusal), new Reply.Refused(refusal, ""), new Reply.Busy(refusal, ""))) {
      scriptPuts(new Reply.InDoubt(), reply);
      assertThat(loop.await(put()).answer()).isEqualTo(Answer.UNKNOWN);
    }
  }

  @Test
  void afterDoubtOnlyTheRefusedFragmentsAreSentAgain() {
    scriptPuts(new Reply.InDoubt(), answers(Answer.CONFLICT, Answer.FULL), answers(Answer.SAVED));
    CompletableFuture<PutResult> first = put();
    CompletableFuture<PutResult> second = client.put(RUN, event, 3, new byte[0]);
    assertThat(loop.await(first).answer()).isEqualTo(Answer.CONFLICT);
    assertThat(loop.await(second).answer()).isEqualTo(Answer.SAVED);
    assertThat(owner.received(Request.Put.class).get(2).fragments().rows().subdetector(0))
        .isEqualTo(3);
  }

  @Test
  void aBrokenLinkLeavesDoubtEvenIfTheNodeThenDeniesUs() {
    scriptPuts(FakeNode.SILENCE);
    CompletableFuture<PutResult> result = put();
    loop.pass(10);
    owner.denies = true;
    owner.breakLinks();
    assertThat(loop.await(result).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(loop.await(put()).answer()).isEqualTo(Answer.DENIED);
  }

  @Test
  void aMalformedReplyLeavesDoubt() {
    scriptPuts(answers(Answer.FULL, Answer.FULL), answers(Answer.FULL));
    assertThat(loop.await(put()).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void anUnansweredSendToAFormerOwnerLeavesDoubt() {
    owner.freeze();
    cluster.elect(GROUP, follower);
    follower.script = request -> request instanceof Request.Put ? answers(Answer.FULL) : null;
    assertThat(loop.await(put()).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void aRedirectLeavesNoDoubt() {
    cluster.elect(GROUP, follower);
    follower.script = request -> request instanceof Request.Put ? answers(Answer.FULL) : null;
    assertThat(loop.await(put()).answer()).isEqualTo(Answer.FULL);
  }

  @Test
  void aBusyOwnerIsAskedEverLessOftenAndItsAnswerStands() {
    scriptPuts(new Reply.Busy(Answer.FULL, "no credit"));
    assertThat(loop.await(put())).isEqualTo(new PutResult(Answer.FULL, 0, "no credit"));
    assertThat(owner.received(Request.Put.class)).hasSizeBetween(10, 50);
  }

  @Test
  void putsThatWaitBehindABusyOwnersWindowEndAsFull() {
    scriptPuts(new Reply.Busy(Answer.FULL, "no credit"));
    List<PutResult> results = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      client.put(RUN, event, 0, new byte[200_000], results::add);
      loop.pass(5);
    }
    loop.pass(60_000);
    assertThat(results).hasSize(40).extracting(PutResult::answer).containsOnly(Answer.FULL);
  }

  @Test
  void aPutHeldBackBehindUnansweredOnesDoesNotLookFull() {
    scriptPuts(FakeNode.SILENCE);
    List<CompletableFuture<PutResult>> results = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      results.add(put());
      loop.pass(10);
    }
    assertThat(results.stream().map(result -> loop.await(result).answer()))
        .containsExactly(Answer.UNKNOWN, Answer.UNKNOWN, Answer.NO_MAJORITY);
  }

  @Test
  void aRetryIsNotHeldBackBehindPutsThatWaitForCredit() {
    scriptPuts(new Reply.Busy(Answer.FULL, "no credit"));
    var noCredit = owner.script;
    owner.script =
        request ->
            request instanceof Request.Put put && put.fragments().rows().subdetector(0) == 3
                ? answers(Answer.SAVED)
                : noCredit.apply(request);
    List<CompletableFuture<PutResult>> waiting = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      waiting.add(put());
      loop.pass(10);
    }
    assertThat(loop.await(client.put(RUN, event, 3, new byte[1])).saved()).isTrue();
    assertThat(waiting).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void aBusyOwnerThatDiesNoLongerLooksFull() {
    scriptPuts(new Reply.Busy(Answer.FULL, "no credit"));
    CompletableFuture<PutResult> result = put();
    loop.pass(1_000);
    owner.kill();
    assertThat(loop.await(result).answer()).isEqualTo(Answer.NO_MAJORITY);
  }

  @Test
  void anOwnerThatReturnsJustBeforeTheDeadlineDoesNotLookFull() {
    for (int outageMs = 4_800; outageMs < 5_000; outageMs += 10) {
      cluster.nodes.forEach(FakeNode::kill);
      loop.pass(10);
      CompletableFuture<PutResult> result = put();
      loop.pass(outageMs);
      cluster.nodes.forEach(FakeNode::revive);
      assertThat(loop.await(result).answer()).isIn(Answer.SAVED, Answer.NO_MAJORITY);
      assertThat(loop.await(put()).saved()).isTrue();
    }
  }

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
      results.add(client.put(RUN, event, 0, new byte[1_000_000]));
      loop.pass(5);
    }
    assertThat(results.subList(0, 8)).noneMatch(CompletableFuture::isDone);
    assertThat(results.get(8)).isCompletedWithValueMatching(r -> r.answer() == Answer.FULL);
    assertThat(loop.await(client.put(RUN, cluster.firstEventOf(2), 0, new byte[1_000_000])).saved())
        .isTrue();
    owner.thaw();
    assertThat(loop.await(results.get(7)).saved()).isTrue();
    assertThat(loop.await(client.put(RUN, event, 0, new byte[1_000_000])).saved()).isTrue();
  }

  @Test
  void badPutsAreRefusedWithTheirCause() {
    byte[] tooLarge = new byte[Limits.MAX_FRAGMENT_BYTES + 1];
    assertThat(
            List.of(
                loop.await(client.put(RUN, 1, 4, new byte[0])),
                loop.await(client.put(RUN, 1, -1, new byte[0])),
                loop.await(client.put(RUN, 1, 0, tooLarge)),
                loop.await(client.put(-1, 1, 0, new byte[0])),
                loop.await(client.put(8, 1, 0, new byte[0]))))
        .allMatch(result -> result.answer() == Answer.INVALID)
        .extracting(PutResult::message)
        .containsExactly(
            "run 7 has subdetectors 0 to 3, not 4",
            "run 7 has subdetectors 0 to 3, not -1",
            "a fragment's size in bytes must be 0 to 4194304, not 4194305",
            "the run number must be 0 to 4294967295, not -1",
            "run 8 has not been opened");
  }

  @Test
  void onlyTheControllerCanSayThatARunDoesNotExist() {
    cluster.node(0).kill();
    assertThat(loop.await(client.put(8, event, 0, new byte[0])).answer())
        .isEqualTo(Answer.NO_MAJORITY);
    cluster.open(8);
    long elsewhere = 0;
    while (!loop.await(client.put(8, elsewhere, 0, new byte[0])).saved()) {
      assertThat(elsewhere).as("only one range in five is the dead node's").isZero();
      elsewhere += 64;
    }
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

  @Test
  void aCallbackThatThrowsCostsNoOtherPutItsAnswer() {
    client.put(
        RUN,
        event,
        1,
        new byte[0],
        result -> {
          throw new IllegalStateException("expected by this test");
        });
    assertThat(loop.await(put()).saved()).isTrue();
  }

  @Test
  void closingEndsEveryCallHonestly() {
    owner.freeze();
    CompletableFuture<PutResult> sent = put();
    loop.pass(300);
    CompletableFuture<PutResult> queued = put();
    loop.pass(10);
    client.close();
    loop.pass(0);
    assertThat(sent).isCompletedWithValueMatching(r -> r.answer() == Answer.UNKNOWN);
    assertThat(queued).isCompletedWithValueMatching(r -> r.answer() == Answer.NO_MAJORITY);
    assertThat(put()).isCompletedWithValueMatching(r -> r.answer() == Answer.INVALID);
    loop.pass(10_000);
    assertThat(cluster.nodes).noneMatch(FakeNode::linked);
  }
}
