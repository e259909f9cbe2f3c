package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The nodes must tell a readout that is silent from a link that it has left, though only one of
 * them has its puts at a time, and though all hear a second readout, of another run.
 */
class SilentReadoutScenarioTest {
  private static final int GAP_MS = 20;
  private static final long OTHER_RUN = RUN + 1;
  private static final String NAME = "calo";

  /** A range lasts four seconds, and the buffer eight. */
  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(200));

  private final Simulation simulation = scenario.simulation;
  private final EvbufClient readout = simulation.newClient(Role.READOUT, 20_000, NAME).unchecked();
  private final Host host = simulation.clientHosts().get(simulation.clientHosts().size() - 1);
  private final List<CompletableFuture<PutResult>> puts = new ArrayList<>();

  @Test
  void itCountsThoughItPutsTooLittleOnANeighbourToBeAskedThere() {
    RunSettings narrow = RunSettings.of(1).withRangeWidth(1);
    simulation.insist(() -> simulation.operator().openRun(OTHER_RUN, narrow));
    for (int event = 0; event < 12; event++) {
      scenario.await(readout.put(OTHER_RUN, event, 0, new byte[1]));
    }
    triggerFor(2_000);
    cutOff();
    assertThatObeyingSavesAll();
  }

  @ParameterizedTest
  @ValueSource(strings = {"muon", NAME})
  void andBesideAReadoutThatAnswers(String name) {
    startSecondReadout(name);
    triggerFor(2_000);
    cutOff();
    assertThatObeyingSavesAll();
  }

  @Test
  void andIfAnotherOfItsNameBeginsMeanwhile() {
    triggerFor(2_000);
    cutOff();
    startSecondReadout(NAME);
    assertThatObeyingSavesAll();
  }

  @Test
  void andIfANeighbourRestartsMeanwhile() {
    startSecondReadout("muon");
    triggerFor(2_000);
    cutOff();
    SimNode neighbour = scenario.followersOf(0).get(0);
    neighbour.kill();
    neighbour.start();
    assertThatObeyingSavesAll();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aLinkThatItHasLeftRaisesNothing(int node) {
    startFarmAndTrigger();
    Set<Host> ends = Set.of(scenario.cluster.nodes().get(node).host(), host);
    simulation.network().cut((from, to) -> ends.contains(from) && ends.contains(to));
    assertThatTheSignalSettlesDown();
  }

  @Test
  void norDoAllItsLinksIfItHasDialledAnew() {
    startFarmAndTrigger();
    host.silenceLinks();
    assertThatTheSignalSettlesDown();
  }

  @Test
  void itPausesOnlyItsOwnRunIfThatHasAShare() {
    simulation.insist(
        () -> simulation.operator().changeRun(RUN, RunChange.NONE.withMaxFillPercent(25)));
    startFarmAndTrigger();
    CompletableFuture<?> othersRise = rise(OTHER_RUN);
    simulation.network().isolate(List.of(host));
    scenario.pass(25_000);

    assertThat(othersRise).isNotDone();
    assertThat(scenario.await(scenario.worker.unchecked().busy(RUN)).cause())
        .isEqualTo(BusySignal.Cause.SHARE);
  }

  @Test
  void andNoRunOnceItsOwnIsClosed() {
    startFarmAndTrigger();
    CompletableFuture<?> othersRise = rise(OTHER_RUN);
    simulation.network().isolate(List.of(host));
    simulation.insist(() -> simulation.operator().closeRun(RUN));
    scenario.pass(25_000);

    assertThat(othersRise).isNotDone();
  }

  private void startSecondReadout(String name) {
    RunSettings narrow = RunSettings.of(1).withRangeWidth(1);
    simulation.insist(() -> simulation.operator().openRun(OTHER_RUN, narrow));
    trickle(simulation.newClient(Role.READOUT, 20_000, name).unchecked(), 0);
  }

  private void trickle(EvbufClient second, long event) {
    CompletableFuture<?> unused = second.put(OTHER_RUN, event, 0, new byte[1]);
    simulation.timeline().afterMs(100, () -> trickle(second, event + 1));
  }

  private void startFarmAndTrigger() {
    startSecondReadout("muon");
    scenario
        .worker
        .unchecked()
        .workAsync(
            WorkOptions.of(Queue.READY, 64),
            claim -> CompletableFuture.completedFuture(Verdict.DELETE));
    triggerFor(2_000);
  }

  private void cutOff() {
    simulation.timeline().afterMs(12_000, simulation.network().isolate(List.of(host)));
  }

  private CompletableFuture<?> rise(long run) {
    return scenario.worker.unchecked().awaitBusy(run, true, Duration.ofMinutes(1));
  }

  private void triggerFor(int ms) {
    for (int passedMs = 0; passedMs < ms; passedMs += GAP_MS) {
      puts.add(readout.put(RUN, puts.size(), 0, new byte[4_000]));
      scenario.pass(GAP_MS);
    }
  }

  private void assertThatObeyingSavesAll() {
    for (CompletableFuture<?> rise = rise(RUN); !rise.isDone(); ) {
      triggerFor(GAP_MS);
    }
    assertThat(puts.stream().map(put -> scenario.await(put).answer()).distinct())
        .containsExactly(Answer.SAVED);
  }

  private void assertThatTheSignalSettlesDown() {
    triggerFor(10_000);
    CompletableFuture<?> rise = rise(RUN);
    triggerFor(20_000);
    assertThat(rise).isNotDone();
  }
}
