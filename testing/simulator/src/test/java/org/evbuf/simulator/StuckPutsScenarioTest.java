package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

/**
 * A client resends fragments to a stopped group in vain. It also puts into the other groups, for a
 * run whose farm keeps up, and whose share holds a few seconds of that.
 */
class StuckPutsScenarioTest {
  private static final int GAP_MS = 40;
  private static final long STUCK_RUN = RUN + 1;
  private static final RunSettings SETTINGS =
      RunSettings.of(1).withRangeWidth(1).withStandIns(false).withMaxStoppedPercent(100);

  private final Scenario scenario = new Scenario(5, SETTINGS.withMaxFillPercent(20));
  private final EvbufClient readout =
      scenario.simulation.newClient(Role.READOUT, 20_000).unchecked();
  private long nextEvent;

  @Test
  void aFewRaiseNoSignalWhetherOrNotOthersFlow() {
    resendInVain(1_000);
    assertThatTheSignalStaysDown(this::trigger);
    assertThatTheSignalStaysDown(() -> {});
  }

  @Test
  void norDoManyBytesWhileOthersAreSaved() {
    resendInVain(40_000);
    assertThatTheSignalStaysDown(this::trigger);
  }

  private void resendInVain(int bytes) {
    scenario.simulation.insist(() -> scenario.simulation.operator().openRun(STUCK_RUN, SETTINGS));
    scenario.await(readout.prepare(STUCK_RUN));
    scenario.await(readout.prepare(RUN));
    scenario
        .worker
        .unchecked()
        .workAsync(
            WorkOptions.of(Queue.READY, 64),
            claim -> CompletableFuture.completedFuture(Verdict.DELETE));
    int group = scenario.groupOf(0);
    scenario.cluster.holdersOf(group).stream().limit(2).toList().forEach(SimNode::kill);
    scenario.pass(5_000);
    for (long event = 0, stuck = 0; stuck < 8; event++) {
      if (scenario.cluster.groupOf(STUCK_RUN, event) == group) {
        resend(event, bytes);
        stuck++;
      }
    }
  }

  private void resend(long event, int bytes) {
    readout.put(
        STUCK_RUN,
        event,
        0,
        new byte[bytes],
        result -> scenario.simulation.timeline().afterMs(50, () -> resend(event, bytes)));
  }

  private void trigger() {
    while (scenario.cluster.ownerOf(scenario.groupOf(nextEvent)).isEmpty()) {
      nextEvent++;
    }
    readout.put(RUN, nextEvent++, 0, new byte[4_000], result -> {});
  }

  private void assertThatTheSignalStaysDown(Runnable step) {
    for (int passedMs = 0; passedMs < 25_000; passedMs += GAP_MS) {
      step.run();
      scenario.pass(GAP_MS);
      if (passedMs % 1_000 == 0) {
        assertThat(scenario.await(scenario.worker.unchecked().busy(RUN)).cause())
            .isNotIn(BusySignal.Cause.SHARE, BusySignal.Cause.FULL);
      }
    }
  }
}
