package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** What a client sends within a node's credit, and what it keeps back. */
class PutCreditTest extends PutFixture {
  private static final int LENGTH = 300_000;

  private CompletableFuture<PutResult> putLarge(long event) {
    CompletableFuture<PutResult> result = client.put(RUN, event, 0, new byte[LENGTH]);
    loop.pass(20);
    return result;
  }

  private static Reply shed() {
    return new Reply.Shed(List.of(new Reply.Answers(new byte[] {Answer.FULL.code()}, 100, "")));
  }

  @Test
  void aClientKeepsWithinTheCreditOfTheLastReply() {
    scriptPuts(
        new Reply.Answers(new byte[] {Answer.SAVED.code()}, 0, "", 1 << 20), FakeNode.SILENCE);
    loop.await(put());
    assertThat(IntStream.range(0, 10).mapToObj(i -> putLarge(event + i)).toList())
        .noneMatch(CompletableFuture::isDone);
    assertThat(owner.received(Request.Put.class))
        .as("the first, and the three that come nearest to the credit")
        .hasSize(4);
  }

  @Test
  void creditOutlastsTheGapBetweenANodesRanges() {
    scriptPuts(
        new Reply.Answers(new byte[] {Answer.SAVED.code()}, 0, "", 1 << 20), FakeNode.SILENCE);
    loop.await(put());
    loop.pass(4_000);

    assertThat(putLarge(event + 1)).isNotDone();
    assertThat(owner.received(Request.AskCredit.class)).isEmpty();
    assertThat(owner.received(Request.Put.class)).hasSize(2);
  }

  @Test
  void ofOneBatchTheEventsThatTheNodeHasTakenGoAndTheOthersWait() {
    loop.await(put());
    owner.script = request -> request instanceof Request.Held held ? takingOnlyOne(held) : null;
    owner.announce(new Reply.Holds(List.of(), true));
    loop.pass(20);
    CompletableFuture<PutResult> waiting = client.put(RUN, event + 2, 0, new byte[1]);
    CompletableFuture<PutResult> taken = client.put(RUN, event + 1, 0, new byte[1]);

    assertThat(loop.await(taken)).matches(PutResult::saved);
    loop.pass(2_000);
    assertThat(waiting).isNotDone();
    owner.script = request -> null;
    assertThat(loop.await(waiting)).matches(PutResult::saved);
    assertThat(owner.received(Request.Put.class))
        .extracting(PutCreditTest::fragments)
        .containsExactly(1, 1, 1);
  }

  @Test
  void aFormerOwnersLateAnswerToAListRefusesNoPutThatWasSplitOffAndSent() {
    loop.await(put());
    cluster.nodes.forEach(node -> node.announce(new Reply.Holds(List.of(), true)));
    loop.pass(20);
    owner.script =
        request -> {
          if (!(request instanceof Request.Held)) {
            return null;
          }
          owner.freeze();
          cluster.elect(GROUP, follower);
          byte full = Answer.FULL.code();
          return new Reply.Shed(List.of(new Reply.Answers(new byte[] {full, full}, 100, "")));
        };
    follower.script = request -> request instanceof Request.Held held ? takingOnlyOne(held) : null;
    CompletableFuture<PutResult> splitOff = client.put(RUN, event + 2, 0, new byte[1]);
    assertThat(loop.await(client.put(RUN, event + 1, 0, new byte[1]))).matches(PutResult::saved);

    CompletableFuture<Void> sent = new CompletableFuture<>();
    follower.commitMs = 100;
    follower.script =
        request -> {
          if (request instanceof Request.Put) {
            sent.complete(null);
          }
          return null;
        };
    loop.await(sent);
    owner.thaw();

    assertThat(loop.await(splitOff).answer()).isEqualTo(Answer.SAVED);
  }

  private Reply takingOnlyOne(Request.Held held) {
    return answering(held, each -> each == event + 1 ? Reply.Answers.AGAIN : Reply.Answers.LATER);
  }

  private static Reply answering(Request.Held held, LongFunction<Byte> codeOfEvent) {
    List<Reply.Answers> answers = new ArrayList<>();
    for (Request.HeldBatch batch : held.batches()) {
      byte[] codes = new byte[batch.rows().count()];
      for (int row = 0; row < codes.length; row++) {
        codes[row] = codeOfEvent.apply(batch.rows().event(row));
      }
      answers.add(new Reply.Answers(codes, 0, ""));
    }
    return new Reply.Shed(answers);
  }

  @Test
  void aNodeThatHasSaidThatItIsFullIsAskedAtOnceAndGetsNoPayload() {
    Reply.Answers full = new Reply.Answers(new byte[] {Answer.FULL.code()}, 1000, "");
    owner.script =
        request -> request instanceof Request.Held ? new Reply.Shed(List.of(full)) : full;

    for (int i = 0; i < 50; i++) {
      CompletableFuture<PutResult> result = put();
      loop.pass(100);
      assertThat(result).isCompletedWithValueMatching(each -> each.answer() == Answer.FULL);
    }
    assertThat(owner.received(Request.Put.class)).hasSize(1);
  }

  @Test
  void aStuckGroupSoonLeavesTheCreditToTheNodesOtherGroups() {
    cluster.elect(GROUP + 1, owner);
    long other = cluster.firstEventOf(GROUP + 1);
    owner.script =
        request ->
            request instanceof Request.Put put && put.group() == GROUP ? FakeNode.SILENCE : null;
    owner.saySoonThatItIsStuck(GROUP);
    List<CompletableFuture<PutResult>> stuck =
        IntStream.range(0, 10).mapToObj(i -> putLarge(event + i)).toList();
    assertThat(loop.await(putLarge(other)).saved()).isTrue();
    assertThat(stuck).noneMatch(CompletableFuture::isDone);
    assertThat(owner.received(Request.Put.class)).as("one of each group").hasSize(2);
  }

  @Test
  void noTimerGivesCreditBack() {
    cluster.elect(GROUP + 1, owner);
    owner.script = request -> request instanceof Request.Locate ? null : FakeNode.SILENCE;
    for (int i = 0; i < 1_000; i++) {
      long first = cluster.firstEventOf(GROUP + i % 2);
      client.put(RUN, first, 0, new byte[Limits.FIRST_CREDIT_BYTES / 4], result -> {});
      loop.pass(20);
    }

    assertThat(owner.received(Request.Put.class).stream().mapToInt(PutCreditTest::fragments).sum())
        .isBetween(1, 5);
  }

  private static int fragments(Request.Put put) {
    return put.fragments().rows().count();
  }

  @Test
  void aBatchThatIsLargerThanTheCreditWaitsToBeAskedFor() {
    owner.script = request -> request instanceof Request.AskCredit ? FakeNode.SILENCE : null;

    assertThat(loop.await(putLarge(event))).matches(PutResult::overloaded);
    assertThat(owner.received(Request.AskCredit.class)).hasSize(1);
    assertThat(owner.received(Request.Put.class)).isEmpty();
    assertThat(owner.received(Request.Held.class)).as("lists that name it").hasSize(1);
  }

  @Test
  void whileANodeShedsNoBatchGoesBeforeItsVerdict() {
    loop.await(put());
    owner.script = request -> request instanceof Request.Held ? shed() : null;
    owner.announce(new Reply.Holds(List.of(), true));

    assertThat(loop.await(client.put(RUN, event + 1, 0, new byte[1])))
        .matches(PutResult::overloaded);
    owner.script = request -> null;
    assertThat(loop.await(client.put(RUN, event + 2, 0, new byte[1]))).matches(PutResult::saved);
    assertThat(owner.received(Request.Put.class)).hasSize(2);
  }

  @Test
  void aBacklogThatOneListCannotHoldIsNamedAsFastAsTheNodeTakesIt() {
    assertThat(listsOfALongBacklog(Reply.Answers.AGAIN)).isEqualTo(3);
  }

  @Test
  void butWhatTheNodePutsOffIsNotNamedAgainAtOnce() {
    assertThat(listsOfALongBacklog(Reply.Answers.LATER)).isOne();
  }

  /** The long lists in the time for one, if the node answers each fragment so. */
  private int listsOfALongBacklog(byte code) {
    EvbufClient roomy = cluster.client();
    loop.await(roomy.put(RUN, event, 0, new byte[1]));
    owner.script =
        request -> request instanceof Request.Held held ? answering(held, any -> code) : null;
    owner.announce(new Reply.Holds(List.of(), true));
    loop.pass(20);
    owner.freeze();
    for (int put = 0; put < 5 * Request.Held.MAX_FRAGMENTS / 2; put++) {
      roomy.put(RUN, event + 1, 0, new byte[1], result -> {});
    }
    loop.pass(20);
    owner.thaw();
    loop.pass(1_200);
    return (int)
        owner.received(Request.Held.class).stream()
            .filter(held -> held.batches().size() > 4)
            .count();
  }

  @Test
  void aShedPutIsNeverSentButOneInFlightStaysInDoubt() {
    owner.script =
        request ->
            request instanceof Request.Put
                ? FakeNode.SILENCE
                : request instanceof Request.Held ? shed() : null;
    CompletableFuture<PutResult> first = putLarge(event);

    CompletableFuture<PutResult> unsent = putLarge(event + 2);
    assertThat(loop.await(unsent)).matches(PutResult::overloaded);
    assertThat(loop.await(first).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(owner.received(Request.Put.class)).hasSize(1);
  }
}
