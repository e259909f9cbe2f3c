package org.evbuf.client.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** What one node says of the client's credentials, or of its cluster, is not the last word. */
class OneBadNodeTest {
  private static final int CLIENTS = 10;
  private static final Reply WRONG_CLUSTER = new Reply.Refused(Answer.WRONG_CLUSTER, "another");

  private final FakeCluster cluster = new FakeCluster(5);

  @Test
  void aSeedAndFormerOwnerThatDeniesTheClientIsOnlyDown() {
    cluster.node(1).denies = true;
    cluster.elect(1, cluster.node(2));
    for (int i = 0; i < CLIENTS; i++) {
      assertThat(put(cluster.client(), 1).answer()).isEqualTo(Answer.SAVED);
    }
  }

  @Test
  void claimsWaitOnPastANodeThatDeniesTheClient() {
    cluster.node(4).denies = true;
    CompletableFuture<List<Claim>> claim =
        cluster.client().claim(ClaimOptions.of(Queue.READY).withWait(Duration.ofSeconds(20)));
    cluster.loop.pass(3_000);
    cluster.node(1).offer(1);
    assertThat(cluster.loop.await(claim)).hasSize(1);
  }

  @Test
  void oneNodesDenialIsNotFinalWhileTheOthersAreDown() {
    cluster.nodes.forEach(FakeNode::kill);
    cluster.node(0).revive();
    cluster.node(0).denies = true;
    assertThat(put(cluster.client(), 1).answer()).isEqualTo(Answer.NO_MAJORITY);
  }

  @Test
  void theDenialOfAllThatAnswerIsFinalAtOnce() {
    cluster.nodes.forEach(node -> node.denies = true);
    cluster.node(0).kill();
    long startMs = cluster.loop.nowMs();
    assertThat(put(cluster.client(), 1).answer()).isEqualTo(Answer.DENIED);
    assertThat(cluster.loop.nowMs() - startMs).isLessThan(500);
  }

  @Test
  void aNewClientFollowsMostSeedsThoughAnotherAnswersFirst() {
    serveFormerCluster(cluster.node(0));
    cluster.node(1).handshakeMs = 300;
    cluster.node(2).handshakeMs = 300;
    for (int i = 0; i < CLIENTS; i++) {
      assertThat(cluster.loop.await(cluster.client().admin().map()).clusterId())
          .isEqualTo(cluster.map.clusterId());
    }
  }

  @Test
  void seedsThatAreEvenlySplitAreNamed() {
    serveFormerCluster(cluster.node(0));
    cluster.node(1).kill();
    PutResult result = put(cluster.client(), 2);
    assertThat(result.answer()).isEqualTo(Answer.NO_MAJORITY);
    assertThat(result.message()).contains(cluster.node(0).address, cluster.node(2).address);
  }

  @Test
  void anIdleClientPutsNothingIntoNodesThatMissedTheFormingAnew() {
    assertIdleClientNoticesNewCluster(cluster.nodes);
  }

  @Test
  void norIntoNodesThatHungThroughIt() {
    assertIdleClientNoticesNewCluster(cluster.nodes.subList(0, 3));
  }

  @Test
  void norIfItsSeedsWentAwayInSilence() {
    assertIdleClientNoticesNewCluster(List.of());
  }

  @Test
  void anIdleClientsFirstClaimAfterARestartOfAllNodesFindsTheirEvents() {
    EvbufClient client = cluster.client();
    ClaimOptions now = ClaimOptions.of(Queue.READY).withWait(Duration.ZERO);
    assertThat(cluster.loop.await(client.claim(now))).isEmpty();
    cluster.nodes.forEach(FakeNode::breakLinks);
    cluster.loop.pass(5_000);
    cluster.nodes.forEach(node -> node.handshakeMs = 30);
    cluster.node(1).offer(1);
    assertThat(cluster.loop.await(client.claim(now))).hasSize(1);
  }

  private void assertIdleClientNoticesNewCluster(List<FakeNode> closingLinks) {
    EvbufClient client = cluster.client();
    assertThat(put(client, 3).answer()).isEqualTo(Answer.SAVED);
    closingLinks.forEach(FakeNode::breakLinks);
    cluster.loop.pass(5_000);
    for (FakeNode seed : List.of(cluster.node(0), cluster.node(1))) {
      seed.script = request -> WRONG_CLUSTER;
      seed.handshakeMs = 300;
    }
    assertThat(put(client, 3).answer()).isEqualTo(Answer.WRONG_CLUSTER);
    assertThat(cluster.received(Request.Put.class)).hasSize(1);
  }

  private void serveFormerCluster(FakeNode node) {
    ClusterMap map = cluster.map;
    ClusterMap former =
        new ClusterMap(
            8, 100, map.shape(), map.nodes(), map.groups(), map.groupLists(), map.runs());
    node.script =
        request ->
            request instanceof Request.FetchMap fetch && fetch.knownVersion() == 0
                ? new Reply.Map(ClusterMap.CODEC.encode(former))
                : WRONG_CLUSTER;
  }

  private PutResult put(EvbufClient client, int group) {
    return cluster.loop.await(
        client.put(FakeCluster.RUN, cluster.firstEventOf(group), 0, new byte[1]));
  }
}
