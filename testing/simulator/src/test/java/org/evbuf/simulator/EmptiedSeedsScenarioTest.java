package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

class EmptiedSeedsScenarioTest {
  private final Scenario scenario = new Scenario(6, RunSettings.of(1));

  @Test
  void theLastSeedRejoinsOnAnEmptyDiskAndLeadsNewClientsToTheCluster() {
    List<SimNode> seeds = scenario.cluster.nodes().subList(0, scenario.cluster.seeds().size());
    for (SimNode seed : seeds) {
      seed.kill();
      scenario.pass(20_000);
      scenario.simulation.awaitFullCopies();
    }
    SimNode emptied = seeds.get(0);
    emptied.disk().wipe();
    emptied.start();
    scenario.pass(10_000);

    assertThat(emptied.report().clusterId()).isEqualTo(scenario.cluster.map().clusterId());
    assertThat(
            scenario
                .simulation
                .await(
                    scenario
                        .simulation
                        .newClient(Role.READOUT)
                        .put(Scenario.key(1, 0), new byte[1]))
                .answer())
        .isEqualTo(Answer.SAVED);
  }
}
