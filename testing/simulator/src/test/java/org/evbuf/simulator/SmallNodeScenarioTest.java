package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

/** Three nodes are joined by one with 28 segments to their 40. */
class SmallNodeScenarioTest {
  private static final Layout LAYOUT = Layout.of(3, 4);

  private final Scenario scenario =
      new Scenario(new Simulation(1, LAYOUT, null), RunSettings.of(1).withRangeWidth(1));
  private long events;

  @Test
  void theReplicasThatItTakesOverAreNotMistakenForFastGrowth() {
    fillTo(600);
    CompletableFuture<BusySignal> rise =
        scenario.worker.unchecked().awaitBusy(true, Duration.ofHours(1));

    SimNode small = addSmallNode();

    assertThat(small.report().gauges().fillPermille()).isBetween(300, 700);
    assertThat(rise).isNotDone();
  }

  @Test
  void theBufferThenHoldsMore() {
    fillTo(750);
    long before = events;

    addSmallNode();
    scenario.drain();
    scenario.pass(5_000);
    fillTo(750);

    assertThat(events - before).isGreaterThan(before);
  }

  private SimNode addSmallNode() {
    scenario.cluster.sizeNextDisk((12 << 10) + 28L * LAYOUT.sizes().segmentBytes());
    scenario.cluster.addNodes(1);
    scenario.pass(30_000);
    return scenario.cluster.nodes().get(3);
  }

  private void fillTo(int permille) {
    while (scenario.cluster.reports().stream()
        .allMatch(node -> node.gauges().fillPermille() < permille)) {
      assertThat(scenario.put(events++, 0, new byte[4_000])).isEqualTo(Answer.SAVED);
      scenario.pass(100);
    }
  }
}
