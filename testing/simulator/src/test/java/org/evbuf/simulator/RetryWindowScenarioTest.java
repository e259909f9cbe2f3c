package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A farm deletes more events than fit in their share of a node. */
@Tag("slow")
class RetryWindowScenarioTest {
  private static final int EVENTS_PER_S = 50;
  private static final int WIDE = 20;

  @Test
  void theDefaultWindowHoldsWhileThereIsRoom() {
    Scenario scenario = start(RunSettings.of(1));
    trigger(scenario, 1, 40);
    scenario.pass(60_000);
    assertThat(put(scenario, 0)).isEqualTo(Answer.SAVED);
    assertThat(scenario.await(scenario.readout.unchecked().busy()).fillPermille()).isLessThan(20);
  }

  @Test
  void theDefaultWindowGivesWaySoonerThanRefuseAnEvent() {
    Scenario scenario = start(RunSettings.of(WIDE));
    assertThat(trigger(scenario, WIDE, 90)).isZero();
    assertThat(put(scenario, 0)).isEqualTo(Answer.FINISHED);
  }

  @ParameterizedTest
  @ValueSource(ints = {300_000, 3_600_000})
  void aWindowThatWasAskedForHoldsThoughNewEventsAreRefused(int windowMs) {
    Scenario scenario = start(RunSettings.of(WIDE).withRetryWindowMs(windowMs));
    assertThat(trigger(scenario, WIDE, 90)).isPositive();
    assertThat(put(scenario, 0)).isEqualTo(Answer.SAVED);
  }

  @Test
  void anEventThatNeverCameToAnEmptiedRunIsALossInItsSummary() {
    Scenario scenario =
        new Scenario(3, RunSettings.of(1).withRangeWidth(64).withRetryWindowMs(1_000));
    scenario.save(1);
    scenario.save(9);
    scenario.drain();
    scenario.simulation.insist(() -> scenario.simulation.operator().closeRun(Scenario.RUN));
    scenario.pass(3_000);

    assertThat(scenario.put(5, 0, new byte[1])).isEqualTo(Answer.TOO_LATE);
    scenario.pass(2_000);
    assertThat(scenario.await(scenario.readout.unchecked().admin().summary(Scenario.RUN)).refused())
        .isEqualTo(new RefusalCounts(0, 0, 0, 1, 0));
  }

  @Test
  void deletedEventsGiveTheirRoomBackToABurst() {
    Scenario scenario = start(RunSettings.of(WIDE));
    trigger(scenario, WIDE, 40);
    scenario.pass(20_000);
    Scenario fresh = start(RunSettings.of(WIDE));
    assertThat(halfBuiltEventsUntilFull(scenario))
        .isGreaterThan(halfBuiltEventsUntilFull(fresh) * 3 / 4);
  }

  private static int halfBuiltEventsUntilFull(Scenario scenario) {
    EvbufClient readout = scenario.readout.unchecked();
    int events = 0;
    while (scenario.await(readout.put(RUN, 1_000_000 + events, 0, new byte[4_000])).saved()) {
      events++;
    }
    return events;
  }

  private static Scenario start(RunSettings settings) {
    Scenario scenario = new Scenario(new Simulation(1, Layout.of(3, 1), null), settings);
    scenario
        .worker
        .unchecked()
        .workAsync(
            WorkOptions.of(Queue.READY, 64),
            claim -> CompletableFuture.completedFuture(Verdict.DELETE));
    return scenario;
  }

  /** Returns how many puts were not saved. */
  private static int trigger(Scenario scenario, int subdetectors, int seconds) {
    EvbufClient readout = scenario.readout.unchecked();
    int[] unsaved = {0};
    for (int event = 0; event < seconds * EVENTS_PER_S; event++) {
      for (int i = 0; i < subdetectors; i++) {
        readout.put(RUN, event, i, new byte[1], put -> unsaved[0] += put.saved() ? 0 : 1);
      }
      scenario.pass(1_000 / EVENTS_PER_S);
    }
    return unsaved[0];
  }

  private static Answer put(Scenario scenario, long event) {
    return scenario.await(scenario.readout.unchecked().put(RUN, event, 0, new byte[1])).answer();
  }
}
