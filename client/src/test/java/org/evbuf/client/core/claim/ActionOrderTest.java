package org.evbuf.client.core.claim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Outcome;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** A delete that overtook a keep would destroy the event. */
class ActionOrderTest {
  private final FakeCluster cluster = new FakeCluster(5);
  private final FakeNode owner = cluster.node(1);
  private final EvbufClient client = cluster.client();

  @Test
  void aFailoverDoesNotReverseAKeepAndADelete() {
    Claim claim = claim(1);
    owner.freeze();
    CompletableFuture<Outcome> keep = claim.keep();
    cluster.loop.pass(20);
    CompletableFuture<Outcome> delete = claim.delete();
    cluster.loop.pass(20);
    owner.kill();
    cluster.loop.pass(50);
    cluster.elect(1, cluster.node(2));
    cluster.loop.await(CompletableFuture.allOf(keep, delete));
    assertThat(applied()).containsExactly(Action.Kind.KEEP, Action.Kind.DELETE);
  }

  @Test
  void aKeepThatWaitsForRoomHoldsUpOnlyTheEndOfItsOwnClaim() {
    Claim claim = claim(1);
    Claim other = claim(2);
    refuseKeeps();
    CompletableFuture<Outcome> keep = claim.keep();
    cluster.loop.pass(20);
    CompletableFuture<Outcome> delete = claim.delete();
    assertThat(cluster.loop.await(claim.renew()).ok()).isTrue();
    assertThat(cluster.loop.await(other.release()).ok()).isTrue();
    owner.script = request -> null;
    cluster.loop.await(CompletableFuture.allOf(keep, delete));
    assertThat(applied())
        .containsExactly(
            Action.Kind.RENEW, Action.Kind.RELEASE, Action.Kind.KEEP, Action.Kind.DELETE);
  }

  @Test
  void anActionThatHasWaitedOutItsDeadlineBehindAKeepIsToldWhy() {
    Claim claim = claim(1);
    refuseKeeps();
    List<CompletableFuture<Outcome>> calls = List.of(claim.keep(), claim.delete());
    assertThat(calls).allMatch(call -> cluster.loop.await(call).answer() == Answer.FULL);
    assertThat(applied()).isEmpty();
  }

  @Test
  void aKeepByTokenIsNotOvertakenWhileItsRunIsLookedUp() {
    hideTheRun();
    Claim claim = claim(1);
    CompletableFuture<Outcome> keep = keepByToken(claim);
    CompletableFuture<Outcome> delete = claim.delete();
    cluster.loop.pass(500);
    assertThat(keep).isNotDone();
    cluster.nodes.forEach(node -> node.script = request -> null);
    cluster.loop.await(CompletableFuture.allOf(keep, delete));
    assertThat(applied()).containsExactly(Action.Kind.KEEP, Action.Kind.DELETE);
  }

  @Test
  void aLookupThatFailsLetsTheNextActionGo() {
    hideTheRun();
    Claim claim = claim(1);
    CompletableFuture<Outcome> keep = keepByToken(claim);
    cluster.loop.pass(1_000);
    CompletableFuture<Outcome> release = claim.release();
    assertThat(cluster.loop.await(keep).answer()).isEqualTo(Answer.NO_MAJORITY);
    assertThat(cluster.loop.await(release).ok()).isTrue();
    assertThat(applied()).containsExactly(Action.Kind.RELEASE);
  }

  private CompletableFuture<Outcome> keepByToken(Claim claim) {
    return client.act(new Action(Action.Kind.KEEP, claim.run(), claim.event(), claim.token(), ""));
  }

  /** Nodes give a map from before the run, and the controller has no majority. */
  private void hideTheRun() {
    ClusterMap map = cluster.map;
    ClusterMap older =
        new ClusterMap(
            map.clusterId(),
            map.version() - 1,
            map.shape(),
            map.nodes(),
            map.groups(),
            map.groupLists(),
            List.of());
    for (FakeNode node : cluster.nodes) {
      node.script =
          request ->
              request instanceof Request.FetchMap
                  ? new Reply.Map(ClusterMap.CODEC.encode(older))
                  : request instanceof Request.FetchLatestMap
                      ? new Reply.Busy(Answer.NO_MAJORITY, "")
                      : null;
    }
  }

  private void refuseKeeps() {
    owner.script =
        request ->
            request instanceof Request.Act act && act.actions().get(0).kind() == Action.Kind.KEEP
                ? new Reply.Busy(Answer.FULL, "")
                : null;
  }

  private Claim claim(long event) {
    owner.offer(event);
    ClaimOptions options =
        ClaimOptions.of(Queue.READY).withLease(Duration.ofMinutes(1)).withManualRenewal();
    return cluster.loop.await(client.claim(options)).get(0);
  }

  private List<Action.Kind> applied() {
    return cluster.actions.stream().map(Action::kind).toList();
  }
}
