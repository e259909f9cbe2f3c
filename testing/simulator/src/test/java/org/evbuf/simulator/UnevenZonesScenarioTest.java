package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.junit.jupiter.api.Test;

/** One zone may hold most seeds and half the nodes, and still be a minority of every group. */
class UnevenZonesScenarioTest {
  @Test
  void aNewClientPutsWhileTheLargestZoneIsDead() {
    Scenario scenario = new Scenario(6, RunSettings.of(1));
    List<SimNode> largest = scenario.cluster.nodes().subList(1, 4);
    for (SimNode node : largest) {
      node.kill();
      node.setZone("largest");
      node.start();
      scenario.pass(20_000);
    }
    largest.forEach(SimNode::kill);
    scenario.pass(3_000);

    CheckedClient readout = scenario.simulation.newClient(Role.READOUT);

    assertThat(scenario.simulation.await(readout.put(Scenario.key(0, 0), new byte[1])).answer())
        .isEqualTo(Answer.SAVED);
  }
}
