package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner's copy is damaged, and the disks that have the intact ones are behind with reads. */
class CongestedHolderScenarioTest {
  private static final byte[] MARK = Scenario.bytes("the one that rots");

  /** Fetches of a small payload time out. Those of a large one soon congest the holders too. */
  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 4 << 20})
  void aPayloadThatAPeerIsSlowToReadIsNotCalledDamaged(int bytes) {
    Scenario scenario = withLargeSegments();
    byte[] value = new byte[bytes];
    System.arraycopy(MARK, 0, value, bytes / 2, MARK.length);
    assertThat(scenario.put(0, 0, value)).isEqualTo(Answer.SAVED);
    scenario.pass(10_000);
    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(10_000);
    List<SimNode> holders = scenario.followersOf(0);
    holders.forEach(holder -> holder.disk().stallReads());
    assertThat(scenario.ownerOf(0).disk().rot(MARK)).isPositive();

    for (int tries = 0; tries < 20; tries++) {
      assertThat(read(scenario)).isEqualTo(Answer.NO_MAJORITY);
    }

    holders.forEach(holder -> holder.disk().resumeReads());
    assertThat(read(scenario)).isEqualTo(Answer.OK);
  }

  static Scenario withLargeSegments() {
    Layout usual = Layout.of(3, 1);
    StoreSizes sizes = new StoreSizes(17 << 18, 4, 8 << 10, 8, 16 << 20, 4 << 10);
    return new Scenario(
        new Simulation(1, new Layout(usual.shape(), 1, 20, sizes, usual.indexBytes()), null),
        RunSettings.of(1));
  }

  private static Answer read(Scenario scenario) {
    return scenario.simulation.await(scenario.worker.get(Scenario.key(0, 0))).answer();
  }
}
