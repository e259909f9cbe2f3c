package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;
import static org.evbuf.simulator.Scenario.key;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.inspect.DiskInspection;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The end of a log: damage there must never pass for a torn write, nor a tear for damage. */
@Tag("slow")
public class DamagedTailScenarioTest {
  @Test
  void damageFromTheLastSavedFragmentOnIsReportedAndLosesNothing() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    byte[] value = bytes("the last thing that was acknowledged");
    SimNode owner = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    SimNode damaged = followers.get(1);
    followers.get(0).kill();
    assertThat(scenario.put(0, 0, value)).isEqualTo(Answer.SAVED);
    owner.cutPower();
    damaged.cutPower();
    damaged.disk().damageSegmentFrom(value, Layout.of(3, 1).sizes().segmentBytes());

    assertThat(inspect(scenario, damaged).damage()).contains("the log is damaged");

    followers.forEach(SimNode::start);
    scenario.pass(8_000);
    owner.start();
    scenario.simulation.awaitFullCopies();
    assertThat(scenario.scanAll().value()).hasSize(1);
    assertThat(scenario.put(0, 0, bytes("another value"))).isEqualTo(Answer.CONFLICT);
  }

  /**
   * Only without both of its newest superblocks does the disk take the damage for a tear, and look
   * a round older.
   */
  @ParameterizedTest
  @CsvSource({"0, 1, 0", "500, 1, 0", "0, 2, 1", "500, 2, 1"})
  void damageToTheNewestSuperblockTooLosesNothing(
      int witnessOutlivesMs, int superblocks, int unnoticed) {
    int lookedIntact = 0;
    for (int copy = 0; copy < 3; copy++) {
      Scenario scenario = new Scenario(3, RunSettings.of(1));
      byte[] value = bytes("the last thing that was acknowledged");
      SimNode owner = scenario.ownerOf(0);
      List<SimNode> followers = scenario.followersOf(0);
      SimNode damaged = followers.get(1);
      followers.get(0).kill();
      scenario.pass(3_000);
      assertThat(scenario.put(0, 0, value)).isEqualTo(Answer.SAVED);
      damaged.cutPower();
      scenario.pass(witnessOutlivesMs);
      owner.cutPower();
      damaged.disk().damageFrom(value, 16);
      for (int nth = 0; nth < superblocks; nth++) {
        damaged.disk().damageSuperblock((copy + nth) % 3);
      }
      lookedIntact += inspect(scenario, damaged).damage().isEmpty() ? 1 : 0;

      followers.forEach(SimNode::start);
      scenario.pass(8_000);
      assertThat(scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);
      owner.start();
      scenario.simulation.awaitFullCopies();
      assertThat(scenario.scanAll().value()).hasSize(1);
      assertThat(scenario.put(0, 0, bytes("another value"))).isEqualTo(Answer.CONFLICT);
    }
    assertThat(lookedIntact).isEqualTo(unnoticed);
  }

  /**
   * If one superblock has rotted, another may be the last round's only record, which no start may
   * tear.
   */
  @Test
  public void aPowerCutInAStartLeavesTheLastRoundRecorded() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    byte[] value = bytes("the last thing that was acknowledged");
    SimNode node = scenario.followersOf(0).get(1);
    scenario.followersOf(0).get(0).kill();
    scenario.pass(3_000);
    assertThat(scenario.put(0, 0, value)).isEqualTo(Answer.SAVED);
    scenario.cluster.nodes().forEach(SimNode::cutPower);
    SimDisk.Backup afterThePut = node.disk().backUp();

    for (int cut = 0; cut < 800; cut++) {
      node.disk().restore(afterThePut);
      if (cut % 4 < 3) {
        node.disk().damageSuperblock(cut % 4);
      }
      node.disk().duringNextSync(200, node::cutPower);
      node.start();
      scenario.awaitThat("the power is cut", () -> !node.up());
      node.disk().damageFrom(value, 16);
      assertThat(inspect(scenario, node).damage()).as("the damage is reported").isNotEmpty();
    }
  }

  @Test
  void powerCutsDuringSyncsDamageNoDiskSoTwoNodesRecoverWithoutTheThird() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    List<SimNode> nodes = scenario.cluster.nodes();
    for (int event = 0; event < 40; event += 2) {
      nodes.forEach(SimNode::start);
      scenario.simulation.awaitFullCopies();
      scenario.save(event);
      nodes.get(event % 3).disk().duringNextSync(200, () -> nodes.forEach(SimNode::cutPower));
      scenario.simulation.await(scenario.readout.put(key(event + 1, 0), new byte[10_000]));
      scenario.awaitThat("the power is cut", () -> scenario.cluster.upNodes().isEmpty());
      assertThat(nodes).allMatch(node -> inspect(scenario, node).damage().isEmpty());
    }

    nodes.subList(0, 2).forEach(SimNode::start);
    new OperatorOnCall(scenario.simulation);
    scenario.simulation.insist(scenario::scanAll);
    scenario.drain();
  }

  private static DiskInspection inspect(Scenario scenario, SimNode node) {
    return DiskInspection.of(node.disk(), scenario.cluster.layout().sizes());
  }
}
