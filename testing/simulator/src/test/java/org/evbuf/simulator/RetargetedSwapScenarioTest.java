package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

/** The controller chooses a third node for a group while its only voter is being swapped. */
class RetargetedSwapScenarioTest {
  private final Layout usual = Layout.of(5, 1);
  private final Layout layout =
      new Layout(new ClusterMap.Shape(5, 1, 1), 1, 40, usual.sizes(), usual.indexBytes());
  private final Scenario scenario =
      new Scenario(new Simulation(1, layout, null), RunSettings.of(1));
  private final int group = scenario.groupOf(0);

  @Test
  void bothNodesOfTheSwapAreDrained() {
    scenario.save(0);
    scenario.pass(3_000);
    SimNode owner = scenario.ownerOf(0);
    drain(owner.report().id());
    scenario.passUntil(() -> membersAt(owner).swapping());
    List<SimNode> both =
        scenario.cluster.nodes().stream()
            .filter(node -> membersAt(owner).includes(node.report().id()))
            .toList();
    long joining = membersAt(owner).joining();

    drain(joining);
    scenario.passUntil(() -> !membersAt(owner).learners().isEmpty());
    assertThat(membersAt(owner).joining()).isEqualTo(joining);
    assertThat(scenario.ownerOf(0)).isSameAs(owner);

    scenario.passUntil(() -> scenario.cluster.holdersOf(group).stream().noneMatch(both::contains));
    assertThat(scenario.scanAll().value()).hasSize(1);
  }

  private void drain(long node) {
    scenario.simulation.operator().admin("drain", admin -> admin.drain(node, true));
  }

  private Membership membersAt(SimNode node) {
    return node.replicas().stream()
        .filter(each -> each.group == group)
        .findAny()
        .orElseThrow()
        .members();
  }
}
