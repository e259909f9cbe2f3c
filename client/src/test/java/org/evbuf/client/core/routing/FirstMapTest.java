package org.evbuf.client.core.routing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.junit.jupiter.api.Test;

/** Who is blamed when a new client gets no map in time. */
class FirstMapTest {
  private final FakeCluster cluster = new FakeCluster(3);

  @Test
  void aClientThatFrozeSaysSo() {
    CompletableFuture<?> map = cluster.client().admin().map();
    cluster.loop.pass(0);
    cluster.nodes.forEach(FakeNode::freeze);
    cluster.loop.freeze(6_000);
    assertThatThrownBy(() -> cluster.loop.await(map))
        .hasMessageContaining("(none answered, but this client was itself held up for 5900 ms)");
  }

  @Test
  void oneThatListenedNamesASilentNode() {
    cluster.nodes.forEach(FakeNode::freeze);
    assertThatThrownBy(() -> cluster.loop.await(cluster.client().admin().map()))
        .hasMessageContaining("it was silent")
        .hasMessageNotContaining("held up");
  }
}
