package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.world.CpuCost;
import org.junit.jupiter.api.Test;

/** Only the farm makes room in a full buffer, so nothing is gained by holding it back. */
class FullBufferFarmScenarioTest {
  private static final long FLOODED_RUN = Scenario.RUN + 1;
  private static final byte[] LARGE = new byte[8_000];
  private static final int EVENTS = 200;

  private final Scenario scenario = new Scenario(3, RunSettings.of(1));
  private long nextEvent;
  private int filtered;

  @Test
  void aLoneFilterDoesNotYieldToPutsThatAreRefused() {
    EvbufClient readout = scenario.simulation.newClient(Role.READOUT).unchecked();
    for (long event = 0; event < EVENTS; event++) {
      assertThat(scenario.await(readout.put(Scenario.RUN, event, 0, new byte[1])).saved()).isTrue();
    }
    scenario.simulation.insist(
        () ->
            scenario
                .simulation
                .operator()
                .openRun(FLOODED_RUN, RunSettings.of(2).withRangeWidth(1)));
    Answer answer = Answer.SAVED;
    while (answer == Answer.SAVED) {
      answer = scenario.await(readout.put(FLOODED_RUN, nextEvent++, 0, LARGE)).answer();
    }
    assertThat(answer).isEqualTo(Answer.FULL);
    scenario.cluster.nodes().forEach(node -> node.setCost(new CpuCost(20, 0.05)));
    flood(readout, 2_000);

    scenario
        .simulation
        .newClient(Role.WORKER)
        .unchecked()
        .workAsync(
            WorkOptions.of(Queue.READY, 1),
            claim -> {
              filtered++;
              return CompletableFuture.completedFuture(Verdict.DELETE);
            });
    flood(readout, 4_000);

    assertThat(filtered).isGreaterThan(60);
  }

  /** Brings more than the nodes can read. */
  private void flood(EvbufClient readout, int durationMs) {
    for (int ms = 0; ms < durationMs; ms++) {
      for (int put = 0; put < 10; put++) {
        readout.put(FLOODED_RUN, nextEvent++, 0, LARGE, result -> {});
      }
      scenario.pass(1);
    }
  }
}
