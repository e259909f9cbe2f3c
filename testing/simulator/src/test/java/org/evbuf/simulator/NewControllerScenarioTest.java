package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

/** An order reaches a controller that has yet to hear which nodes are up. */
class NewControllerScenarioTest {
  private final Scenario scenario = new Scenario(4, RunSettings.of(1));
  private final SimNode controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();

  @Test
  void aDrainCountsNoDeadNodeAmongTheZonesThatAreLeft() {
    controller.kill();

    assertThat(drainAnother()).isEqualTo(Answer.INVALID);
    assertThat(scenario.cluster.map().nodes()).noneMatch(ClusterMap.Node::draining);
  }

  @Test
  void aDrainWaitsForTheReportsOfThoseThatAreUp() {
    controller.kill();
    scenario.simulation.timeline().afterMs(1_000, controller::start);

    assertThat(drainAnother()).isEqualTo(Answer.OK);
  }

  private Answer drainAnother() {
    scenario.awaitThat(
        "another node is the controller",
        () -> scenario.cluster.ownerOf(ClusterMap.CONTROLLER).isPresent());
    long id = scenario.cluster.upNodes().get(0).report().id();
    return scenario
        .simulation
        .await(scenario.simulation.operator().admin("drain", admin -> admin.drain(id, true)))
        .answer();
  }
}
