package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Outcome;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;

/**
 * A burst uses up an owner's credit for a moment, beside another run that could use the workers.
 */
class ResultBurstScenarioTest {
  private static final RunSettings STAGED =
      RunSettings.of(1).withRangeWidth(1_000).withStages(List.of("a", "b"));

  private Scenario scenario;
  private EvbufClient client;

  @Test
  void passesThatFitTheirShareGetNoFullDuringABurstOfPuts() {
    List<Claim> claims = startWithClaims(STAGED.withMaxFillPercent(20), 40);
    List<EvbufClient> readouts =
        Stream.generate(() -> scenario.simulation.newClient(Role.READOUT).unchecked())
            .limit(24)
            .toList();
    readouts.forEach(readout -> scenario.await(readout.prepare(RUN)));
    long event = claims.size();
    for (EvbufClient readout : readouts) {
      readout.put(RUN, event++, 0, new byte[8_000], result -> {});
    }
    scenario.pass(20);
    assertThatAllPass(claims);
  }

  @Test
  void norDoesABurstOfTheirOwn() {
    assertThatAllPass(startWithClaims(STAGED.withMaxFillPercent(20), 150));
  }

  @Test
  void norOneOfARunWithoutAShare() {
    assertThatAllPass(startWithClaims(STAGED, 300));
  }

  private List<Claim> startWithClaims(RunSettings settings, int events) {
    scenario = new Scenario(3, settings);
    scenario.simulation.insist(
        () -> scenario.simulation.operator().openRun(RUN + 1, RunSettings.of(1).withRangeWidth(1)));
    client = scenario.simulation.operator().unchecked();
    for (int event = 0; event < 12; event++) {
      scenario.await(client.put(RUN + 1, event, 0, new byte[1]));
    }
    ClaimOptions options = Scenario.options(Queue.READY).withLease(Duration.ofMinutes(5));
    List<Claim> claims = new ArrayList<>();
    for (int event = 0; event < events; event++) {
      assertThat(scenario.await(client.put(RUN, event, 0, new byte[1])).saved()).isTrue();
      claims.add(scenario.await(client.claim(RUN, event, options)).orElseThrow());
    }
    scenario.pass(1_000);
    return claims;
  }

  private void assertThatAllPass(List<Claim> claims) {
    List<CompletableFuture<Outcome>> passes = new ArrayList<>();
    for (Claim claim : claims) {
      passes.add(claim.pass("b", new byte[900]));
      if (passes.size() % 40 == 0) {
        scenario.pass(1);
      }
    }
    assertThat(passes.stream().map(pass -> scenario.await(pass).answer()).distinct())
        .containsExactly(Answer.OK);
  }
}
