package org.evbuf.client.core.claim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Outcome;
import org.evbuf.client.Verdict;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** Times here are the fake loop's, so they test the client's decisions and not the machine. */
class ClaimTest {
  private static final ClaimOptions ONE = ClaimOptions.of(Queue.READY).withManualRenewal();
  private static final ClaimOptions NOW = ONE.withWait(Duration.ZERO);
  private static final ClaimOptions PATIENT = ONE.withWait(Duration.ofDays(1));

  private FakeCluster cluster = new FakeCluster(5);
  private EvbufClient client = cluster.client();

  private void growTo(int nodes, int otherWatchers) {
    cluster = new FakeCluster(nodes);
    cluster.nodes.forEach(node -> node.otherWatchers = otherWatchers);
    client = cluster.client();
  }

  private List<Long> claim(ClaimOptions options) {
    return cluster.loop.await(client.claim(options)).stream().map(Claim::event).toList();
  }

  private List<FakeNode> linkedBesideSeeds() {
    return cluster.nodes.stream().skip(3).filter(FakeNode::linked).toList();
  }

  private List<Action.Kind> actionKinds() {
    return cluster.actions.stream().map(Action::kind).toList();
  }

  @Test
  void aFreshClientThatDoesNotWaitFindsTheOneEventOfFiveHundredNodes() {
    growTo(500, 50);
    for (int i = 0; i < 5; i++) {
      cluster.node(97 * i).offer(i);
      client = cluster.client();
      assertThat(claim(NOW)).containsExactly((long) i);
    }
    assertThat(claim(NOW)).isEmpty();
  }

  @Test
  void aLoneWorkerSeesAnEventOnAnyOfFiveHundredNodesAtOnce() {
    growTo(500, 0);
    for (int i = 0; i < 20; i++) {
      CompletableFuture<List<Claim>> claims = client.claim(PATIENT);
      cluster.loop.pass(100);
      cluster.node(37 * i).offer(i);
      cluster.loop.pass(5);
      assertThat(claims).isCompletedWithValueMatching(list -> list.size() == 1);
    }
  }

  @Test
  void aLoneWorkerDrainsFiveHundredNodes() {
    growTo(500, 0);
    LongStream.range(0, 1_000).forEach(event -> cluster.node((int) event).offer(event));
    List<Long> events = new ArrayList<>();
    for (List<Long> some = claim(ONE.withMax(8)); !some.isEmpty(); some = claim(ONE.withMax(8))) {
      events.addAll(some);
    }
    assertThat(events).hasSize(1_000).doesNotHaveDuplicates();
  }

  @Test
  void aWorkerInACrowdIsQuietAndKeepsFewLinksYetVisitsEveryNode() {
    growTo(100, 24);
    CompletableFuture<List<Claim>> claims = client.claim(PATIENT);
    cluster.loop.pass(60_000);
    assertThat(cluster.nodes.stream().mapToInt(node -> node.received.size()).sum()).isLessThan(200);
    assertThat(linkedBesideSeeds()).hasSizeBetween(6, 7);
    cluster.nodes.stream().filter(node -> node.dials == 0).findFirst().orElseThrow().offer(1);
    cluster.loop.pass(400_000);
    assertThat(claims).isCompleted();
  }

  @Test
  void aWorkerThatWasAloneNarrowsOnceACrowdArrives() {
    growTo(100, 0);
    assertThat(claim(ONE)).isEmpty();
    assertThat(cluster.nodes).allMatch(FakeNode::linked);
    cluster.nodes.forEach(node -> node.otherWatchers = 24);
    assertThat(claim(ONE.withWait(Duration.ofSeconds(100)))).isEmpty();
    assertThat(linkedBesideSeeds()).hasSizeBetween(6, 7);
  }

  @Test
  void slowHomesAreNoReasonToDialMoreButDeadOnesAreReplaced() {
    growTo(100, 24);
    assertThat(claim(ONE)).isEmpty();
    cluster.nodes.forEach(FakeNode::freeze);
    CompletableFuture<List<Claim>> claims = client.claim(PATIENT);
    for (int second = 0; second < 10; second++) {
      cluster.loop.pass(1_000);
      assertThat(linkedBesideSeeds()).hasSizeLessThan(10);
    }
    cluster.nodes.forEach(FakeNode::thaw);
    cluster.loop.pass(100);
    cluster.nodes.stream().filter(FakeNode::linked).toList().forEach(FakeNode::kill);
    cluster.nodes.forEach(node -> node.offer(node.id));
    cluster.loop.pass(100);
    assertThat(claims).isCompleted();
  }

  @Test
  void theOldestOfferIsTakenFirst() {
    for (int i = 0; i < 5; i++) {
      cluster.node(i).oldestAgeMs = 1_000L * (1 + (i + 2) % 5);
      cluster.node(i).offer(i);
    }
    assertThat(IntStream.range(0, 5).mapToObj(i -> claim(NOW).get(0)))
        .containsExactly(2L, 1L, 0L, 4L, 3L);
  }

  @Test
  void inABacklogAStaleOfferIsCheckedBeforeItIsTrusted() {
    for (int i = 0; i < 3; i++) {
      cluster.node(i).oldestAgeMs = 9_000 - 1_000L * i;
      LongStream.range(10L * i, 10L * i + 5).forEach(cluster.node(i)::offer);
    }
    assertThat(claim(ONE)).containsExactly(0L);
    cluster.loop.pass(200);
    cluster.node(0).oldestAgeMs = 1_000;
    assertThat(claim(ONE)).containsExactly(10L);
  }

  @Test
  void aWorkerGoesToTheOlderNodeThatAnOfferNames() {
    growTo(100, 24);
    assertThat(claim(ONE.withWait(Duration.ofMillis(100)))).isEmpty();
    FakeNode far = cluster.nodes.stream().filter(node -> node.dials == 0).findFirst().orElseThrow();
    far.oldestAgeMs = 9_000;
    far.offer(9);
    Reply referral = new Reply.Offer(0, 0, 24, cluster.map.version(), far.address);
    FakeNode watched =
        cluster.nodes.stream().filter(node -> !node.watches.isEmpty()).findFirst().orElseThrow();
    watched.script = request -> far.dials == 0 ? referral : null;
    List.copyOf(watched.watches).forEach(Runnable::run);
    assertThat(claim(ONE.withWait(Duration.ofMillis(100)))).containsExactly(9L);
  }

  @Test
  void aWorkerOfABusyClusterAsksNoQuestionsAboutAnswersThatAreAsSlowAsUsual() {
    cluster.nodes.forEach(node -> node.commitMs = 300);
    LongStream.range(0, 10).forEach(cluster.node(3)::offer);
    assertThat(claim(PATIENT)).hasSize(1);
    cluster.nodes.forEach(node -> node.received.clear());

    for (int i = 0; i < 5; i++) {
      cluster.loop.await(cluster.loop.await(client.claim(PATIENT)).get(0).delete());
    }

    // Two of the seeds, nodes 0 to 2, are asked about the cluster twice in that time.
    assertThat(cluster.received(Request.Locate.class)).hasSize(2 * 2);
    assertThat(cluster.node(3).received(Request.Locate.class)).isEmpty();
  }

  @Test
  void concurrentCallsShareOneRequestAndTakeNoMoreThanTheyAskFor() {
    LongStream.range(0, 100).forEach(cluster.node(1)::offer);
    List<CompletableFuture<List<Claim>>> calls =
        IntStream.rangeClosed(1, 4).mapToObj(max -> client.claim(ONE.withMax(max))).toList();
    assertThat(calls.stream().map(call -> cluster.loop.await(call).size()))
        .containsExactly(1, 2, 3, 4);
    cluster.loop.pass(10_000);
    assertThat(cluster.received(Request.Claim.class))
        .extracting(Request.Claim::max)
        .containsExactly(10);
  }

  @Test
  void workersThatShareAClientKeepTheirIdentities() {
    LongStream.range(0, 100).forEach(cluster.node(1)::offer);
    cluster.loop.await(
        CompletableFuture.allOf(client.claim(ONE.withWorker(1)), client.claim(ONE.withWorker(2))));
    assertThat(cluster.received(Request.Claim.class))
        .extracting(Request.Claim::worker)
        .containsExactly(1L, 2L);
  }

  /** Node 1 has the older events and freezes just as it is asked for one. */
  private FakeNode claimFromAFrozenNode(ClaimOptions options) {
    FakeNode frozen = cluster.node(1);
    frozen.oldestAgeMs = 20_000;
    LongStream.of(1, 2).forEach(frozen::offer);
    cluster.node(2).offer(3);
    assertThat(claim(options)).containsExactly(1L);
    frozen.freeze();
    long startMs = cluster.loop.nowMs();
    assertThat(claim(options)).containsExactly(3L);
    assertThat(cluster.loop.nowMs() - startMs).isBetween(100L, 200L);
    return frozen;
  }

  @Test
  void aLateGrantThatNobodyWantsIsReleased() {
    claimFromAFrozenNode(ONE).thaw();
    cluster.loop.pass(100);
    assertThat(cluster.actions).extracting(Action::event).containsExactly(2L);
    assertThat(actionKinds()).containsExactly(Action.Kind.GIVE_BACK);
  }

  @Test
  void aLateGrantNeverGoesToALaterCall() {
    FakeNode frozen = claimFromAFrozenNode(ONE);
    cluster.loop.schedule(100, frozen::thaw);
    assertThat(claim(ONE)).isEmpty();
    assertThat(cluster.actions).extracting(Action::event).containsExactly(2L);
    assertThat(actionKinds()).containsExactly(Action.Kind.GIVE_BACK);
  }

  @Test
  void aGrantThatArrivesAfterItsLeaseIsNeverHandedOut() {
    ClaimOptions brief = ONE.withLease(Duration.ofMillis(500));
    FakeNode frozen = claimFromAFrozenNode(brief);
    cluster.loop.schedule(400, frozen::thaw);
    assertThat(claim(brief)).isEmpty();
    assertThat(actionKinds()).containsExactly(Action.Kind.GIVE_BACK);
  }

  @Test
  void aCancelledCallLosesNoEvent() {
    cluster.node(1).commitMs = 50;
    cluster.node(1).offer(1);
    CompletableFuture<List<Claim>> call = client.claim(ONE);
    cluster.loop.pass(30);
    call.cancel(false);
    cluster.loop.pass(100);
    assertThat(actionKinds()).containsExactly(Action.Kind.GIVE_BACK);
  }

  @Test
  void aSlowNodeIsNoReasonToClaimTwice() {
    cluster.nodes.forEach(node -> node.commitMs = 400);
    cluster.nodes.forEach(node -> node.offer(node.id));
    assertThat(claim(NOW)).hasSize(1);
    assertThat(cluster.received(Request.Claim.class)).hasSize(1);
  }

  @Test
  void nothingToClaimIsToldApartFromNobodyToAsk() {
    cluster.node(0).kill();
    assertThat(claim(NOW)).isEmpty();
    cluster.node(1).freeze();
    long startMs = cluster.loop.nowMs();
    assertThat(claim(NOW)).isEmpty();
    assertThat(cluster.loop.nowMs() - startMs).isLessThanOrEqualTo(200);
    cluster.nodes.forEach(FakeNode::kill);
    assertThatThrownBy(() -> claim(NOW)).hasMessageContaining("NO_MAJORITY");
    assertThatThrownBy(() -> claim(ONE)).hasMessageContaining("NO_MAJORITY");
    cluster.node(3).revive();
    cluster.node(3).offer(9);
    assertThat(claim(ONE)).containsExactly(9L);
  }

  @Test
  void aLongWaitThatEndsWithEveryNodeDownSaysSo() {
    cluster.loop.schedule(1_000, () -> cluster.nodes.forEach(FakeNode::kill));
    assertThatThrownBy(() -> claim(ONE)).hasMessageContaining("NO_MAJORITY");
  }

  @Test
  void aNodeThatOffersButCannotGrantDoesNotMakeTheWorkerSpin() {
    cluster.node(1).offer(1);
    cluster.node(1).script =
        request -> request instanceof Request.Claim ? new Reply.Busy(Answer.NO_MAJORITY, "") : null;
    long startMs = cluster.loop.nowMs();
    assertThat(claim(ONE)).isEmpty();
    assertThat(cluster.loop.nowMs() - startMs).isLessThan(5_200);
    assertThat(cluster.node(1).received).hasSizeLessThan(300);
  }

  @Test
  void refusalsAndBadOptionsFailTheClaim() {
    assertThatThrownBy(() -> claim(ONE.withMax(257))).hasMessageContaining("INVALID");
    assertThatThrownBy(() -> claim(ONE.withLease(Duration.ofMillis(99))))
        .hasMessageContaining("INVALID: a lease in ms must be 100 to 3600000, not 99");
    for (FakeNode node : cluster.nodes) {
      node.script =
          ask -> ask instanceof Request.Watch ? new Reply.Refused(Answer.DENIED, "") : null;
    }
    assertThatThrownBy(() -> claim(ONE)).hasMessageContaining("DENIED");
  }

  private Claim holdWithRenewal() {
    cluster.node(1).offer(1);
    ClaimOptions renewed =
        ONE.withLease(Duration.ofSeconds(3)).withLongestHold(Duration.ofSeconds(10));
    return cluster.loop.await(client.claim(renewed)).get(0);
  }

  @Test
  void renewalStopsAtTheLongestHold() {
    holdWithRenewal();
    cluster.loop.pass(60_000);
    assertThat(actionKinds()).hasSize(9).containsOnly(Action.Kind.RENEW);
  }

  @Test
  void renewalOutlivesAnInvalidKeepAndStopsWithTheClaim() {
    Claim claim = holdWithRenewal();
    assertThat(cluster.loop.await(claim.keep("../x")).answer()).isEqualTo(Answer.INVALID);
    cluster.loop.pass(1_500);
    assertThat(cluster.loop.await(claim.keep("muons")).ok()).isTrue();
    cluster.loop.pass(60_000);
    assertThat(actionKinds()).containsExactly(Action.Kind.RENEW, Action.Kind.KEEP);
  }

  @Test
  void aClaimThatDoesNotWaitIsNotEmptyBecauseAnotherAskedForMoreThanItGot() {
    FakeNode node = cluster.node(1);
    LongStream.range(0, 10).forEach(node::offer);
    node.commitMs = 100;
    node.mostGranted = 2;
    CompletableFuture<List<Claim>> first = client.claim(NOW.withMax(256));
    assertThat(claim(NOW.withMax(256))).hasSize(2);
    assertThat(first.join()).hasSize(2);
  }

  @Test
  void aKeepSavesItsResultAsItWasAtTheCall() {
    byte[] scratch = {1};
    Verdict verdict = Verdict.keep(List.of("muons"), scratch);
    Claim claim = holdWithRenewal();
    CompletableFuture<Outcome> byClaim = claim.keep(List.of("muons"), scratch);
    Action keep = new Action(Action.Kind.KEEP, FakeCluster.RUN, cluster.firstEventOf(2), 9, "");
    CompletableFuture<Outcome> byToken = client.act(keep, scratch, true);
    scratch[0] = 2;
    cluster.loop.await(CompletableFuture.allOf(byClaim, byToken));
    assertThat(verdict.result()).containsExactly(1);
    assertThat(cluster.received(Request.Act.class))
        .hasSize(2)
        .allMatch(act -> act.result(0)[0] == 1);
  }

  @Test
  void aRenewalThatFailsIsRepeatedWhileTheLeaseLasts() {
    cluster.node(1).offer(1);
    cluster.loop.await(client.claim(ClaimOptions.of(Queue.READY).withLease(Duration.ofMinutes(1))));
    cluster.loop.pass(15_000);
    cluster.nodes.forEach(FakeNode::kill);
    cluster.loop.pass(35_000);
    cluster.nodes.forEach(FakeNode::revive);
    cluster.loop.pass(5_000);
    assertThat(actionKinds()).containsExactly(Action.Kind.RENEW);
  }

  @Test
  void renewalOutlivesARefusedKeep() {
    Claim claim = holdWithRenewal();
    cluster.node(1).script =
        request ->
            request instanceof Request.Act act && act.actions().get(0).kind() == Action.Kind.KEEP
                ? FakeCluster.answers(Answer.FULL)
                : null;
    assertThat(cluster.loop.await(claim.keep()).answer()).isEqualTo(Answer.FULL);
    cluster.loop.pass(60_000);
    assertThat(actionKinds()).hasSize(9).containsOnly(Action.Kind.RENEW);
  }

  @Test
  void aCancelledClaimOfOneEventIsGivenBack() {
    long event = cluster.firstEventOf(1);
    cluster.node(1).offer(event);
    client.claim(FakeCluster.RUN, event, ClaimOptions.of(Queue.READY)).cancel(false);
    cluster.loop.pass(60_000);
    assertThat(actionKinds()).containsExactly(Action.Kind.GIVE_BACK);
  }

  @Test
  void aClaimThatIsNeverAnsweredDoesNotHideItsNodesOtherEvents() {
    FakeNode node = cluster.node(1);
    node.offer(1);
    node.script = request -> request instanceof Request.Claim ? FakeNode.SILENCE : null;
    CompletableFuture<List<Claim>> call = client.claim(PATIENT);
    cluster.loop.pass(500);
    assertThat(node.received(Request.Claim.class)).hasSize(1);
    node.ready.clear();
    node.script = request -> null;
    cluster.loop.pass(5_000);
    node.offer(2);
    cluster.loop.pass(5_000);
    assertThat(call).isDone();
  }

  @Test
  void renewalStopsOnceTheTokenIsStale() {
    holdWithRenewal();
    cluster.node(1).script =
        request -> request instanceof Request.Act ? FakeCluster.answers(Answer.STALE_TOKEN) : null;
    cluster.loop.pass(60_000);
    assertThat(cluster.received(Request.Act.class)).hasSize(1);
  }

  @Test
  void oneTurnsActionsShareARequestAndFollowTheOwner() {
    LongStream.range(0, 10).forEach(cluster.node(1)::offer);
    List<Claim> claims = cluster.loop.await(client.claim(ONE.withMax(10)));
    cluster.node(1).kill();
    cluster.elect(1, cluster.node(2));
    List<CompletableFuture<Outcome>> deletes = claims.stream().map(Claim::delete).toList();
    assertThat(deletes).hasSize(10).allMatch(delete -> cluster.loop.await(delete).ok());
    assertThat(cluster.received(Request.Act.class)).hasSize(1);
  }

  @Test
  void aRefusalDoesNotOutlastTheOwnerThatGaveIt() {
    Claim claim = holdWithRenewal();
    FakeNode owner = cluster.node(1);
    owner.script =
        request -> request instanceof Request.Act ? new Reply.Busy(Answer.FULL, "") : null;
    assertThat(cluster.loop.await(claim.delete()).answer()).isEqualTo(Answer.FULL);

    CompletableFuture<Outcome> delete = claim.delete();
    cluster.loop.pass(100);
    cluster.nodes.forEach(node -> node.script = request -> new Reply.Owner(1, 0, ""));
    assertThat(cluster.loop.await(delete).answer()).isEqualTo(Answer.NO_MAJORITY);
  }

  @Test
  void anActionInDoubtEndsUnknown() {
    Claim claim = holdWithRenewal();
    cluster.node(1).freeze();
    assertThat(cluster.loop.await(claim.delete()).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(cluster.loop.await(claim.delete()).answer()).isEqualTo(Answer.NO_MAJORITY);
  }
}
