package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An heir is killed between its naming and its start. Then all the group's nodes return. */
@Tag("slow")
class CutShortSalvageScenarioTest {
  private final Scenario scenario = new Scenario(5, RunSettings.of(1).withRangeWidth(4096));
  private final int group = scenario.groupOf(0);
  private SimNode heir;

  @BeforeEach
  void cutASalvageShort() {
    scenario.save(0);
    scenario.pass(10_000);
    List<SimNode> members = scenario.cluster.holdersOf(group);
    heir = members.get(0);
    members.subList(1, members.size()).forEach(SimNode::kill);
    scenario.pass(5_000);
    scenario.simulation.checker().onSalvage();
    var salvage =
        scenario.simulation.operator().unchecked().admin().salvage(heir.host().address(), group);
    scenario.passUntil(this::isNamed);
    heir.kill();
    members.forEach(SimNode::start);
    scenario.awaitThat("the order ends", salvage::isDone);
    scenario.pass(20_000);
  }

  private boolean isNamed() {
    return scenario.cluster.upNodes().stream()
        .map(node -> node.map().groups().get(group))
        .anyMatch(ClusterMap.Group::awaitsHeir);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/salvage-cut-short-needs-repeating.md",
      withExceptions = AssertionError.class)
  void theGroupServesOnceAllItsNodesAreBack() {
    assertThat(scenario.cluster.ownerOf(group)).isPresent();
  }

  @Test
  void aSecondSalvageKeepsItsEvents() {
    assertThat(isNamed()).isTrue();

    // As the command does, it names the nodes that answer and have no log to vote with.
    SimNode[] voteless = scenario.cluster.upNodes().toArray(SimNode[]::new);
    assertThat(SalvageScenarioTest.salvage(scenario, group, heir, voteless)).isEqualTo(Answer.OK);

    assertThat(
            scenario.await(scenario.simulation.operator().unchecked().admin().ledger(RUN)).ready())
        .isEqualTo(1);
  }
}
