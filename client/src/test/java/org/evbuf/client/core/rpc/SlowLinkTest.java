package org.evbuf.client.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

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
}
