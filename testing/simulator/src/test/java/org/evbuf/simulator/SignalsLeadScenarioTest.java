package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A trigger fills a buffer in eight seconds, and obeys the busy signal as it hears it. */
class SignalsLeadScenarioTest {
  private static final int GAP_MS = 20;

  /** How long the C++ and Python watches go on saying "clear" after their gateway's last word. */
  private static final int SILENCE_MS = 600;

  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(4));
  private final EvbufClient readout =
      scenario.simulation.newClient(Role.READOUT, 20_000).unchecked();
  private final List<CompletableFuture<PutResult>> puts = new ArrayList<>();

  @Test
  void noPutIsRefusedIfItHearsAtOnce() {
    triggerUntilBusy();
    assertAllAreSaved();
  }

  @Test
  void theSignalLeadsByMoreThanASilentGatewayHidesIt() {
    triggerUntilBusy();
    for (int hiddenMs = 0; hiddenMs < SILENCE_MS; hiddenMs += GAP_MS) {
      trigger();
    }
    assertAllAreSaved();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/lagging-readout-outruns-the-signal.md",
      withExceptions = AssertionError.class)
  void theSignalAllowsForAReadoutThatIsSecondsBehind() {
    trigger();
    List<Host> clients = scenario.simulation.clientHosts();
    Runnable mend = scenario.simulation.network().isolate(List.of(clients.get(clients.size() - 1)));
    scenario.simulation.timeline().afterMs(9_000, mend);
    triggerUntilBusy();
    assertAllAreSaved();
  }

  private void triggerUntilBusy() {
    CompletableFuture<?> rise =
        scenario.worker.unchecked().awaitBusy(RUN, true, Duration.ofMinutes(1));
    while (!rise.isDone()) {
      trigger();
    }
  }

  private void trigger() {
    puts.add(readout.put(RUN, puts.size(), 0, new byte[4_000]));
    scenario.pass(GAP_MS);
  }

  private void assertAllAreSaved() {
    assertThat(puts.stream().map(put -> scenario.await(put).answer()).distinct())
        .containsExactly(Answer.SAVED);
  }
}
