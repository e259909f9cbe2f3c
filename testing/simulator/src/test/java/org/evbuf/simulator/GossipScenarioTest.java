package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GossipScenarioTest {
  private final Scenario scenario =
      new Scenario(
          new Simulation(1, Layout.of(12, 4), null), RunSettings.of(1).withMaxStoppedPercent(0));

  /** No place of the six that stay is 1, 2, 3 or 9 from one in their other half. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostNodesDoNotSplitTheOthers(boolean declared) {
    List<ClusterMap.Node> places = scenario.cluster.map().nodes();
    for (int place : new int[] {3, 4, 5, 9, 10, 11}) {
      ClusterMap.Node lost = places.get(place);
      scenario.cluster.nodes().stream()
          .filter(node -> node.host().address().equals(lost.address()))
          .forEach(node -> node.kill());
      if (declared) {
        scenario.simulation.insist(
            () ->
                scenario
                    .simulation
                    .operator()
                    .admin("lost", admin -> admin.declareLost(List.of(lost.id()))));
      } else {
        scenario.pass(15_000);
      }
      scenario.simulation.awaitFullCopies();
    }
    scenario.pass(10_000);

    assertThat(scenario.cluster.upNodes())
        .hasSize(6)
        .allMatch(node -> node.report().costs().busy() == BusySignal.Cause.NONE);
  }
}
