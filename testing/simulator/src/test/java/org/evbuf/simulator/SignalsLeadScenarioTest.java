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
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A trigger fills a buffer in eight seconds, and obeys the busy signal as it hears it. */
class SignalsLeadScenarioTest {
  private static final int GAP_MS = 20;

  /** How long the C++ and Python watches go on saying "clear" after their gateway's last word. */
  private static final int SILENCE_MS = 600;

  private final List<CompletableFuture<PutResult>> puts = new ArrayList<>();
  private Scenario scenario;
  private EvbufClient readout;

  @BeforeEach
  void start() {
    startFrom(1);
  }

  @Test
  void noPutIsRefusedIfItHearsAtOnce() {
    triggerUntilBusy();
    assertAllAreSaved();
  }

  /** In some seeds a node is copying survivors forward just then. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void theSignalLeadsByMoreThanASilentGatewayHidesIt(int seed) {
    startFrom(seed);
    triggerUntilBusy();
    triggerFor(SILENCE_MS);
    assertAllAreSaved();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 3_000, 5_000})
  void itAllowsForWhatIsTriggeredWhileAllDisksStall(int afterMs) {
    triggerFor(afterMs);
    scenario.cluster.nodes().forEach(node -> endAfter(6_000, node.disk().stall()));
    triggerUntilBusy();
    assertAllAreSaved();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 3_000, 5_000})
  void andWhileAReadoutIsCutOff(int afterMs) {
    triggerFor(afterMs);
    endAfter(12_000, cutOffReadout());
    triggerUntilBusy();
    assertAllAreSaved();
  }

  /** As behind a gateway, the client has only one put, and the writer all the others. */
  @Test
  void andForWhatAWriterHoldsBehindItsStalledPut() {
    triggerFor(4_000);
    scenario.cluster.nodes().forEach(node -> endAfter(6_000, node.disk().stall()));
    CompletableFuture<?> rise = rise();
    trigger();
    scenario.pass(4_000);
    assertThat(rise).isDone();
  }

  @Test
  void aRunsShareDoesTheSame() {
    scenario.simulation.insist(
        () -> scenario.simulation.operator().changeRun(RUN, RunChange.NONE.withMaxFillPercent(60)));
    triggerFor(2_000);
    endAfter(12_000, cutOffReadout());
    triggerUntilBusy();
    assertAllAreSaved();
  }

  @Test
  void aFarmThatKeptUpHidesNothing() {
    startFarm();
    triggerFor(3_000);
    endAfter(15_000, cutOffReadout());
    CompletableFuture<?> rise = rise();
    triggerFor(8_000);
    assertThat(rise).isDone();
  }

  @Test
  void aTriggerThatStopsByItselfRaisesNothing() {
    CompletableFuture<?> rise = rise();
    triggerFor(4_000);
    scenario.pass(40_000);
    assertThat(rise).isNotDone();
  }

  @Test
  void aReadoutThatPutsOrHasStoppedIsHardlyAsked() {
    startFarm();
    triggerFor(1_000);
    List<Object> questions = new ArrayList<>();
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Response sent && sent.reply() instanceof Reply.RollCall) {
                questions.add(message);
              }
            });
    triggerFor(10_000);
    assertThat(questions).isEmpty();
    scenario.pass(40_000);
    assertThat(questions).hasSizeBetween(1, 3 * scenario.cluster.nodes().size());
  }

  /** The old link's end never reaches the node. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void norDoesALinkThatItsReadoutHasLeft(int node) {
    startFarm();
    triggerFor(2_000);
    Host cutOff = scenario.cluster.nodes().get(node).host();
    Set<Host> ends = Set.of(cutOff, readoutsHost());
    scenario.simulation.network().cut((from, to) -> ends.contains(from) && ends.contains(to));
    triggerFor(10_000);

    CompletableFuture<?> rise = rise();
    triggerFor(20_000);
    assertThat(rise).isNotDone();
  }

  @Test
  void norDoAllTheLinksOfAReadoutThatHasDialledAnew() {
    startFarm();
    triggerFor(2_000);
    readoutsHost().silenceLinks();
    triggerFor(10_000);

    CompletableFuture<?> rise = rise();
    triggerFor(20_000);
    assertThat(rise).isNotDone();
  }

  @Test
  void aReadoutThatStaysSilentIsTakenForDead() {
    triggerFor(2_000);
    cutOffReadout();
    triggerUntilBusy();
    scenario.pass(30_000);
    assertThat(scenario.await(scenario.worker.unchecked().busy()).busy()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/lagging-readout-outruns-the-signal.md",
      withExceptions = AssertionError.class)
  void theSignalAllowsForAReadoutThatIsSecondsBehind() {
    trigger();
    endAfter(9_000, cutOffReadout());
    triggerUntilBusy();
    assertAllAreSaved();
  }

  private void startFrom(long seed) {
    scenario =
        new Scenario(
            new Simulation(seed, Layout.of(3, 1), null), RunSettings.of(1).withRangeWidth(4));
    readout = scenario.simulation.newClient(Role.READOUT, 20_000).unchecked();
  }

  private Runnable cutOffReadout() {
    return scenario.simulation.network().isolate(List.of(readoutsHost()));
  }

  private Host readoutsHost() {
    List<Host> clients = scenario.simulation.clientHosts();
    return clients.get(clients.size() - 1);
  }

  private void startFarm() {
    scenario
        .worker
        .unchecked()
        .workAsync(
            WorkOptions.of(Queue.READY, 64),
            claim -> CompletableFuture.completedFuture(Verdict.DELETE));
  }

  private void endAfter(int ms, Runnable mend) {
    scenario.simulation.timeline().afterMs(ms, mend);
  }

  private CompletableFuture<?> rise() {
    return scenario.worker.unchecked().awaitBusy(RUN, true, Duration.ofMinutes(1));
  }

  private void triggerFor(int ms) {
    for (int passedMs = 0; passedMs < ms; passedMs += GAP_MS) {
      trigger();
    }
  }

  private void triggerUntilBusy() {
    CompletableFuture<?> rise = rise();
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
