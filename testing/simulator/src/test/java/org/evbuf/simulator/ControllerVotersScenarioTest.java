package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Two dead nodes are a minority of five or more, and should leave the controller a majority. */
class ControllerVotersScenarioTest {
  @Test
  void theControllerOfSevenNodesOutlivesTwo() {
    assertThat(outlivesTwoOfItsMembers(7)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/two-dead-nodes-stop-the-controller.md",
      withExceptions = AssertionFailedError.class)
  void theControllerOfFiveNodesOutlivesTwo() {
    assertThat(outlivesTwoOfItsMembers(5)).isTrue();
  }

  private static boolean outlivesTwoOfItsMembers(int nodes) {
    Scenario scenario = new Scenario(nodes, RunSettings.of(1));
    scenario.pass(20_000);
    scenario.cluster.holdersOf(ClusterMap.CONTROLLER).subList(0, 2).forEach(SimNode::kill);
    scenario.pass(20_000);
    return scenario.cluster.ownerOf(ClusterMap.CONTROLLER).isPresent();
  }
}
