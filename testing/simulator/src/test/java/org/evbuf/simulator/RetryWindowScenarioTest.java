package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A farm deletes more events than fit in their share of a node. */
class RetryWindowScenarioTest {
  private static final int EVENTS_PER_S = 50;

  @Test
  @ExpectedToFail(
      value = "Deleted events have a fixed share",
      withExceptions = AssertionError.class)
  void theDefaultWindowHoldsWhileThereIsRoom() {
    Scenario scenario = start(RunSettings.of(1));
    trigger(scenario, 40);
    scenario.pass(60_000);
    assertThat(put(scenario, 0)).isEqualTo(Answer.SAVED);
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
  private static int trigger(Scenario scenario, int seconds) {
    EvbufClient readout = scenario.readout.unchecked();
    int[] unsaved = {0};
    for (int event = 0; event < seconds * EVENTS_PER_S; event++) {
      readout.put(RUN, event, 0, new byte[1], put -> unsaved[0] += put.saved() ? 0 : 1);
      scenario.pass(1_000 / EVENTS_PER_S);
    }
    return unsaved[0];
  }

  private static Answer put(Scenario scenario, long event) {
    return scenario.await(scenario.readout.unchecked().put(RUN, event, 0, new byte[1])).answer();
  }
}
