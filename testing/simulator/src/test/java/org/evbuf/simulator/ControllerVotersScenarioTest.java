package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.Replica;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The controller has five voters where it can, and never needs any one zone. */
@Tag("slow")
public class ControllerVotersScenarioTest {
  private Scenario scenario;

  private void form(int nodes, int nodesPerZone) {
    Layout small = Layout.of(nodes, 1);
    Layout layout =
        new Layout(
            small.shape(), nodesPerZone, small.segments(), small.sizes(), small.indexBytes());
    scenario = new Scenario(new Simulation(1, layout, null), RunSettings.of(1));
    awaitVoters(5);
    scenario.pass(4_000);
  }

  @ParameterizedTest
  @CsvSource({"5, 1", "5, 2", "7, 2", "9, 3"})
  void aRunOpensWithTwoVotersDead(int nodes, int nodesPerZone) {
    form(nodes, nodesPerZone);
    scenario.cluster.holdersOf(ClusterMap.CONTROLLER).subList(0, 2).forEach(SimNode::kill);
    assertThatARunOpens();
  }

  @Test
  public void noStepBetweenFiveVotersAndThreeNeedsAZone() {
    form(5, 2);
    for (int node = 0; node < 4; node++) {
      drain(node, true);
      awaitVoters(3);
      drain(node, false);
      awaitVoters(5);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "zone0, false",
    "zone1, false",
    "zone2, false",
    "zone0, true",
    "zone1, true",
    "zone2, true"
  })
  void aZoneIsLostInTheMiddleOfTheStep(String zone, boolean growing) {
    form(5, 2);
    drain(3, true);
    if (growing) {
      awaitVoters(3);
      scenario.pass(10_000);
      drain(3, false);
    }
    scenario.passUntil(() -> membersInLogs().anyMatch(members -> !members.pair().isEmpty()));
    scenario.cluster.nodes().stream()
        .filter(node -> node.zone().equals(zone))
        .forEach(SimNode::kill);
    assertThatARunOpens();
  }

  /** With one of five dead, the other zone of two would take the majority with it. */
  @Test
  void aDeadVoterThatCannotBeReplacedIsDropped() {
    form(5, 2);
    List<SimNode> nodes = scenario.cluster.nodes();
    nodes.get(0).kill();
    awaitVoters(3);
    nodes.subList(2, 4).forEach(SimNode::kill);
    assertThatARunOpens();
  }

  private void assertThatARunOpens() {
    scenario.pass(5_000);
    Simulation simulation = scenario.simulation;
    simulation.insist(
        () -> simulation.operator().admin("open", admin -> admin.openRun(99, RunSettings.of(1))));
    assertThat(scenario.cluster.map().run(99)).isPresent();
  }

  private void drain(int node, boolean draining) {
    long id = scenario.cluster.nodes().get(node).report().id();
    scenario.simulation.operator().admin("drain", admin -> admin.drain(id, draining));
  }

  private void awaitVoters(int count) {
    scenario.passUntil(
        () -> {
          ClusterMap map = scenario.cluster.map();
          for (ClusterMap.Node lost : map.nodes()) {
            assertThat(membersInLogs().filter(members -> members.voters().size() > 2))
                .allMatch(
                    members ->
                        members.isQuorum(
                            voter -> !map.node(voter).orElseThrow().zone().equals(lost.zone())),
                    "a quorum without " + lost.zone());
          }
          ClusterMap.Group controller = map.groups().get(ClusterMap.CONTROLLER);
          return controller.target().size() == count
              && map.groups().stream().allMatch(ClusterMap.Group::settled);
        });
  }

  private Stream<Membership> membersInLogs() {
    return scenario.cluster.upNodes().stream()
        .flatMap(node -> node.replicas().stream())
        .filter(replica -> replica.group == ClusterMap.CONTROLLER)
        .map(Replica::members);
  }
}
