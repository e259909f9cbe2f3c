package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.simulator.FullBuffer.EventId;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A small node's late copies become overdue, and so count as repair, while it fills. */
@Tag("slow")
class OverdueCopiesScenarioTest {
  private static final int WIDTH = 1_024;
  private static final int EVENTS = 300;
  private static final int BYTES = 2_100;

  private FullBuffer buffer;

  @Test
  void theirRoomIsNotGivenAway() {
    // A fetch brings one fragment.
    StoreSizes sizes = new StoreSizes(64 << 10, 4, 4 << 10, 8, 256 << 10, 512);
    Layout usual = Layout.of(3, 1);
    Layout layout = new Layout(usual.shape(), 1, 60, sizes, usual.indexBytes());
    Simulation simulation = new Simulation(1, layout, null);
    simulation.cluster().sizeNextDisk((12 << 10) + 28L * layout.sizes().segmentBytes());
    buffer = new FullBuffer(simulation, RunSettings.of(4).withRangeWidth(WIDTH));
    Scenario scenario = buffer.scenario;
    SimNode small = scenario.cluster.nodes().get(0);
    scenario.pass(5_000);
    IntStream.range(0, 3)
        .filter(range -> scenario.ownerOf((long) range * WIDTH) != small)
        .forEach(range -> buffer.events.addAll(FullBuffer.ids(RUN, (long) range * WIDTH, EVENTS)));
    // So it is the spare, and fetches slowly.
    Runnable endLag = simulation.network().lag(small.host(), 180);
    putUntilRefused(buffer.events, 0, 0);

    putUntilRefused(buffer.events.subList(0, EVENTS), 1, BYTES);
    scenario.pass(61_000);
    assertThat(small.report().gauges().repairPendingBytes()).isPositive();
    putUntilRefused(buffer.events.subList(EVENTS, 2 * EVENTS), 1, BYTES);
    endLag.run();
    scenario.pass(20_000);

    // Now every majority needs the small node's last reserve.
    scenario.cluster.nodes().get(1).kill();
    scenario.pass(3_000);
    IntStream.range(1, 4).forEach(each -> buffer.readout(each, buffer.events, 4, BYTES));
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.whole).containsExactlyInAnyOrderElementsOf(buffer.events);
  }

  private void putUntilRefused(List<EventId> events, int subdetector, int bytes) {
    for (EventId id : events) {
      if (buffer.put(new Key(RUN, id.event(), subdetector), bytes) != Answer.SAVED) {
        return;
      }
    }
  }
}
