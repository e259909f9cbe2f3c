package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;
import static org.evbuf.client.core.FakeCluster.answers;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.HeldPut;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.SlowPut;
import org.evbuf.protocol.net.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which refusal a put ends in, and when it is in doubt instead. */
class PutRefusalTest extends PutFixture {

  @ParameterizedTest
  @EnumSource(
      names = {"CONFLICT", "FINISHED", "TOO_LATE", "EVENT_CLOSED", "RUN_CLOSED", "FULL", "INVALID"})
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
  void heldPutsOfMoreRunsThanOneNoticeTakesAreAllTold() {
    List<Long> runs = LongStream.range(100, 140).boxed().toList();
    runs.forEach(cluster::open);
    cluster.nodes.forEach(
        node ->
            node.script = request -> request instanceof Request.Put ? answers(Answer.FULL) : null);
    runs.stream().map(run -> client.put(run, 5, 0, new byte[1])).toList().forEach(loop::await);
    loop.pass(2_000);

    assertThat(cluster.received(Request.NoteRefusals.class))
        .flatMap(Request.NoteRefusals::held)
        .containsAll(runs.stream().map(run -> new HeldPut(run, 5)).toList());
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
  }

  @Test
  void aBrokenLinkLeavesDoubtEvenIfTheClusterThenDeniesUs() {
    scriptPuts(FakeNode.SILENCE);
    CompletableFuture<PutResult> result = put();
    loop.pass(10);
    cluster.nodes.forEach(node -> node.denies = true);
    cluster.nodes.forEach(FakeNode::breakLinks);
    assertThat(loop.await(result).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(loop.await(put()).answer()).isEqualTo(Answer.DENIED);
  }

  @Test
  void aPutWaitsForNodesOfAnotherReleaseToBeUpgraded() {
    useAnotherRelease(true);
    CompletableFuture<PutResult> result = put();
    loop.pass(1_000);
    assertThat(result).isNotDone();
    useAnotherRelease(false);
    assertThat(loop.await(result).answer()).isEqualTo(Answer.SAVED);
  }

  @Test
  void aPutThatOutwaitsNodesOfAnotherReleaseSaysWhyAndIsCounted() {
    useAnotherRelease(true);
    PutResult result = loop.await(put());
    assertThat(result.answer()).isEqualTo(Answer.NO_MAJORITY);
    assertThat(result.message()).contains("MISMATCHED");
    loop.pass(60_000);
    useAnotherRelease(false);
    loop.pass(60_000);
    assertThat(cluster.received(Request.ReportRefusals.class)).isNotEmpty();
  }

  @Test
  void lastingRefusalsAreReportedSeldomAndTheLastWithinASecond() {
    scriptPuts(FakeCluster.answers(Answer.RUN_CLOSED));
    for (int i = 0; i < 120; i++) {
      assertThat(loop.await(put()).answer()).isEqualTo(Answer.RUN_CLOSED);
      loop.pass(100);
    }
    loop.pass(1_000);

    List<Request.ReportRefusals> reports = cluster.received(Request.ReportRefusals.class);
    assertThat(reports).hasSize(4);
    assertThat(
            reports.stream()
                .flatMap(sent -> sent.report().runs().stream())
                .mapToLong(run -> run.counts().closed())
                .sum())
        .isEqualTo(120);
  }

  @Test
  void aClientWithoutAMapSaysAtOnceThatItsSeedsRunAnotherRelease() {
    useAnotherRelease(true);
    EvbufClient fresh = cluster.client();
    CompletableFuture<Long> first = fresh.clusterId();
    loop.pass(100);
    List<CompletableFuture<Long>> later = List.of(fresh.clusterId(), fresh.reachCluster());
    loop.pass(1);
    for (CompletableFuture<Long> asked : later) {
      assertThat(asked.handle((id, failure) -> EvbufException.of(failure).getMessage()).getNow(""))
          .contains("NO_MAJORITY", "MISMATCHED");
    }
    useAnotherRelease(false);
    assertThat(loop.await(first)).isEqualTo(loop.await(fresh.reachCluster()));
  }

  private void useAnotherRelease(boolean another) {
    for (FakeNode node : cluster.nodes) {
      node.denies = another;
      node.refusal = Link.Ending.MISMATCHED;
      node.breakLinks();
    }
    loop.pass(10);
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
    PutResult result = loop.await(put());
    assertThat(result).isEqualTo(new PutResult(Answer.FULL, 0, "no credit", null, result.trace()));
    assertThat(Objects.requireNonNull(result.trace()).steps())
        .map(SlowPut.Step::kind)
        .startsWith(SlowPut.Kind.SENT, SlowPut.Kind.PUT_OFF);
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
  void aRetryIsSavedThoughTheClientHasNoRoomForIt() {
    assertThat(loop.await(put()).saved()).isTrue();
    scriptPuts(FakeNode.SILENCE);
    for (int i = 1; i <= 2; i++) {
      client.put(RUN, event + i, 0, new byte[(4 << 20) - 128], result -> {});
      loop.pass(10);
    }
    assertThat(loop.await(put()).answer()).isEqualTo(Answer.SAVED);
    assertThat(loop.await(client.put(RUN, event, 3, new byte[1])).answer()).isEqualTo(Answer.FULL);
  }

  @Test
  void aRetryIsSavedThoughItWaitsBehindOtherPutsUntilItsDeadline() {
    assertThat(loop.await(put()).saved()).isTrue();
    scriptPuts(FakeNode.SILENCE);
    for (int i = 1; i <= 2; i++) {
      client.put(RUN, event + i, 0, new byte[1], result -> {});
      loop.pass(10);
    }
    assertThat(loop.await(put()).answer()).isEqualTo(Answer.SAVED);
  }

  @Test
  void aPutHeldBackBehindUnansweredOnesDoesNotLookFull() {
    owner.script = request -> request instanceof Request.Locate ? null : FakeNode.SILENCE;
    List<CompletableFuture<PutResult>> results = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      results.add(client.put(RUN, event, 0, new byte[Limits.FIRST_CREDIT_BYTES / 2]));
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
  void norDoesASlowOwnerThatReturnsTooLateToSaveThePut() {
    owner.commitMs = 300;
    for (int outageMs = 4_300; outageMs < 5_000; outageMs += 50) {
      for (int i = 0; i < 20; i++) {
        assertThat(loop.await(put()).saved()).isTrue();
      }
      cluster.nodes.forEach(FakeNode::kill);
      loop.pass(10);
      CompletableFuture<PutResult> result = client.put(RUN, event, 1, new byte[1]);
      loop.pass(outageMs);
      cluster.nodes.forEach(FakeNode::revive);
      assertThat(loop.await(result).answer()).isIn(Answer.SAVED, Answer.NO_MAJORITY);
    }
  }

  @Test
  void aLastingOverloadEndsInRefusalsAndNotInDoubt() {
    // The owner saves 2 MB/s, in order, and is sent twice that.
    long[] freeAtMs = {loop.nowMs()};
    owner.script =
        request -> {
          if (request instanceof Request.Put put) {
            freeAtMs[0] =
                Math.max(freeAtMs[0], loop.nowMs())
                    + put.fragments().values().readableBytes() / 2_000;
            owner.commitMs = freeAtMs[0] - loop.nowMs();
          }
          // The puts share a key, but stand for new fragments.
          return request instanceof Request.Compare
              ? new Reply.Answers(new byte[] {Reply.Answers.AGAIN}, 0, "")
              : null;
        };
    EvbufClient roomy = cluster.client(options -> options);
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 1_200; i++) {
      roomy.put(RUN, event, 0, new byte[200_000], result -> answers.add(result.answer()));
      loop.pass(50);
    }
    List<Answer> settled = answers.subList(600, 1_000);
    assertThat(settled).containsOnly(Answer.SAVED, Answer.FULL);
    assertThat(settled).filteredOn(Answer.SAVED::equals).hasSizeGreaterThan(180);
  }
}
