package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.rulings.RulingMessage;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each node gets a range as seldom as it does at the full size, where ranges are wide. */
@Tag("slow")
class SparseRangesScenarioTest {
  private static final int NODES = 16;

  /** For one node, with 512 events to a range: at 400 events/s, and at a third of that. */
  private static final int GAP_IN_BURST_MS = 1_280;

  private static final int GAP_IN_LULL_MS = 3 * GAP_IN_BURST_MS;

  private final Scenario scenario =
      new Scenario(
          new Simulation(1, Layout.of(NODES, 8), null),
          RunSettings.of(1).withRangeWidth(1).withStandIns(true));
  private final CheckedClient readout = scenario.simulation.newClient(Role.READOUT);
  private final List<Pending<PutResult>> puts = new ArrayList<>();
  private final Set<List<Object>> awaitedRulings = new HashSet<>();

  @Test
  void aBurstsRangesAreRuledBeforeTheyCome() {
    trigger(GAP_IN_LULL_MS, 8_000);
    scenario.simulation.network().tap((from, to, message) -> noteAwaitedRulings(message));
    int before = puts.size();

    for (int burst = 0; burst < 2; burst++) {
      trigger(GAP_IN_BURST_MS, 5_000);
      trigger(GAP_IN_LULL_MS, 8_000);
    }

    assertThat(puts).allMatch(Pending::ended);
    assertThat(awaitedRulings).hasSizeLessThan((puts.size() - before) / 20);
  }

  /** Each forecast is a packet to every readout. */
  @Test
  void readoutsHearEachForecastOnceThoughRulingsAreSlow() {
    List<Reply> forecasts = new ArrayList<>();
    scenario.cluster.nodes().forEach(node -> scenario.simulation.network().lag(node.host(), 50));
    trigger(GAP_IN_BURST_MS, 8_000);
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Response sent && sent.reply() instanceof Reply.Forecast) {
                forecasts.add(sent.reply());
              }
            });

    scenario.cluster.nodes().get(3).host().processor().starve(0.8);
    trigger(GAP_IN_BURST_MS, 30_000);

    assertThat(forecasts).isNotEmpty().doesNotHaveDuplicates();
  }

  private void trigger(int gapOfNodeMs, int forMs) {
    for (int ms = 0; ms < forMs; ms += gapOfNodeMs / NODES) {
      puts.add(readout.put(Scenario.key(puts.size(), 0), new byte[8]));
      scenario.pass(gapOfNodeMs / NODES);
    }
  }

  private void noteAwaitedRulings(Object sent) {
    if (sent instanceof Packet packet) {
      for (PeerMessage each : packet.messages()) {
        if (each instanceof PeerMessage.OfRulings ofRulings
            && ofRulings.message().body() instanceof RulingMessage.Ask ask
            && ask.urgent()) {
          awaitedRulings.add(List.of(ofRulings.message().slot(), ask.rounds().last()));
        }
      }
    }
  }
}
