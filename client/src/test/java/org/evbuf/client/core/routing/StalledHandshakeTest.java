package org.evbuf.client.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.client.core.FakeCluster;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** Node 3 owns group 3 and its peers hear it, but a client's link to it never opens. */
class StalledHandshakeTest {
  private final FakeCluster cluster = new FakeCluster(5);

  @Test
  void aDialWithNoAnswerLeadsToADetour() {
    cluster.node(3).freeze();
    assertThatAPutAsksForADetourInTime();
  }

  @Test
  void soDoesAnExchangeOfKeysThatStalls() {
    cluster.node(3).handshakeMs = 60_000;
    assertThatAPutAsksForADetourInTime();
  }

  private void assertThatAPutAsksForADetourInTime() {
    cluster.nodes.forEach(
        node ->
            node.script =
                request ->
                    request instanceof Request.Hears
                        ? new Reply.Count(1)
                        : request instanceof Request.Forward ? new Reply.Done() : null);

    cluster.loop.await(
        cluster.client().put(FakeCluster.RUN, cluster.firstEventOf(3), 0, new byte[1]));

    assertThat(cluster.received(Request.Forward.class)).isNotEmpty();
  }
}
