package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

/** The status and the metrics' targets leave out a node that the map has as retired. */
class UndoneDrainScenarioTest {
  private final Scenario scenario = new Scenario(4, RunSettings.of(1));

  @Test
  void aStoppedNodeIsLookedForOnceItsDrainIsUndone() {
    SimNode node = scenario.cluster.nodes().get(3);
    long id = node.report().id();
    drain(id, true);
    scenario.pass(20_000);
    node.kill();
    scenario.awaitThat("it counts as taken away", () -> isRetired(id));

    drain(id, false);

    assertThat(isRetired(id)).isFalse();
  }

  private boolean isRetired(long node) {
    return scenario.cluster.map().node(node).orElseThrow().retired();
  }

  private void drain(long node, boolean draining) {
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(node, draining)));
  }
}
