package org.evbuf.client.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowLinkTest {
  private final FakeCluster cluster = new FakeCluster(3);

  @Test
  void aReplyThatIsStillArrivingIsNoSilence() {
    FakeNode owner = cluster.node(1);
    long event = cluster.firstEventOf(1);
    cluster.stored.add(new Fragment(event, 0, new byte[1]));
    EvbufClient client = cluster.client();
    cluster.loop.await(client.get(FakeCluster.RUN, event, 0));
    int dials = owner.dials;

    owner.freeze();
    CompletableFuture<Optional<byte[]>> value = client.get(FakeCluster.RUN, event, 0);
    for (int ms = 0; ms < 4_000; ms += 50) {
      owner.sentBytes++;
      cluster.loop.pass(50);
    }
    owner.thaw();

    assertThat(cluster.loop.await(value)).isPresent();
    assertThat(owner.dials).isEqualTo(dials);
    assertThat(owner.received(Request.Read.class)).hasSize(2);
  }

  @Test
  void aNodeThatSaysItIsBehindIsLeftAloneForAWhileAndNoLonger() {
    FakeNode owner = cluster.node(1);
    long event = cluster.firstEventOf(1);
    EvbufClient client = cluster.client();
    put(client, event, new byte[1]);
    int dials = owner.dials;

    owner.muteLinks();
    client.put(FakeCluster.RUN, event + 1, 0, new byte[1], result -> {});
    cluster.loop.pass(50);
    owner.announce(new Reply.Behind());
    cluster.loop.pass(Reply.Behind.EXCUSED_MS - 100);
    assertThat(cluster.received(Request.Hears.class)).isEmpty();
    assertThat(owner.dials).isEqualTo(dials);

    client.put(FakeCluster.RUN, event + 2, 0, new byte[1], result -> {});
    cluster.loop.pass(3_000);
    assertThat(owner.dials).isGreaterThan(dials);
  }

  @Test
  void aClientsOwnPauseIsNoSilence() {
    FakeNode owner = cluster.node(1);
    long event = cluster.firstEventOf(1);
    EvbufClient client = cluster.client();
    put(client, event, new byte[1]);
    int dials = owner.dials;

    owner.freeze();
    CompletableFuture<PutResult> put = client.put(FakeCluster.RUN, event + 1, 0, new byte[1]);
    cluster.loop.pass(50);
    cluster.loop.freeze(2_500);
    cluster.loop.pass(50);
    owner.thaw();

    assertThat(cluster.loop.await(put).saved()).isTrue();
    assertThat(owner.dials).isEqualTo(dials);
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 30_000})
  void aNodeThatThawsIsUsedWithoutANewHandshake(int frozenMs) {
    long event = cluster.firstEventOf(1);
    List<FakeNode> nodes = List.of(cluster.node(1), cluster.node(2), cluster.node(3));
    EvbufClient client = cluster.client();
    put(client, event, new byte[1]);
    cluster.loop.pass(2_000);

    for (FakeNode node : nodes) {
      node.handshakeMs = 60_000;
      node.freeze();
    }
    for (int ms = 0; ms < frozenMs; ms += 500) {
      client.put(FakeCluster.RUN, event + 1, 0, new byte[1], result -> {});
      cluster.loop.pass(500);
    }
    nodes.forEach(FakeNode::thaw);

    long thawedMs = cluster.loop.nowMs();
    assertThat(put(client, event + 2, new byte[1])).isEqualTo(Answer.SAVED);
    assertThat(cluster.loop.nowMs() - thawedMs).isLessThan(500);
  }

  @Test
  void aLinkThatOnlyReceivesIsNotTakenBack() {
    FakeNode owner = cluster.node(1);
    long event = cluster.firstEventOf(1);
    EvbufClient client = cluster.client();
    put(client, event, new byte[1]);

    owner.muteLinks();
    owner.handshakeMs = 1_000;
    CompletableFuture<PutResult> put = client.put(FakeCluster.RUN, event + 1, 0, new byte[1]);
    int dials = owner.dials;
    while (owner.dials == dials) {
      cluster.loop.pass(10);
    }
    dials = owner.dials;
    owner.showLife();

    assertThat(cluster.loop.await(put).saved()).isTrue();
    assertThat(owner.dials).isEqualTo(dials);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSlowHandshakeLeadsToADetourUnlessTheClientItselfIsBusy(boolean busy) {
    FakeNode owner = cluster.node(1);
    long event = cluster.firstEventOf(1);
    EvbufClient client = cluster.client();
    put(client, event, new byte[1]);

    owner.handshakeMs = 3_000;
    owner.clientIsBusy = busy;
    owner.breakLinks();
    cluster.loop.pass(50);

    assertThat(put(client, event + 1, new byte[1])).isEqualTo(Answer.SAVED);
    assertThat(
            cluster.nodes.stream().allMatch(node -> node.received(Request.Hears.class).isEmpty()))
        .isEqualTo(busy);
  }

  @Test
  void claimsWhoseRepliesWaitForTheLinkAreNotMadeAgain() {
    FakeNode owner = cluster.node(1);
    LongStream.range(0, 50).forEach(owner::offer);
    owner.oldestAgeMs = 60_000;
    owner.carryMs = 1_500;
    EvbufClient client = cluster.client();

    List<CompletableFuture<List<Claim>>> calls =
        LongStream.rangeClosed(1, 4)
            .mapToObj(worker -> client.claim(ClaimOptions.of(Queue.READY).withWorker(worker)))
            .toList();
    trickle(owner, 7_000);

    assertThat(owner.received(Request.Claim.class)).hasSize(4);
    assertThat(calls).allMatch(call -> call.getNow(List.of()).size() == 1);
  }

  @Test
  void aClaimThatANodeSitsOnGoesElsewhereAfterASecond() {
    cluster.node(1).offer(1);
    cluster.node(1).script = request -> request instanceof Request.Claim ? FakeNode.SILENCE : null;
    CompletableFuture<List<Claim>> call = cluster.client().claim(ClaimOptions.of(Queue.READY));
    cluster.loop.pass(500);
    cluster.node(1).ready.clear();
    cluster.node(2).offer(2);
    cluster.loop.pass(700);

    assertThat(cluster.node(1).received(Request.Claim.class)).hasSize(1);
    assertThat(call.getNow(List.of())).extracting(Claim::event).containsExactly(2L);
  }

  @Test
  void aBacklogOfPutsWaitsInTheClientAndWhatTheLinkCarriesIsAnsweredInTime() {
    FakeNode owner = cluster.node(1);
    long event = cluster.firstEventOf(1);
    Reply saved = new Reply.Answers(new byte[] {Answer.SAVED.code()}, 0, "", 24 << 20);
    owner.script = request -> request instanceof Request.Put ? saved : null;
    owner.uplinkBytesPerMs = 1_000;
    EvbufClient client = cluster.client();
    byte[] value = new byte[200_000];

    List<CompletableFuture<PutResult>> puts = new ArrayList<>();
    for (int ms = 0; ms < 30_000; ms += 50) {
      puts.add(client.put(FakeCluster.RUN, event, 0, value));
      cluster.loop.pass(50);
    }
    cluster.loop.pass(6_000);
    int carried = owner.received(Request.Put.class).size();
    cluster.loop.pass(10_000);

    assertThat(puts.stream().filter(put -> put.getNow(null).saved()).count())
        .as("five a second fit the link")
        .isGreaterThanOrEqualTo(150);
    assertThat(owner.received(Request.Put.class).size()).as("sent in all").isEqualTo(carried);
  }

  @Test
  void signsOfLifeKeepTheLinkOfAPutThatIsStillLeaving() {
    FakeNode owner = cluster.node(1);
    long event = cluster.firstEventOf(1);
    EvbufClient client = cluster.client();
    put(client, event, new byte[1]);
    int dials = owner.dials;

    owner.uplinkBytesPerMs = 1_250;
    showLife(owner, 3_300);

    assertThat(put(client, event + 1, new byte[4 << 20])).isEqualTo(Answer.SAVED);
    assertThat(owner.dials).isEqualTo(dials);
  }

  @Test
  void aLargePutThatArrivesAfterItsDeadlineIsSavedWithoutASecondJourney() {
    FakeNode owner = cluster.node(1);
    long event = cluster.firstEventOf(1);
    owner.uplinkBytesPerMs = 350;
    showLife(owner, 12_000);
    EvbufClient client = cluster.client();
    byte[] value = new byte[4 << 20];

    assertThat(Stream.generate(() -> put(client, event, value)).limit(3))
        .containsExactly(Answer.UNKNOWN, Answer.NO_MAJORITY, Answer.SAVED);
    assertThat(owner.received(Request.Put.class)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLargePutInDoubtIsSentAgainUnlessItIsAboutToCommit(boolean commits) {
    FakeNode owner = cluster.node(1);
    long event = cluster.firstEventOf(1);
    EvbufClient client = cluster.client();
    byte[] value = new byte[1 << 20];
    owner.script = request -> request instanceof Request.Put ? FakeNode.SILENCE : null;
    assertThat(put(client, event, value)).isEqualTo(Answer.UNKNOWN);

    owner.script = request -> null;
    if (commits) {
      cluster.loop.schedule(50, () -> cluster.stored.add(new Fragment(event, 0, value)));
    }

    assertThat(put(client, event, value)).isEqualTo(Answer.SAVED);
    assertThat(owner.received(Request.Put.class).size()).isEqualTo(commits ? 1 : 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 100})
  void aLargePutInDoubtIsSavedThoughNoOneDeadlineHasTimeForBothComparisons(int deadlineMs) {
    FakeNode owner = cluster.node(1);
    long event = cluster.firstEventOf(1);
    EvbufClient client =
        cluster.client(options -> options.withDeadline(Duration.ofMillis(deadlineMs)));
    byte[] value = new byte[1 << 20];
    owner.script = request -> request instanceof Request.Put ? FakeNode.SILENCE : null;
    assertThat(put(client, event, value)).isEqualTo(Answer.UNKNOWN);

    owner.script = request -> null;

    assertThat(Stream.generate(() -> put(client, event, value)).limit(3)).endsWith(Answer.SAVED);
  }

  @Test
  void manyFiltersShareASlowLinkAndNoneIsToldThatNothingIsReady() {
    FakeNode owner = withBacklog(10_000, 80_000, 7);
    EvbufClient client = cluster.client();
    ClaimOptions options = ClaimOptions.of(Queue.READY).withMax(48).withManualRenewal();
    List<CompletableFuture<List<Claim>>> calls = new ArrayList<>();
    LongStream.rangeClosed(1, 32).forEach(id -> calls.add(client.claim(options.withWorker(id))));

    int events = 0;
    for (int ms = 0; ms < 14_000; ms += 10) {
      owner.sentBytes++;
      cluster.loop.pass(10);
      for (int i = 0; i < calls.size(); i++) {
        if (calls.get(i).isDone()) {
          assertThat(calls.get(i).join()).isNotEmpty();
          events += calls.get(i).join().size();
          calls
              .get(i)
              .join()
              .forEach(
                  claim -> {
                    var unused = claim.delete();
                  });
          calls.set(i, client.claim(options.withWorker(i + 1)));
        }
      }
    }

    assertThat(events).as("of 2,000 that fit the link").isGreaterThan(1_800);
    assertThat(10_000 - owner.ready.size() - events).as("on their way").isLessThan(300);
  }

  /** The link carries 12 Mbit/s. */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void anArchiversClaimsDoNotPileUpEvenAfterATrickle(int loneEvents) {
    FakeNode owner = withBacklog(1_000 + loneEvents, 80_000, 53);
    EvbufClient client = cluster.client();
    ClaimOptions options = ClaimOptions.of(Queue.KEPT).withManualRenewal();
    for (int event = 0; event < loneEvents; event++) {
      cluster.loop.await(client.claim(options));
    }
    List<CompletableFuture<List<Claim>>> calls = new ArrayList<>();

    int events = 0;
    for (int ms = 0; ms < 10_000; ms += 10) {
      while (calls.size() < 16) {
        calls.add(client.claim(options.withMax(48)));
      }
      trickle(owner, 10);
      events += calls.stream().mapToInt(call -> call.getNow(List.of()).size()).sum();
      calls.removeIf(CompletableFuture::isDone);
      assertThat(80_000 * (1_000 - owner.ready.size() - events))
          .as("bytes on their way")
          .isLessThan(2 << 20);
    }
    assertThat(events).as("of 188 that fit the link").isGreaterThan(160);
  }

  @Test
  void aClaimThatTheLinkHasNoRoomForFailsAndAsksNoNode() {
    FakeNode owner = withBacklog(100, 4_000_000, 8_000);
    EvbufClient client = cluster.client();
    ClaimOptions options = ClaimOptions.of(Queue.READY).withWait(Duration.ZERO);

    List<CompletableFuture<List<Claim>>> calls =
        LongStream.rangeClosed(1, 8)
            .mapToObj(worker -> client.claim(options.withWorker(worker)))
            .toList();
    trickle(owner, 7_000);

    assertThat(owner.received(Request.Claim.class)).hasSize(4);
    assertThat(calls).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  @Test
  void aSmallReplyLetsNoMoreLargeOnesOntoTheLink() {
    FakeNode owner = withBacklog(100, 1, 0);
    EvbufClient client = cluster.client();
    ClaimOptions options = ClaimOptions.of(Queue.READY).withWait(Duration.ZERO);
    cluster.loop.await(client.claim(options.withSelection(Selection.NONE)));
    owner.received.clear();

    owner.eventBytes = 4_000_000;
    owner.carryMs = 8_000;
    for (int worker = 1; worker <= 8; worker++) {
      var unused = client.claim(options.withWorker(worker));
    }
    trickle(owner, 3_000);

    assertThat(owner.received(Request.Claim.class).size()).isEqualTo(4);
  }

  @Test
  void claimsShrinkUntilTheirRepliesComeWithinTheLease() {
    FakeNode owner = withBacklog(10_000, 80_000, 14);
    EvbufClient client = cluster.client();
    ClaimOptions options =
        ClaimOptions.of(Queue.READY).withMax(48).withLease(Duration.ofMillis(500));

    CompletableFuture<List<Claim>> call = client.claim(options.withWait(Duration.ZERO));
    trickle(owner, 7_000);

    assertThat(call.getNow(List.of())).isNotEmpty();
  }

  @Test
  void aSmallEventAmongLargeOnesLetsNoMoreOfThemOntoTheLink() {
    FakeNode owner = withBacklog(1_000, 1_000_000, 0);
    EvbufClient client = cluster.client();
    ClaimOptions options = ClaimOptions.of(Queue.READY).withWait(Duration.ZERO);
    cluster.loop.await(client.claim(options.withMax(4)));
    owner.eventBytes = 1;
    cluster.loop.await(client.claim(options));
    owner.received.clear();

    owner.carryMs = 8_000;
    for (int worker = 1; worker <= 32; worker++) {
      var unused = client.claim(options.withMax(4).withWorker(worker));
    }
    trickle(owner, 3_000);

    assertThat(owner.received(Request.Claim.class).stream().mapToInt(Request.Claim::max).sum())
        .as("events asked for, where 21 large ones fill the window")
        .isBetween(21, 30);
  }

  @Test
  void aShortLeaseIsServedBesideLongOnesThatFillTheLink() {
    FakeNode owner = withBacklog(10_000, 80_000, 14);
    EvbufClient client = cluster.client();
    ClaimOptions options = ClaimOptions.of(Queue.READY).withMax(16).withManualRenewal();
    LongStream.rangeClosed(1, 4).forEach(id -> keepClaiming(client, options.withWorker(id)));
    trickle(owner, 3_000);

    CompletableFuture<List<Claim>> call =
        client.claim(options.withLease(Duration.ofMillis(500)).withWait(Duration.ZERO));
    trickle(owner, 7_000);

    assertThat(call.getNow(List.of())).isNotEmpty();
  }

  @Test
  void aClaimWhoseEventCannotArriveWithinTheLeaseIsNotToldThatNothingIsReady() {
    FakeNode owner = withBacklog(100, 4_000_000, 700);
    ClaimOptions options = ClaimOptions.of(Queue.READY).withLease(Duration.ofMillis(500));

    CompletableFuture<List<Claim>> call = cluster.client().claim(options.withWait(Duration.ZERO));
    trickle(owner, 7_000);

    assertThatThrownBy(() -> call.getNow(List.of())).hasMessageContaining("lease of 500 ms");
  }

  @Test
  void aSlowNodeOnAFastLinkShrinksNoClaimWithAShortLease() {
    FakeNode owner = withBacklog(1_000, 80_000, 0);
    owner.commitMs = 400;
    EvbufClient client = cluster.client();
    ClaimOptions options =
        ClaimOptions.of(Queue.READY).withMax(48).withLease(Duration.ofMillis(500));

    for (int call = 0; call < 4; call++) {
      assertThat(cluster.loop.await(client.claim(options.withManualRenewal()))).hasSize(48);
    }
  }

  private Answer put(EvbufClient client, long event, byte[] value) {
    return cluster.loop.await(client.put(FakeCluster.RUN, event, 0, value)).answer();
  }

  private void showLife(FakeNode node, int forMs) {
    for (int ms = 100; ms <= forMs; ms += 100) {
      cluster.loop.schedule(ms, node::showLife);
    }
  }

  private static void keepClaiming(EvbufClient client, ClaimOptions options) {
    var unused = client.claim(options).thenRun(() -> keepClaiming(client, options));
  }

  /** Lets time pass while parts of the node's replies arrive. */
  private void trickle(FakeNode node, int forMs) {
    for (int ms = 0; ms < forMs; ms += 10) {
      node.sentBytes++;
      cluster.loop.pass(10);
    }
  }

  private FakeNode withBacklog(int events, int eventBytes, long carryMs) {
    FakeNode owner = cluster.node(1);
    LongStream.range(0, events).forEach(owner::offer);
    owner.oldestAgeMs = 60_000;
    owner.eventBytes = eventBytes;
    owner.carryMs = carryMs;
    return owner;
  }
}
