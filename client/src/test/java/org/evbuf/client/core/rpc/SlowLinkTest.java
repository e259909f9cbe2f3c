package org.evbuf.client.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Queue;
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
    for (int ms = 0; ms < 7_000; ms += 10) {
      owner.sentBytes++;
      cluster.loop.pass(10);
    }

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
}
