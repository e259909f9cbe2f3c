package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.client.Admin;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator's new clients, when all nodes but one seed have lost power. */
class SilentMajorityScenarioTest {
  /** Each asks the nodes in an order of its own. */
  private static final int CLIENTS = 8;

  private final Scenario scenario = new Scenario(16, RunSettings.of(1));
  private final SimNode survivor = scenario.cluster.nodes().get(0);

  @BeforeEach
  void cutPower() {
    scenario.pass(3_000);
    scenario.cluster.nodes().stream().skip(1).forEach(SimNode::cutPower);
    scenario.pass(5_000);
  }

  @Test
  void theStatusShowsTheSurvivor() {
    for (int client = 0; client < CLIENTS; client++) {
      assertThat(scenario.await(newAdmin().status()).nodes()).hasSize(1);
    }
  }

  @Test
  void aSurveyFindsIt() {
    for (int client = 0; client < CLIENTS; client++) {
      assertThat(scenario.await(newAdmin().survey()).reports()).hasSize(1);
    }
  }

  @Test
  void itSalvagesEveryGroup() {
    survivor
        .map()
        .groups()
        .forEach(
            group -> SalvageScenarioTest.salvageIfStopped(scenario, group.id(), List.of(survivor)));
  }

  private Admin newAdmin() {
    return scenario.simulation.newClient(Role.OPERATOR).unchecked().admin();
  }
}
