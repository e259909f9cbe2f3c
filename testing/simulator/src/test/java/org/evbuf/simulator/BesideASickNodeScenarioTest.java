package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A second fault strikes a group that has a half-dead member. */
class BesideASickNodeScenarioTest {
  private static final byte[] VALUE = Scenario.bytes("the one that rots");

  @ParameterizedTest
  @CsvSource({
    "DATA_LINKS_TO, 0",
    "DATA_LINKS_TO, 1",
    "DATA_LINKS_FROM, 0",
    "DATA_LINKS_FROM, 1",
    "CUT_INBOUND, 0",
    "CUT_INBOUND, 1"
  })
  void aReadDoesNotWaitForTheSickMembersCopy(Sickness sickness, int follower) {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    assertThat(scenario.put(0, 0, VALUE)).isEqualTo(Answer.SAVED);
    // These push it out of memory.
    for (int event = 1; event < 40; event++) {
      assertThat(scenario.put(event, 0, new byte[12_000])).isEqualTo(Answer.SAVED);
    }
    scenario.pass(10_000);
    sickness.afflict(scenario.followersOf(0).get(follower), scenario.simulation.network());
    scenario.pass(20_000);
    CheckedClient reader = scenario.simulation.newClient(Role.WORKER);
    scenario.simulation.await(reader.get(Scenario.key(39, 0)));
    assertThat(scenario.ownerOf(0).disk().rot(VALUE)).isPositive();

    long sentMs = scenario.simulation.timeline().nowMs();
    assertThat(scenario.simulation.await(reader.get(Scenario.key(0, 0))).answer())
        .isEqualTo(Answer.OK);
    assertThat(scenario.simulation.timeline().nowMs() - sentMs).isLessThan(700);
    assertThat(scenario.ownerOf(0).report().counters().damagedFragments()).isPositive();
  }

  /** The sick member votes, so owners are elected one after another, and none commits. */
  @Test
  void theStatusNamesTheDeadNodeThatARebootedOneAwaitsThoughOwnersAreElected() {
    Layout usual = Layout.of(5, 1);
    Layout layout =
        new Layout(
            new ClusterMap.Shape(5, 5, 1), 1, usual.segments(), usual.sizes(), usual.indexBytes());
    Scenario scenario = new Scenario(new Simulation(1, layout, null), RunSettings.of(1));
    scenario.save(0);
    List<SimNode> nodes = scenario.cluster.nodes();
    long dead = nodes.get(4).report().id();
    Sickness.DATA_LINKS_TO.afflict(nodes.get(2), scenario.simulation.network());
    nodes.subList(3, 5).forEach(SimNode::cutPower);
    nodes.get(3).start();
    scenario.readout.put(Scenario.key(1, 0), VALUE);
    scenario.pass(20_000);

    for (int seconds = 0; seconds < 20; seconds++) {
      assertThat(scenario.awaited()).as("after %d s", seconds).containsExactly(dead);
      scenario.pass(1_000);
    }
    scenario.simulation.insist(
        () ->
            scenario
                .simulation
                .operator()
                .admin("lost", admin -> admin.declareLost(List.of(dead))));
    scenario.simulation.insist(() -> scenario.readout.put(Scenario.key(2, 0), VALUE));
  }
}
