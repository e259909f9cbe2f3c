package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** Puts and offers to a group that has no owner. */
class PutOutageTest extends PutFixture {
  private static final int NEIGHBOUR = GROUP + 1;
  private static final Reply NO_OWNER = new Reply.Owner(0, 0, "");

  @Test
  void aFullQueueGivesUpAStoppedGroupsOldestPutsForItsNodesOtherGroups() {
    EvbufClient patient = patientClientOfTwoGroupsOnOneNode();
    scriptPuts(new Reply.InDoubt());
    List<CompletableFuture<PutResult>> waiting = new ArrayList<>();
    waiting.add(patient.put(RUN, event, 0, new byte[1_000_000]));
    loop.pass(20);
    loseOwner();
    loop.pass(200);
    for (int i = 1; i < 8; i++) {
      waiting.add(patient.put(RUN, event + i, 0, new byte[1_000_000]));
    }
    loop.pass(10_000);
    assertThat(waiting).noneMatch(CompletableFuture::isDone);

    long healthy = cluster.firstEventOf(NEIGHBOUR);
    assertThat(loop.await(patient.put(RUN, healthy, 0, new byte[2_000_000])).saved()).isTrue();
    assertThat(waiting.subList(0, 2).stream().map(CompletableFuture::join))
        .allMatch(PutResult::stopped)
        .extracting(PutResult::answer)
        .containsExactly(Answer.UNKNOWN, Answer.NO_MAJORITY);

    owner.script = request -> null;
    assertThat(waiting.subList(2, 8)).allMatch(result -> loop.await(result).saved());
  }

  @Test
  void anOwnerThatHoldsACallIsNotCalledSilentUnlessItIs() {
    owner.script = request -> request instanceof Request.ToOwner ? FakeNode.SILENCE : null;
    CompletableFuture<?> held = client.get(RUN, event, 0);
    loop.pass(10_000);
    assertThat(held.handle((value, failure) -> failure).getNow(null))
        .hasMessageContaining(owner.address + " answers");

    owner.freeze();
    CompletableFuture<?> unheard = client.get(RUN, event, 0);
    loop.pass(10_000);
    assertThat(unheard.handle((value, failure) -> failure).getNow(null))
        .hasMessageContaining("last owned by " + owner.address);
  }

  @Test
  void putsThatTheLoopHasTakenNoLongerCrowdOutThoseThatComeMeanwhile() {
    EvbufClient patient = patientClientOfTwoGroupsOnOneNode();
    loseOwner();
    CompletableFuture<PutResult> healthy = new CompletableFuture<>();
    long neighbours = cluster.firstEventOf(NEIGHBOUR);
    patient.put(
        RUN,
        event,
        0,
        new byte[1_000_000],
        givenUp -> patient.put(RUN, neighbours, 0, new byte[1_000_000], healthy::complete));
    loop.pass(4_000);

    patient.put(RUN, event + 1, 0, new byte[4_000_000], result -> {});
    patient.put(RUN, event + 2, 0, new byte[4_000_000], result -> {});

    assertThat(loop.await(healthy).answer()).isEqualTo(Answer.SAVED);
  }

  @Test
  void aGroupThatIsFailingOverLosesNothingToAFullQueue() {
    EvbufClient patient = patientClientOfTwoGroupsOnOneNode();
    loseOwner();
    CompletableFuture<PutResult> waiting = patient.put(RUN, event, 0, new byte[4_000_000]);
    loop.pass(2_800);
    for (int i = 1; i < 4; i++) {
      patient.put(RUN, event + i, 0, new byte[4_000_000], result -> {});
    }
    patient.relay().giveUpStopped();
    loop.pass(50);
    owner.script = request -> null;
    assertThat(loop.await(waiting).saved()).isTrue();
  }

  @Test
  void anOfferComesBackAtOnceAndIsStoppedOnlyAfterThreeSeconds() {
    loseOwner();
    long startMs = loop.nowMs();
    for (PutResult result = offer(); !result.stopped(); result = offer()) {
      assertThat(result.answer()).isEqualTo(Answer.NO_MAJORITY);
      assertThat(result.outage().group()).isEqualTo(GROUP);
      assertThat(loop.nowMs() - startMs).isLessThan(3_200);
      loop.pass(50);
    }
    assertThat(loop.nowMs() - startMs).isBetween(3_000L, 3_200L);

    cluster.elect(GROUP, follower);
    loop.pass(300);
    assertThat(offer().saved()).isTrue();
  }

  @Test
  void anOwnerThatStepsDownWithAnOfferInItsLogIsFoundOut() {
    cluster.nodes.stream().filter(node -> !node.equals(owner)).forEach(FakeNode::kill);
    owner.script = request -> request instanceof Request.Put ? FakeNode.SILENCE : NO_OWNER;
    owner.saySoonThatItIsStuck(GROUP);
    // A node names a group that it has lost for one tick.
    loop.schedule(525, () -> owner.announce(Reply.Holds.NONE));
    long startMs = loop.nowMs();
    assertThat(offer().answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(loop.nowMs() - startMs).isLessThan(700);
  }

  @Test
  void anOwnerThatIsSlowOrFullIsNoOutage() {
    owner.commitMs = 4_500;
    assertThat(offer().saved()).isTrue();
    owner.commitMs = 0;
    scriptPuts(new Reply.Busy(Answer.FULL, "no room"));
    assertThat(offer().outage()).isNull();
  }

  @Test
  void anOwnerWhoseAnswersAreAlwaysLateIsNotAskedWhetherItStillOwns() {
    owner.commitMs = 800;
    for (int i = 0; i < 30; i++) {
      loop.await(put());
    }
    cluster.nodes.forEach(node -> node.received.clear());

    for (int i = 0; i < 5; i++) {
      assertThat(loop.await(put()).saved()).isTrue();
    }
    assertThat(cluster.received(Request.Locate.class)).doesNotContain(new Request.Locate(GROUP));
  }

  @Test
  void eachPutOfAnOutageEndsAtItsOwnDeadline() {
    loseOwner();
    List<Long> waitsMs = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      long madeMs = loop.nowMs();
      client.put(RUN, event + i, 0, new byte[1], result -> waitsMs.add(loop.nowMs() - madeMs));
      loop.pass(1_000);
    }
    loop.pass(10_000);

    assertThat(waitsMs).hasSize(3).allSatisfy(ms -> assertThat(ms).isBetween(4_900L, 5_100L));
  }

  @Test
  void aNodeThatStaysUnreadyIsAnOutageUnlessAnotherTakesOver() {
    owner.script = request -> new Reply.Busy(Answer.NO_MAJORITY, "the node is starting");
    assertThat(loop.await(put()).stopped()).isTrue();
    cluster.elect(GROUP, follower);
    assertThat(loop.await(put()).saved()).isTrue();
  }

  @Test
  void anOutageThatWasLastSeenLongAgoStopsNothing() {
    loseOwner();
    assertThat(loop.await(put()).stopped()).isTrue();
    loop.pass(2_000);
    assertThat(offer().stopped()).isFalse();
  }

  @Test
  void theSummaryCountsWhatAWriterGivesUpAndNotWhatItWasHandedBack() {
    loseOwner();
    assertThat(offer().saved()).isFalse();
    client.relay().countGivenUp(RUN, 5, 2);
    loop.pass(2_000);
    assertThat(cluster.received(Request.ReportRefusals.class))
        .flatMap(request -> request.report().runs())
        .extracting(run -> run.counts())
        .containsExactly(new RefusalCounts(0, 0, 5, 0, 2));
  }

  @Test
  void aBurstForAStoppedGroupThatOutrunsTheThreadCostsOtherGroupsNothing() {
    EvbufClient patient = patientClientOfTwoGroupsOnOneNode();
    loseOwner();
    var unused = patient.put(RUN, event, 0, new byte[1]);
    loop.pass(4_000);
    byte[] large = new byte[4_000_000];
    List<CompletableFuture<PutResult>> burst =
        IntStream.range(1, 4).mapToObj(i -> patient.put(RUN, event + i, 0, large)).toList();
    CompletableFuture<PutResult> healthy =
        patient.put(RUN, cluster.firstEventOf(NEIGHBOUR), 0, large);
    assertThat(loop.await(healthy).answer()).isEqualTo(Answer.SAVED);
    assertThat(burst).allMatch(put -> loop.await(put).stopped());
  }

  private EvbufClient patientClientOfTwoGroupsOnOneNode() {
    cluster.elect(NEIGHBOUR, owner);
    EvbufClient patient =
        cluster.client(
            options -> options.withQueueBytes(8 << 20).withDeadline(Duration.ofMinutes(1)));
    loop.await(patient.prepare(RUN));
    return patient;
  }

  /** The owner stays up for its other groups. */
  private void loseOwner() {
    owner.script =
        request ->
            (request instanceof Request.ToOwner call && call.group() == GROUP)
                    || (request instanceof Request.Locate locate && locate.group() == GROUP)
                    || (request instanceof Request.AwaitOwner await && await.group() == GROUP)
                ? NO_OWNER
                : null;
  }

  private PutResult offer() {
    CompletableFuture<PutResult> result = new CompletableFuture<>();
    client.relay().offer("", RUN, event, 0, new byte[] {1}, result::complete);
    return loop.await(result);
  }
}
