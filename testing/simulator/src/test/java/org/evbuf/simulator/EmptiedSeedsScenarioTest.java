package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.junit.jupiter.api.Test;

class EmptiedSeedsScenarioTest {
  private final Scenario scenario = new Scenario(6, RunSettings.of(1));

  @Test
  void theLastSeedRejoinsOnAnEmptyDiskAndLeadsNewClientsToTheCluster() {
    SimNode emptied = loseAllSeeds();
    emptied.start();
    scenario.pass(10_000);

    assertThat(emptied.report().clusterId()).isEqualTo(scenario.cluster.map().clusterId());
    assertThat(
            scenario
                .simulation
                .await(
                    scenario
                        .simulation
                        .newClient(Role.READOUT)
                        .put(Scenario.key(1, 0), new byte[1]))
                .answer())
        .isEqualTo(Answer.SAVED);
  }

  @Test
  void anEmptiedSeedLeadsAnOperatorToAControllerThatWaitsForADeadNode() {
    SimNode emptied = loseAllSeeds();
    List<SimNode> rest = scenario.cluster.upNodes();
    List<Long> dead = List.of(rest.get(0).report().id());
    rest.forEach(SimNode::cutPower);
    rest.subList(1, 3).forEach(SimNode::start);
    emptied.start();
    scenario.pass(10_000);
    assertThat(scenario.cluster.ownerOf(ClusterMap.CONTROLLER)).isEmpty();

    CheckedClient operator = scenario.simulation.newClient(Role.OPERATOR);
    scenario.simulation.insist(() -> operator.admin("lost", admin -> admin.declareLost(dead)));
    scenario.simulation.insist(() -> scenario.readout.put(Scenario.key(1, 0), new byte[1]));
  }

  /** It may be what is left of a cluster that is being formed anew. */
  @Test
  void aMinorityOfTheControllerDoesNotTakeAnEmptiedSeedIn() {
    SimNode emptied = loseAllSeeds();
    List<SimNode> rest = scenario.cluster.upNodes();
    rest.forEach(SimNode::cutPower);
    rest.get(0).start();
    emptied.start();
    scenario.pass(10_000);

    assertThat(emptied.report().clusterId()).isZero();
  }

  /** Returns one of them, whose disk is now empty. */
  private SimNode loseAllSeeds() {
    List<SimNode> seeds = scenario.cluster.nodes().subList(0, scenario.cluster.seeds().size());
    for (SimNode seed : seeds) {
      seed.kill();
      scenario.pass(20_000);
      scenario.simulation.awaitFullCopies();
    }
    seeds.get(0).disk().wipe();
    return seeds.get(0);
  }
}
