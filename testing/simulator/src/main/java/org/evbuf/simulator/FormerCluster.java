package org.evbuf.simulator;

import static org.evbuf.simulator.world.Violation.Rule.INTERNAL;
import static org.evbuf.simulator.world.Violation.Rule.ONE_FENCED_CLAIM;
import static org.evbuf.simulator.world.Violation.Rule.READS_SEE_ALL_SAVED;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Outcome;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.world.Violation;

/**
 * A cluster is emptied and formed anew at the same addresses, and takes the same run and events
 * again. Neither the client nor the tokens of the first may have any effect on the second.
 */
final class FormerCluster {
  private static final long RUN = 999;
  private static final int EVENTS = 6;
  private static final byte[] VALUE = {1, 2, 3};
  private static final ClaimOptions CLAIM =
      ClaimOptions.of(Queue.READY).withLease(Duration.ofMinutes(5)).withManualRenewal();

  private final Simulation simulation;

  FormerCluster(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Takes a founded cluster, and leaves a new one that holds no events. */
  void play() {
    EvbufClient former = fill();
    List<Claim> formerClaims = claimAll(former);
    simulation.formAnew();
    EvbufClient current = fill();

    requireRefusal("a get", answerTo(former.get(RUN, 0, 0), found -> Answer.OK));
    requireRefusal("a put", answerTo(former.put(RUN, EVENTS, 0, VALUE), PutResult::answer));
    requireRefusal("a claim", answerTo(former.claim(CLAIM), claims -> Answer.OK));
    requireRefusal("a status", answerTo(former.admin().status(), status -> Answer.OK));

    List<Claim> claims = claimAll(current);
    for (Claim old : formerClaims) {
      requireRefusal("a delete", answerTo(old.delete(), Outcome::answer));
      Action delete = new Action(Action.Kind.DELETE, RUN, old.event(), old.token(), "");
      Answer answer = await(current.act(delete)).answer();
      if (answer != Answer.STALE_TOKEN) {
        throw new Violation(ONE_FENCED_CLAIM, "a former cluster's token got %s", answer);
      }
    }
    for (Claim claim : claims) {
      require(await(claim.delete()).answer() == Answer.OK, "the current token was refused");
    }
    await(current.admin().closeRun(RUN));
    former.close();
    current.close();
  }

  private EvbufClient fill() {
    simulation.awaitFullCopies();
    EvbufClient client = simulation.newClient(Role.OPERATOR, 30_000).unchecked();
    await(client.admin().openRun(RUN, RunSettings.of(1).withRangeWidth(1)));
    for (int event = 0; event < EVENTS; event++) {
      require(await(client.put(RUN, event, 0, VALUE)).answer() == Answer.SAVED, "a put failed");
    }
    return client;
  }

  private List<Claim> claimAll(EvbufClient client) {
    List<Claim> claims = new ArrayList<>();
    while (claims.size() < EVENTS) {
      require(claims.addAll(await(client.claim(CLAIM))), "a saved event was never offered");
    }
    return claims;
  }

  private <T> Answer answerTo(CompletableFuture<T> call, Function<T, Answer> answerOf) {
    return await(call.thenApply(answerOf).exceptionally(e -> EvbufException.of(e).answer()));
  }

  private <T> T await(CompletableFuture<T> call) {
    simulation.demand(call::isDone, INTERNAL, () -> "a call never ended");
    return call.join();
  }

  private static void requireRefusal(String call, Answer answer) {
    if (answer != Answer.WRONG_CLUSTER) {
      throw new Violation(
          READS_SEE_ALL_SAVED, "%s by a former cluster's client got %s", call, answer);
    }
  }

  private static void require(boolean condition, String complaint) {
    if (!condition) {
      throw new Violation(INTERNAL, "%s", complaint);
    }
  }
}
