package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** How puts are batched, and what callers get back. */
class PutTest extends PutFixture {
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
    // The first at once, and then one a linger for 20 ms.
    assertThat(owner.received(Request.Put.class)).hasSizeBetween(7, 9);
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
  void aSlowClusterGetsEachRangeInOneMessage() {
    IntStream.range(0, 5).forEach(node -> cluster.node(node).commitMs = 100);
    putRanges(0, 50);
    IntStream.range(0, 5).forEach(node -> cluster.node(node).received.clear());
    putRanges(50, 100);
    // A linger ends within every range. A few are still cut: the first, and where a group gets two.
    assertThat(
            IntStream.range(0, 5)
                .mapToObj(cluster::node)
                .flatMap(node -> node.received(Request.Put.class).stream()))
        .filteredOn(put -> put.fragments().rows().count() % 8 != 0)
        .hasSizeLessThan(15);
  }

  /** Eight small fragments of each range, in 16 ms. */
  private void putRanges(int first, int end) {
    List<PutResult> results = new ArrayList<>();
    int step = FakeCluster.RANGE_WIDTH / 8;
    for (long eighth = 8L * first; eighth < 8L * end; eighth++) {
      client.put(RUN, eighth * step, 0, new byte[10], results::add);
      loop.pass(2);
    }
    loop.pass(1_000);
    assertThat(results).hasSize(8 * (end - first)).allMatch(PutResult::saved);
  }

  @Test
  void closingAnswersThePutsThatWaitForTheRestOfTheirRange() {
    IntStream.range(0, 5).forEach(node -> cluster.node(node).commitMs = 100);
    putRanges(0, 50);
    List<PutResult> results = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      client.put(RUN, event, 1, new byte[10], results::add);
      loop.pass(1);
    }
    client.close();
    loop.pass(0);
    assertThat(results).hasSize(20);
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

  @Test
  @SuppressWarnings("NullAway") // As from a lookup that missed.
  void aNullTypeFailsOnlyItsOwnPut() {
    CompletableFuture<PutResult> untyped = client.put(RUN, event, 0, null, new byte[1]);
    assertThat(loop.await(put()).saved()).isTrue();
    assertThat(loop.await(untyped).answer()).isEqualTo(Answer.INVALID);
    assertThat(untyped.join().message()).isEqualTo("the trigger type is null");
  }
}
