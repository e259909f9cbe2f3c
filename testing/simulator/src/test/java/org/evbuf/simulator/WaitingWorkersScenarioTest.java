package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.load.CheckedClient;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every worker that waits gets its turn, whatever the others ask for and however near they are. */
class WaitingWorkersScenarioTest {
  private static final int WORKERS_OF_A_KIND = 3;
  private static final int BURSTS = 20;

  /** A worker that asks for one event gets one in its turn, so more are left over then. */
  @ParameterizedTest
  @CsvSource({
    "32, 0, 16, 500, 25",
    "32, 3, 64, 1000, 25",
    "32, 0, 16, 4000, 25",
    "1, 3, 4, 500, 50"
  })
  void workersThatAskForMuchAndFinishNothingStarveNobody(
      int healthyMax, int healthyLagMs, int burstEvents, int burstEveryMs, int maxLeftPercent) {
    Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(burstEvents));
    int[] finished = new int[WORKERS_OF_A_KIND];
    for (int i = 0; i < WORKERS_OF_A_KIND; i++) {
      int nth = i;
      keepClaiming(scenario.simulation.newClient(Role.WORKER), 256, claim -> {});
      CheckedClient healthy = scenario.simulation.newClient(Role.WORKER);
      scenario.simulation.network().lag(healthy.host(), healthyLagMs);
      keepClaiming(
          healthy,
          healthyMax,
          claim -> healthy.act(claim, Action.Kind.DELETE).onValue(done -> finished[nth]++));
    }
    scenario.pass(1_000);

    int events = 0;
    for (int burst = 0; burst < BURSTS; burst++) {
      for (int i = 0; i < burstEvents; i++) {
        scenario.readout.put(Scenario.key(events++, 0), new byte[8]);
      }
      scenario.pass(burstEveryMs);
    }

    assertThat(scenario.simulation.checker().unfinished().size())
        .isLessThan(events * maxLeftPercent / 100);
    assertThat(finished).doesNotContain(0);
    scenario.simulation.awaitFinished();
  }

  private static void keepClaiming(CheckedClient worker, int max, Consumer<Claim> filter) {
    ClaimOptions options =
        Scenario.options(Queue.READY).withMax(max).withWait(Duration.ofSeconds(30));
    worker
        .claim(options)
        .onValue((List<Claim> claims) -> claims.forEach(filter))
        .onEnd(answer -> keepClaiming(worker, max, filter));
  }
}
