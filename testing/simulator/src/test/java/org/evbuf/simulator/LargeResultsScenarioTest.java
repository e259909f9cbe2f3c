package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;
import static org.evbuf.simulator.world.Violation.Rule.EVERY_EVENT_FINISHES;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Events pass three stages with results that are the largest for these small segments. */
@Tag("slow")
class LargeResultsScenarioTest {
  private static final Layout LAYOUT = Layout.of(3, 1);
  private static final byte[] RESULT = new byte[LAYOUT.sizes().resultReserveBytes() / 2];
  private static final long CLOGGED_RUN = RUN + 1;
  private static final int EVENTS = 100;
  private static final int SLOTS = 8;

  private int archived;

  @Test
  @ExpectedToFail(
      value = "journal/bugs/large-results-drain-slowly.md",
      withExceptions = AssertionError.class)
  void aFullBufferDrainsAtLeastAThirdAsFastAsOneWithRoom() {
    assertThat(drainMs(true)).isLessThan(3 * drainMs(false));
  }

  private long drainMs(boolean full) {
    FullBuffer buffer =
        new FullBuffer(LAYOUT, RunSettings.of(1).withStages(List.of("a", "b", "c")));
    Simulation simulation = buffer.scenario.simulation;
    EvbufClient readout = simulation.newClient(Role.READOUT).unchecked();
    for (long event = 0; event < EVENTS; event++) {
      buffer.scenario.await(readout.put(RUN, event, 0, new byte[1]));
    }
    if (full) {
      buffer.open(CLOGGED_RUN, RunSettings.of(2));
      buffer.clog(CLOGGED_RUN, 0);
    }

    long startMs = simulation.timeline().nowMs();
    archived = 0;
    WorkOptions filter = WorkOptions.of(Queue.READY, SLOTS);
    work(simulation, filter.withStage("a"), () -> Verdict.pass("b", RESULT));
    work(simulation, filter.withStage("b"), () -> Verdict.pass("c", RESULT));
    work(simulation, filter.withStage("c"), () -> Verdict.keep(List.of("jets"), RESULT));
    work(simulation, WorkOptions.of(Queue.KEPT, SLOTS), this::archive);
    simulation.demand(
        () -> archived >= EVENTS, EVERY_EVENT_FINISHES, () -> archived + " were archived");
    return simulation.timeline().nowMs() - startMs;
  }

  private Verdict archive() {
    archived++;
    return Verdict.DELETE;
  }

  private static void work(Simulation simulation, WorkOptions options, Supplier<Verdict> verdict) {
    simulation
        .newClient(options.queue() == Queue.KEPT ? Role.ARCHIVER : Role.WORKER)
        .unchecked()
        .workAsync(options, claim -> CompletableFuture.completedFuture(verdict.get()));
  }
}
