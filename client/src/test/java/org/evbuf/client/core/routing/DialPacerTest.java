package org.evbuf.client.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Outcome;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Action;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Readouts that put without {@code prepare}, on 200 nodes that each own one group. */
@Tag("slow")
class DialPacerTest {
  private static final int NODES = 200;

  private final FakeCluster cluster = new FakeCluster(NODES);
  private final List<PutResult> results = new ArrayList<>();

  @Test
  void theFirstPutGoesAtOnceAndTheOtherNodesAreDialledAfterIt() {
    cluster.client().put(RUN, 0, 0, new byte[1], results::add);
    cluster.loop.pass(10);
    assertThat(results).singleElement().matches(PutResult::saved);
    assertThat(cluster.nodes).filteredOn(FakeNode::linked).hasSizeLessThan(NODES / 4);

    cluster.loop.pass(200);
    assertThat(cluster.nodes).allMatch(node -> node.dials == 1);
  }

  @Test
  void putsForEveryNodeBeginOnlyAFewHandshakes() {
    cluster.nodes.subList(3, NODES).forEach(node -> node.handshakeMs = 100);
    putRanges(List.of(cluster.client()), 0);
    cluster.loop.pass(50);
    assertThat(cluster.nodes)
        .filteredOn(node -> node.handshakeMs > 0 && node.linked())
        .hasSize(DialPacer.MAX_HANDSHAKES);

    cluster.loop.pass(2_000);
    assertThat(results).hasSize(NODES).allMatch(PutResult::saved);
  }

  @Test
  void manyReadoutsLoseNoPutThoughEachNodeNeedsSecondsForTheirHandshakes() {
    cluster.nodes.subList(3, NODES).forEach(node -> node.handshakeMs = 30);
    putRanges(Stream.generate(cluster::client).limit(100).toList(), 3);
    cluster.loop.pass(6_000);

    assertThat(results.stream().filter(PutResult::saved).count()).isEqualTo(100 * NODES);
    assertThat(cluster.nodes.stream().mapToInt(node -> node.dials).sum())
        .as("few handshakes are begun again")
        .isLessThan(110 * NODES);
  }

  @Test
  void aClientThatHasLostAllItsLinksBeginsOnlyAFewHandshakes() {
    List<EvbufClient> readout = List.of(cluster.client());
    putRanges(readout, 0);
    cluster.loop.pass(2_000);
    List<FakeNode> slow = cluster.nodes.subList(3, NODES);
    slow.forEach(node -> node.handshakeMs = 1_000);
    slow.forEach(FakeNode::breakLinks);
    cluster.loop.pass(50);

    putRanges(readout, 0);
    cluster.loop.pass(500);

    assertThat(slow)
        .filteredOn(FakeNode::linked)
        .hasSizeLessThanOrEqualTo(DialPacer.MAX_HANDSHAKES);

    cluster.loop.pass(5_000);
    assertThat(results).hasSize(2 * NODES).allMatch(PutResult::saved);
  }

  @Test
  void aSlowHandshakeIsNotBegunAgain() {
    FakeNode slow = cluster.node(NODES / 2);
    slow.handshakeMs = 3_000;
    cluster.client().put(RUN, cluster.firstEventOf(NODES / 2), 0, new byte[1], results::add);
    cluster.loop.pass(4_000);

    assertThat(slow.dials).isOne();
    assertThat(results).singleElement().matches(PutResult::saved);
  }

  @Test
  void silentNodesInEverySlotDoNotFailThePutsToOthers() {
    List<FakeNode> silent = cluster.nodes.subList(NODES / 2, NODES);
    silent.forEach(FakeNode::freeze);
    putRanges(List.of(cluster.client()), 0);
    cluster.loop.pass(3_000);

    assertThat(results).hasSize(NODES - silent.size()).allMatch(PutResult::saved);
  }

  @Test
  void aRenewalFollowsAHandoverWithoutWaitingForASlot() {
    EvbufClient client = cluster.client();
    Action renewal = new Action(Action.Kind.RENEW, RUN, cluster.firstEventOf(1), 1, "");
    cluster.loop.await(client.act(renewal));
    cluster.nodes.subList(NODES / 2, NODES - 1).forEach(FakeNode::freeze);
    for (int group = NODES / 2 + 5; group < NODES - 5; group++) {
      client.get(RUN, cluster.firstEventOf(group), 0).getNow(null);
    }
    cluster.loop.pass(10);
    cluster.elect(1, cluster.node(NODES / 4));
    CompletableFuture<Outcome> renewed = client.act(renewal);
    cluster.loop.pass(50);
    assertThat(renewed).isCompletedWithValueMatching(Outcome::ok);
  }

  /** Each readout puts one fragment to each group, all in the same order. */
  private void putRanges(List<EvbufClient> readouts, int gapMs) {
    for (long range = 0; range < NODES; range++) {
      for (int i = 0; i < readouts.size(); i++) {
        long event = range * FakeCluster.RANGE_WIDTH + i / 4;
        readouts.get(i).put(RUN, event, i % 4, new byte[1], results::add);
      }
      cluster.loop.pass(gapMs);
    }
  }
}
