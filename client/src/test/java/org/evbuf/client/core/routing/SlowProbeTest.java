package org.evbuf.client.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** Node 3 owns group 3, and a client reaches it only through a peer. */
class SlowProbeTest {
  private final FakeCluster cluster = new FakeCluster(5);
  private final FakeNode owner = cluster.node(3);
  private boolean probesAreSlow;

  @Test
  void aDetourThatCarriesItsProbeIsTaken() {
    assertThat(put()).isEqualTo(Answer.SAVED);
  }

  @Test
  void soIsOneOnWhichASignOfLifeComesFirst() {
    probesAreSlow = true;

    assertThat(put()).isEqualTo(Answer.SAVED);
  }

  private Answer put() {
    owner.freeze();
    cluster.nodes.forEach(peer -> peer.script = request -> passOn(peer, request));
    long event = cluster.firstEventOf(3);
    return cluster
        .loop
        .await(cluster.client().put(FakeCluster.RUN, event, 0, new byte[1]))
        .answer();
  }

  private Reply passOn(FakeNode peer, Request request) {
    if (request instanceof Request.Hears) {
      return new Reply.Count(1);
    } else if (request instanceof Request.Forward) {
      return new Reply.Owner(1, owner.id, owner.address);
    } else if (request instanceof Request.Put || request instanceof Request.Compare) {
      return new Reply.Answers(new byte[] {Answer.SAVED.code()}, 0, "");
    } else if (request instanceof Request.Probe && probesAreSlow) {
      peer.showLife();
    }
    return null;
  }
}
