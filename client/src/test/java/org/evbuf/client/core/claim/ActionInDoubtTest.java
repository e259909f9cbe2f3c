package org.evbuf.client.core.claim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.Outcome;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first send of an action is in doubt, and the owner answers the second. */
class ActionInDoubtTest {
  private final FakeCluster cluster = new FakeCluster(5);

  @ParameterizedTest
  @CsvSource({
    "RELEASE, STALE_TOKEN, UNKNOWN",
    "RENEW, STALE_TOKEN, UNKNOWN",
    "RENEW, OK, OK",
    "DELETE, STALE_TOKEN, STALE_TOKEN",
    "DELETE, FINISHED, FINISHED",
    "KEEP, FINISHED, FINISHED"
  })
  void itIsRefusedOnlyIfTheRefusalHoldsForBothSends(Action.Kind kind, Answer second, Answer end) {
    cluster.node(1).offer(1);
    ClaimOptions options = ClaimOptions.of(Queue.READY).withManualRenewal();
    Claim claim = cluster.loop.await(cluster.client().claim(options)).get(0);
    int[] sends = {0};
    cluster.node(1).script =
        request ->
            !(request instanceof Request.Act)
                ? null
                : sends[0]++ == 0 ? new Reply.InDoubt() : FakeCluster.answers(second);

    assertThat(cluster.loop.await(act(claim, kind)).answer()).isEqualTo(end);
    assertThat(cluster.loop.await(act(claim, kind)).answer()).as("a new call").isEqualTo(second);
  }

  private static CompletableFuture<Outcome> act(Claim claim, Action.Kind kind) {
    return switch (kind) {
      case RENEW -> claim.renew();
      case RELEASE, GIVE_BACK -> claim.release();
      case DELETE -> claim.delete();
      case PASS -> claim.pass("", new byte[0]);
      case KEEP -> claim.keep();
    };
  }
}
