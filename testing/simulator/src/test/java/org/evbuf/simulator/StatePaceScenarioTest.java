package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class StatePaceScenarioTest {
  /** Each state has 200 events of 20 KB, which is a quarter of a second's worth. */
  @Test
  void aRepairSendsLargeStatesOneAfterAnother() {
    StoreSizes sizes = new StoreSizes(1 << 20, 4, 8 << 10, 8, 4 << 20, 64 << 10);
    Layout layout = new Layout(new ClusterMap.Shape(4, 3, 3), 1, 160, sizes, 128 << 20);
    Scenario scenario =
        new Scenario(new Simulation(1, layout, null), RunSettings.of(1_000).withRangeWidth(1));
    LongStream.range(0, 2_400)
        .mapToObj(event -> scenario.readout.unchecked().put(Scenario.RUN, event, 0, new byte[1]))
        .toList()
        .forEach(put -> assertThat(scenario.await(put).saved()).isTrue());
    SimNode sender = scenario.cluster.nodes().get(0);
    List<Long> sentMs = new ArrayList<>();
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (from.equals(sender.host())
                  && message instanceof Packet packet
                  && packet.messages().stream()
                      .anyMatch(
                          each -> each instanceof PeerMessage.State state && state.piece() == 1)) {
                sentMs.add(scenario.simulation.timeline().nowUs() / 1000);
              }
            });

    scenario.cluster.nodes().get(3).kill();
    scenario.pass(20_000);

    assertThat(sentMs).hasSizeGreaterThan(1);
    for (int state = 1; state < sentMs.size(); state++) {
      assertThat(sentMs.get(state) - sentMs.get(state - 1)).isGreaterThan(200);
    }
  }
}
