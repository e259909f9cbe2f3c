package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.key;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.Replica;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.CpuCost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Puts leave fit nodes no room to spare, but their payloads must not stay short of copies. */
class BusyNodeCopiesScenarioTest {
  private static final byte[] VALUE = Scenario.bytes("a payload that loses one of its copies");
  private static final int READOUTS = 120;

  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(1));

  BusyNodeCopiesScenarioTest() {
    scenario.cluster.nodes().forEach(node -> node.setCost(new CpuCost(1_500, 0)));
    for (int event = 1; event <= READOUTS; event++) {
      putWithoutEnd(scenario.simulation.newClient(Role.READOUT), event);
    }
    scenario.pass(5_000);
    assertThat(scenario.put(0, 0, VALUE)).isEqualTo(Answer.SAVED);
  }

  /** Repeats keep each group equally busy, and fill no disk. */
  private void putWithoutEnd(CheckedClient readout, long event) {
    readout.put(key(event, 0), new byte[1]).onEnd(answer -> putWithoutEnd(readout, event));
  }

  private List<SimNode> holders() {
    return scenario.simulation.majorityRule().holdersOf(key(0, 0));
  }

  @Test
  void theScrubFindsARottenCopy() {
    SimNode owner = scenario.ownerOf(0);
    scenario.pass(10_000);
    assertThat(owner.disk().rot(VALUE)).isPositive();
    scenario.pass(30_000);

    assertThat(holders()).contains(owner);
  }

  @Test
  void aStarvedOwnerHandsOverToMembersThatAreBusyButInTime() {
    SimNode owner = scenario.ownerOf(0);
    owner.host().processor().starve(0.85);
    scenario.pass(3_000);

    assertThat(owner.replicas()).noneMatch(Replica::leads);
  }

  @Test
  void aStarvedSpareCopiesTheLastCopyToo() {
    List<SimNode> holders = holders();
    assertThat(holders).hasSize(2);
    SimNode spare =
        scenario.followersOf(0).stream()
            .filter(node -> !holders.contains(node))
            .findAny()
            .orElseThrow();
    spare.host().processor().starve(0.8);
    scenario.passUntil(() -> spare.report().gauges().fitness().needsRelief());
    scenario.followersOf(0).stream().filter(holders::contains).forEach(SimNode::cutPower);
    scenario.pass(15_000);

    assertThat(holders()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theLastCopyIsCopiedWithinSecondsOfAHoldersDeath(boolean ofOwner) {
    SimNode owner = scenario.ownerOf(0);
    assertThat(holders()).hasSize(2);
    holders().stream().filter(node -> (node == owner) == ofOwner).forEach(SimNode::cutPower);
    scenario.pass(5_000);

    assertThat(holders()).hasSize(3);
  }

  @Test
  void putsThatAreAtRiskGoFirstButTheCopyComesWithinItsMinute() {
    loseAHolderBeside(6 * READOUTS);

    scenario.pass(5_000);
    assertThat(holders()).hasSize(2);
    scenario.pass(45_000);
    assertThat(holders()).hasSize(3);
  }

  @Test
  void soItDoesWhilePutsAreOnTheVergeOfRisk() {
    loseAHolderBeside(4 * READOUTS);

    scenario.pass(50_000);
    assertThat(holders()).hasSize(3);
  }

  private void loseAHolderBeside(int moreReadouts) {
    for (int event = 1; event <= moreReadouts; event++) {
      putWithoutEnd(scenario.simulation.newClient(Role.READOUT), event % READOUTS + 1);
    }
    scenario.pass(8_000);
    SimNode owner = scenario.ownerOf(0);
    assertThat(holders()).hasSize(2);
    holders().stream().filter(node -> node != owner).forEach(SimNode::cutPower);
  }
}
