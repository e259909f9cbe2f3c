package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two dead nodes are a minority of five or more, and should leave the controller a majority. */
class ControllerVotersScenarioTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7})
  void theControllerOutlivesTwoOfItsMembers(int nodes) {
    Scenario scenario = formed(nodes);
    scenario.cluster.holdersOf(ClusterMap.CONTROLLER).subList(0, 2).forEach(SimNode::kill);
    scenario.pass(20_000);

    assertThatItTakesAnOrder(scenario);
  }

  @Test
  void itDropsDeadVotersThatCannotBeReplacedDownToThreeAndTakesThemBack() {
    Scenario scenario = formed(5);
    List<SimNode> failing = scenario.cluster.nodes().subList(0, 3);
    for (int dead = 1; dead <= failing.size(); dead++) {
      failing.get(dead - 1).kill();
      scenario.pass(20_000);
      assertThat(controllerOf(scenario).members().voters()).hasSize(Math.max(3, 5 - dead));
    }
    assertThatItTakesAnOrder(scenario);

    failing.forEach(SimNode::start);
    scenario.passUntil(() -> controllerOf(scenario).members().voters().size() == 5);
  }

  private static Scenario formed(int nodes) {
    Scenario scenario = new Scenario(nodes, RunSettings.of(1));
    scenario.pass(20_000);
    return scenario;
  }

  private static ClusterMap.Group controllerOf(Scenario scenario) {
    return scenario.cluster.map().groups().get(ClusterMap.CONTROLLER);
  }

  private static void assertThatItTakesAnOrder(Scenario scenario) {
    Simulation simulation = scenario.simulation;
    assertThat(
            simulation
                .await(simulation.operator().openRun(Scenario.RUN + 1, RunSettings.of(1)))
                .answer())
        .isEqualTo(Answer.OK);
  }
}
