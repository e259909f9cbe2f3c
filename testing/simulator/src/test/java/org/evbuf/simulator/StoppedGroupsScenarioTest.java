package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.BusySignal.Cause;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunSummary;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The busy signal while groups have no owner. */
@Tag("slow")
class StoppedGroupsScenarioTest {
  private static final RunSettings SETTINGS = RunSettings.of(2).withRangeWidth(1);

  private Scenario scenario;
  private List<CheckedClient> triggers;

  private void start(int nodes, int groupsPerNode, RunSettings settings) {
    scenario = new Scenario(new Simulation(1, Layout.of(nodes, groupsPerNode), null), settings);
    triggers =
        Stream.generate(() -> scenario.simulation.newClient(Role.READOUT)).limit(12).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itRisesAndFallsWithoutAPutOrTheController(boolean frozen) {
    start(6, 4, SETTINGS);
    List<SimNode> lost = scenario.cluster.holdersOf(ClusterMap.CONTROLLER).subList(0, 2);
    List<CompletableFuture<BusySignal>> rises = waitsFor(true);
    scenario.pass(2_000);

    lost.forEach(frozen ? node -> node.host().program().pause() : SimNode::kill);
    scenario.pass(2_900);
    assertThat(rises).noneMatch(CompletableFuture::isDone);
    scenario.pass(frozen ? 4_000 : 1_000);
    assertThat(rises).allMatch(rise -> rise.isDone() && rise.join().cause() == Cause.STOPPED);
    List<CompletableFuture<BusySignal>> falls = waitsFor(false);
    scenario.pass(20_000);
    assertThat(falls).noneMatch(CompletableFuture::isDone);

    lost.forEach(frozen ? node -> node.host().program().resume() : SimNode::start);
    scenario.pass(5_000);
    assertThat(falls).allMatch(CompletableFuture::isDone);
    assertThat(summary().busy().stoppedMs()).isBetween(20_000L, 29_000L);
    assertThat(summary().busy().totalMs()).isEqualTo(summary().busy().stoppedMs());
  }

  @Test
  void aGroupIsMissedThoughNoneOfItsReplicasIsLeft() {
    start(30, 1, SETTINGS.withMaxStoppedPercent(0));
    List<SimNode> holders = scenario.cluster.holdersOf(scenario.groupOf(0));
    List<CompletableFuture<BusySignal>> rises = waitsFor(true);
    scenario.pass(2_000);
    holders.forEach(SimNode::cutPower);
    scenario.pass(2_500);
    assertThat(rises).noneMatch(CompletableFuture::isDone);
    scenario.pass(5_000);
    assertThat(causes()).containsOnly(Cause.STOPPED);

    scenario.simulation.insist(() -> scenario.simulation.operator().openRun(8, SETTINGS));
    assertThat(causes())
        .as("a run that avoids the group changes nothing")
        .containsOnly(Cause.STOPPED);
    scenario.simulation.await(scenario.simulation.operator().closeRun(Scenario.RUN));
    assertThat(causes()).as("a closing run has no trigger").containsOnly(Cause.NONE);
  }

  @Test
  void belowItsShareTheDetectorGoesOnAndTheSummaryCountsTheRefusals() {
    start(30, 1, SETTINGS);
    scenario.save(0);
    List<SimNode> lost = scenario.cluster.holdersOf(scenario.groupOf(0)).subList(0, 2);
    List<CompletableFuture<BusySignal>> rises = waitsFor(true);
    lost.forEach(SimNode::kill);
    scenario.pass(5_000);
    assertThat(scenario.put(0, 1, new byte[1])).isEqualTo(Answer.NO_MAJORITY);
    scenario.pass(5_000);

    assertThat(rises).noneMatch(CompletableFuture::isDone);
    assertThat(summary().refused()).isEqualTo(new RefusalCounts(0, 0, 1, 0, 0));
    assertThat(summary().busy().totalMs()).isZero();
  }

  @Test
  void noFailoverRaisesIt() {
    start(3, 4, SETTINGS.withMaxStoppedPercent(0));
    List<CompletableFuture<BusySignal>> rises = waitsFor(true);
    for (SimNode node : scenario.cluster.nodes()) {
      node.cutPower();
      scenario.pass(8_000);
      node.start();
      scenario.simulation.awaitFullCopies();
      node.host().program().pause();
      scenario.pass(8_000);
      node.host().program().resume();
      scenario.simulation.awaitFullCopies();
    }
    assertThat(rises).noneMatch(CompletableFuture::isDone);
    assertThat(summary().busy().totalMs()).isZero();
  }

  @Test
  void aZoneThatIsCutOffIsNotBelievedAndCostsNoDeadTime() {
    Layout plain = Layout.of(9, 2);
    Layout zoned =
        new Layout(plain.shape(), 3, plain.segments(), plain.sizes(), plain.indexBytes());
    scenario = new Scenario(new Simulation(1, zoned, null), SETTINGS);
    triggers =
        Stream.generate(() -> scenario.simulation.newClient(Role.READOUT)).limit(12).toList();
    List<Host> nodes = scenario.cluster.nodes().stream().map(SimNode::host).toList();
    List<Host> zone = nodes.subList(0, 3);
    List<CompletableFuture<BusySignal>> rises = waitsFor(true);
    Runnable heal =
        scenario
            .simulation
            .network()
            .cut(
                (a, b) ->
                    nodes.contains(a) && nodes.contains(b) && zone.contains(a) != zone.contains(b));
    scenario.pass(20_000);
    heal.run();
    scenario.pass(10_000);

    assertThat(rises).noneMatch(CompletableFuture::isDone);
    assertThat(summary().busy().totalMs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void aSplitDoesNotKeepItUpWhileEveryGroupServes(int count) {
    start(count, 4, SETTINGS);
    List<Host> nodes = scenario.cluster.nodes().stream().map(SimNode::host).toList();
    List<Host> half = nodes.subList(0, 2);
    scenario
        .simulation
        .network()
        .cut(
            (a, b) ->
                nodes.contains(a) && nodes.contains(b) && half.contains(a) != half.contains(b));
    scenario.pass(15_000);
    for (int event = 0; event < 32; event++) {
      scenario.save(event);
    }

    if (count % 2 == 1) {
      // The larger side is believed, until the client has a second opinion.
      causes();
      scenario.pass(4_000);
    }
    assertThat(causes()).containsOnly(Cause.NONE);
    List<CompletableFuture<BusySignal>> rises = waitsFor(true);
    scenario.pass(20_000);
    assertThat(rises).noneMatch(CompletableFuture::isDone);

    scenario.cluster.nodes().subList(0, 2).forEach(SimNode::kill);
    scenario.pass(4_000);
    assertThat(rises).allMatch(rise -> rise.isDone() && rise.join().cause() == Cause.STOPPED);
  }

  @Test
  void aLoneSurvivorIsBelievedAndNothingIsMarkedForSpace() {
    start(3, 1, new RunSettings(2, 1, 0, 1_000, 300_000, 10).withRetryWindowGivingWay(true));
    for (int event = 0; event < 9; event++) {
      scenario.save(event);
    }
    List<SimNode> lost = scenario.cluster.nodes().subList(0, 2);
    lost.forEach(SimNode::kill);
    scenario.pass(4_000);
    assertThat(causes()).containsOnly(Cause.STOPPED);
    List<CompletableFuture<BusySignal>> falls = waitsFor(false);
    scenario.pass(40_000);
    assertThat(falls).noneMatch(CompletableFuture::isDone);

    lost.forEach(SimNode::start);
    scenario.pass(10_000);
    assertThat(falls).allMatch(CompletableFuture::isDone);
    assertThat(summary().busy().stoppedMs()).isGreaterThan(40_000);
    assertThat(
            scenario
                .await(scenario.simulation.operator().unchecked().admin().ledger(Scenario.RUN))
                .filling())
        .isEqualTo(9);
  }

  private List<CompletableFuture<BusySignal>> waitsFor(boolean busy) {
    return triggers.stream()
        .map(each -> each.unchecked().awaitBusy(busy, Duration.ofHours(1)))
        .toList();
  }

  private List<Cause> causes() {
    List<CompletableFuture<BusySignal>> calls =
        triggers.stream().map(each -> each.unchecked().busy()).toList();
    return calls.stream().map(call -> scenario.await(call).cause()).toList();
  }

  private RunSummary summary() {
    return scenario.await(scenario.worker.unchecked().admin().summary(Scenario.RUN));
  }
}
