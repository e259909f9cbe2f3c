package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Four nodes hold more than three can. */
class OverfullMovesScenarioTest {
  private static final byte[] FRAGMENT = new byte[4_000];

  private final Scenario scenario =
      new Scenario(new Simulation(1, Layout.of(4, 4), null), RunSettings.of(1).withRangeWidth(1));

  @Test
  @ExpectedToFail(
      value = "Moves that don't fit are never called off",
      withExceptions = AssertionError.class)
  void theBufferHasItsRoomBackOnceADrainThatDidNotFitIsUndone() {
    fill();
    int beforePermille = fullestPermille();
    long id = scenario.cluster.nodes().get(3).report().id();

    drain(id, true);
    scenario.pass(25_000);
    drain(id, false);
    scenario.pass(90_000);

    assertThat(fullestPermille()).isLessThan(beforePermille + 50);
  }

  @Test
  @ExpectedToFail(
      value = "The copies of a lost node take the room of new events",
      withExceptions = AssertionError.class)
  void aNodesLossInAFullBufferRefusesNoNewEvent() {
    fill();
    scenario.cluster.nodes().get(3).kill();
    scenario.pass(60_000);

    for (long event = 1 << 20; event < (1 << 20) + 10; event++) {
      assertThat(scenario.put(event, 0, new byte[1])).isEqualTo(Answer.SAVED);
    }
  }

  private void fill() {
    for (long event = 0; fullestPermille() < 820; event++) {
      if (scenario.put(event, 0, FRAGMENT) != Answer.SAVED) {
        throw new IllegalStateException("the buffer is full already");
      }
      scenario.pass(event % 50 == 0 ? 5_000 : 0);
    }
    scenario.pass(10_000);
  }

  private void drain(long id, boolean draining) {
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(id, draining)));
  }

  private int fullestPermille() {
    return scenario.cluster.reports().stream()
        .mapToInt(report -> report.gauges().fillPermille())
        .max()
        .orElseThrow();
  }
}
