package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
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

  private static Reply full() {
    return new Reply.Answers(new byte[] {Answer.FULL.code()}, 100, "");
  }

  @Test
  void aClientKeepsWithinTheCreditOfTheLastReply() {
    scriptPuts(
        new Reply.Answers(new byte[] {Answer.SAVED.code()}, 0, "", 1 << 20), FakeNode.SILENCE);
    loop.await(put());
    assertThat(IntStream.range(0, 10).mapToObj(i -> putLarge(event + i)).toList())
        .noneMatch(CompletableFuture::isDone);
    assertThat(owner.received(Request.Put.class))
        .as("the first, and four to use up the credit")
        .hasSize(5);
  }

  @Test
  void aStuckGroupSoonLeavesTheCreditToTheNodesOtherGroups() {
    cluster.elect(GROUP + 1, owner);
    long other = cluster.firstEventOf(GROUP + 1);
    owner.script =
        request ->
            request instanceof Request.Put put && put.group() == GROUP ? FakeNode.SILENCE : null;
    List<CompletableFuture<PutResult>> stuck =
        IntStream.range(0, 10).mapToObj(i -> putLarge(event + i)).toList();
    assertThat(loop.await(putLarge(other)).saved()).isTrue();
    assertThat(stuck).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void aShedPutIsNeverSentButOneInFlightStaysInDoubt() {
    owner.script =
        request ->
            request instanceof Request.Put
                ? FakeNode.SILENCE
                : request instanceof Request.Compare ? full() : null;
    CompletableFuture<PutResult> first = putLarge(event);

    CompletableFuture<PutResult> unsent = putLarge(event + 2);
    assertThat(loop.await(unsent)).matches(PutResult::overloaded);
    assertThat(loop.await(first).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(owner.received(Request.Put.class)).hasSize(1);
  }
}
