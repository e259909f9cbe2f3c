package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.api.Test;

/** A run's stages need their reserves on every replica, before it can take a put. */
class NewRunRoomScenarioTest {
  @Test
  void garbageMakesWayForThem() {
    Simulation simulation = new Simulation(1, Layout.of(3, 6), null);
    Scenario scenario =
        new Scenario(simulation, RunSettings.of(1).withRangeWidth(1).withRetryWindowMs(500));
    EvbufClient client = simulation.operator().unchecked();
    for (long event = 0; event < 800; event++) {
      scenario.await(client.put(RUN, event, 0, new byte[2_000]));
      Claim claim = scenario.await(client.claim(Scenario.options(Queue.READY))).get(0);
      scenario.await(event % 5 == 0 ? claim.keep() : claim.delete());
    }
    scenario.pass(5_000);
    assertThat(scenario.await(client.busy()).busy()).isFalse();

    List<String> stages = List.of("a", "b", "c", "d", "e", "f", "g", "h");
    scenario.await(client.admin().openRun(RUN + 1, RunSettings.of(1).withStages(stages)));
    assertThat(scenario.await(client.put(RUN + 1, 0, 0, new byte[1])).answer())
        .isEqualTo(Answer.SAVED);
  }
}
