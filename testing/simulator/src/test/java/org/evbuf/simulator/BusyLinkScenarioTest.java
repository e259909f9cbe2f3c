package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Set;
import org.evbuf.protocol.Fitness.Reason;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.world.CpuCost;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Data waits for nodes that are slow to read it, on links that are sound. */
@Tag("slow")
class BusyLinkScenarioTest {
  private static final CpuCost COST = new CpuCost(50, 0.07);

  private final BurstModel model =
      new BurstModel(12, RunSettings.of(4).withRangeWidth(1), 40_000, COST);
  private final Set<Reason> verdicts = EnumSet.noneOf(Reason.class);
  private int packetsOfStalledLinks;

  @ParameterizedTest
  @CsvSource({"4, 30", "4, 80", "8, 10"})
  void noLinkIsBlamed(int slowNodes, int slowdown) {
    model.trigger(150, 2_000);
    model.simulation.network().tap((from, to, message) -> note(message));
    model
        .nodes
        .subList(0, slowNodes)
        .forEach(node -> node.setCost(new CpuCost(50, slowdown * COST.byteUs())));
    model.trigger(150, 12_000);

    assertThat(packetsOfStalledLinks).isZero();
    assertThat(verdicts).doesNotContain(Reason.SLOW_LINK, Reason.MUTE, Reason.DEAF);
  }

  @Test
  void norIsOneToANodeThatWaitsToJoin() {
    Simulation forming = new Simulation(1, Layout.of(6, 2), null);
    forming.network().tap((from, to, message) -> note(message));
    forming.cluster().addNodes(6);
    forming.timeline().runFor(10_000);

    assertThat(packetsOfStalledLinks).isZero();
  }

  private void note(Object message) {
    if (message instanceof Packet packet) {
      verdicts.add(packet.health().load().fitness().reason());
      packetsOfStalledLinks += packet.work().dataLinkStalled() ? 1 : 0;
    }
  }
}
