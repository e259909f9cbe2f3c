package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Test;

/** An operator declares a dead node lost for good. */
class LostNodeScenarioTest {
  private static Scenario withOneEvent(int nodes) {
    Scenario scenario = new Scenario(nodes, RunSettings.of(1));
    scenario.save(0);
    scenario.pass(5_000);
    return scenario;
  }

  private static Answer declareLost(Scenario scenario, SimNode... nodes) {
    List<Long> ids = Stream.of(nodes).map(node -> node.report().id()).toList();
    return scenario
        .simulation
        .await(scenario.simulation.operator().admin("lost", admin -> admin.declareLost(ids)))
        .answer();
  }

  private static List<Long> logEnds(SimNode node) {
    return node.report().replicas().stream().map(NodeReport.Replica::lastIndex).toList();
  }

  private static void restart(SimNode node) {
    node.cutPower();
    node.start();
  }

  @Test
  void endsTheWaitOfEveryGroupAndOfTheControllerAtOnce() {
    Scenario scenario = withOneEvent(3);
    SimNode dead = scenario.ownerOf(0);
    SimNode other = scenario.followersOf(0).get(0);
    dead.cutPower();
    restart(other);
    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);
    assertThat(scenario.cluster.ownerOf(ClusterMap.CONTROLLER)).isEmpty();

    assertThat(declareLost(scenario, dead)).isEqualTo(Answer.OK);
    assertThat(scenario.scanAll().value()).hasSize(1);

    restart(other);
    scenario.save(1);
  }

  @Test
  void aNodeThatOnlyItsPeersHaveLostIsNotDeclaredLost() {
    Scenario scenario = withOneEvent(3);
    SimNode cutOff = scenario.ownerOf(0);
    List<Host> nodes = scenario.cluster.nodes().stream().map(SimNode::host).toList();
    scenario
        .simulation
        .network()
        .cut(
            (from, to) ->
                nodes.containsAll(List.of(from, to)) && List.of(from, to).contains(cutOff.host()));
    scenario.pass(15_000);
    assertThat(declareLost(scenario, cutOff)).isEqualTo(Answer.INVALID);
  }

  static Scenario withFiveReplicas() {
    Layout small = Layout.of(5, 1);
    Layout layout =
        new Layout(
            new ClusterMap.Shape(5, 5, 1), 1, small.segments(), small.sizes(), small.indexBytes());
    Scenario scenario = new Scenario(new Simulation(1, layout, null), RunSettings.of(1));
    scenario.save(0);
    return scenario;
  }

  @Test
  void aNewReadoutPreparesWhileLostNodesRunOnTheirOldData() {
    Scenario scenario = withFiveReplicas();
    List<SimNode> lost = scenario.cluster.nodes().subList(0, 2);
    lost.forEach(SimNode::cutPower);
    scenario.pass(4_000);
    assertThat(declareLost(scenario, lost.get(0), lost.get(1))).isEqualTo(Answer.OK);
    lost.forEach(SimNode::start);
    scenario.pass(4_000);

    var prepared = scenario.simulation.newClient(Role.READOUT).unchecked().prepare(Scenario.RUN);
    scenario.pass(5_000);

    assertThat(prepared).isCompleted();
  }

  @Test
  void twoOfFiveAreDeclaredTogether() {
    Scenario scenario = withFiveReplicas();
    List<SimNode> nodes = scenario.cluster.nodes();
    nodes.forEach(SimNode::cutPower);
    nodes.subList(2, 5).forEach(SimNode::start);
    scenario.pass(2_000);

    assertThat(declareLost(scenario, nodes.get(0), nodes.get(1))).isEqualTo(Answer.OK);
    assertThat(scenario.scanAll().value()).hasSize(1);
  }

  @Test
  void itNeverCountsAgainEvenIfAllLosePowerAtTheAnswer() {
    Scenario scenario = withOneEvent(3);
    SimNode lost = scenario.ownerOf(0);
    List<SimNode> others = scenario.followersOf(0);
    lost.cutPower();
    assertThat(declareLost(scenario, lost)).isEqualTo(Answer.OK);
    others.forEach(SimNode::cutPower);

    for (SimNode other : others) {
      restart(lost);
      other.start();
      List<Long> logEnds = logEnds(other);
      scenario.pass(70_000);
      assertThat(scenario.put(1, 0, bytes("needs the lost node"))).isNotEqualTo(Answer.SAVED);
      assertThat(logEnds(other)).as("no group had an owner").isEqualTo(logEnds);
      other.cutPower();
    }

    others.forEach(SimNode::start);
    assertThat(scenario.scanAll().value()).hasSize(1);
  }

  @Test
  void itsCopiesAreRebuiltAtOnceAndItKeepsItsOwnWhenItReturns() {
    Scenario scenario = withOneEvent(4);
    SimNode lost = scenario.ownerOf(0);
    long id = lost.report().id();
    lost.cutPower();
    long diedMs = scenario.simulation.timeline().nowMs();
    assertThat(declareLost(scenario, lost)).isEqualTo(Answer.OK);
    scenario.awaitThat(
        "it is in no target",
        () -> scenario.cluster.map().groups().stream().noneMatch(g -> g.target().contains(id)));
    assertThat(scenario.simulation.timeline().nowMs() - diedMs).isLessThan(6_000);
    scenario.simulation.awaitFullCopies();
    scenario.pass(20_000);

    lost.start();
    scenario.pass(70_000);

    assertThat(lost.report().id()).isEqualTo(id);
    assertThat(scenario.simulation.majorityRule().holdersOf(Scenario.key(0, 0)))
        .hasSize(4)
        .contains(lost);
    assertThat(scenario.cluster.map().groups()).noneMatch(group -> group.candidates().contains(id));
  }

  @Test
  void itsMachineJoinsAgainOnAnEmptyDisk() {
    Scenario scenario = withOneEvent(3);
    SimNode lost = scenario.ownerOf(0);
    lost.cutPower();
    assertThat(declareLost(scenario, lost)).isEqualTo(Answer.OK);

    lost.disk().wipe();
    lost.start();

    scenario.simulation.awaitFullCopies();
    assertThat(scenario.simulation.majorityRule().holdersOf(Scenario.key(0, 0))).hasSize(3);
  }

  @Test
  void isRefusedForANodeThatIsUpOrThatAGroupCannotDoWithout() {
    Scenario scenario = withOneEvent(7);
    assertThat(declareLost(scenario, scenario.ownerOf(0))).isEqualTo(Answer.INVALID);

    List<SimNode> dead = scenario.followersOf(0);
    dead.forEach(SimNode::cutPower);
    scenario.pass(4_000);
    assertThat(declareLost(scenario, dead.get(0))).isEqualTo(Answer.INVALID);

    assertThat(scenario.cluster.map().nodes()).noneMatch(ClusterMap.Node::lost);
  }
}
