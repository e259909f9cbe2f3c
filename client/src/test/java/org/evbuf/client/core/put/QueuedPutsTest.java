package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a client asks about a late put, at a node that also owns another group. */
class QueuedPutsTest extends PutFixture {
  private final long other = cluster.firstEventOf(GROUP + 1);

  @BeforeEach
  void giveTheOwnerASecondGroup() {
    cluster.elect(GROUP + 1, owner);
    loop.await(putTaking(0, other));
    owner.received.clear();
  }

  private CompletableFuture<PutResult> putTaking(long ms, long number) {
    owner.commitMs = ms;
    CompletableFuture<PutResult> result = client.put(RUN, number, 0, new byte[1]);
    loop.pass(60);
    return result;
  }

  private boolean askedAboutGroup() {
    return owner.received(Request.Locate.class).contains(new Request.Locate(GROUP));
  }

  @Test
  void aPutThatWaitsItsTurnRaisesNoQuestion() {
    CompletableFuture<PutResult> earlier = putTaking(460, other);
    assertThat(loop.await(putTaking(800, event)).saved()).isTrue();
    assertThat(earlier).isDone();
    assertThat(askedAboutGroup()).isFalse();
  }

  @Test
  void aPutIsAskedAboutOnceTheQueueBeforeItHasGone() {
    CompletableFuture<PutResult> earlier = putTaking(460, other);
    CompletableFuture<PutResult> stuck = putTaking(10_000, event);
    loop.await(earlier);
    loop.pass(550);
    assertThat(stuck).isNotDone();
    assertThat(askedAboutGroup()).isTrue();
  }

  @Test
  void answersToLaterPutsDelayNoQuestion() {
    CompletableFuture<PutResult> stuck = putTaking(10_000, event);
    loop.await(putTaking(340, other));
    loop.pass(150);
    assertThat(stuck).isNotDone();
    assertThat(askedAboutGroup()).isTrue();
  }
}
