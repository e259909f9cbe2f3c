package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.BusySignal.Cause;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunSummary;
import org.evbuf.server.support.Ticks;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The busy signal, and what a run's summary says of it. */
@Tag("slow")
class BusyScenarioTest {
  private static final byte[] FRAGMENT = new byte[8_000];

  private Scenario scenario;
  private long nextEvent;

  @Test
  void oneNearlyFullGroupStopsEveryTriggerThoughTheControllerIsDown() {
    scenario = new Scenario(30, RunSettings.of(1).withRangeWidth(1 << 20));
    List<SimNode> controllers = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    while (scenario.cluster.holdersOf(scenario.groupOf(nextEvent)).stream()
        .anyMatch(controllers::contains)) {
      nextEvent += 1 << 20;
    }
    List<CheckedClient> triggers =
        Stream.generate(() -> scenario.simulation.newClient(Role.READOUT)).limit(40).toList();
    controllers.stream().limit(2).forEach(SimNode::kill);
    List<CompletableFuture<BusySignal>> waits =
        triggers.stream()
            .map(each -> each.unchecked().awaitBusy(true, Duration.ofHours(1)))
            .toList();
    scenario.pass(3_000);
    assertThat(waits).noneMatch(CompletableFuture::isDone);

    putUntilBusy();
    long risenMs = scenario.simulation.timeline().nowMs();
    scenario.pass(200);
    assertThat(waits).allMatch(wait -> wait.isDone() && wait.join().cause() == Cause.FULL);
    scenario.pass(20_000);
    assertThat(signal().cause()).isEqualTo(Cause.FULL);

    controllers.stream().limit(2).forEach(SimNode::start);
    scenario.simulation.awaitFullCopies();
    scenario.pass(2_000);
    long fullMs = nextSavedFullMs();
    long elapsedMs = scenario.simulation.timeline().nowMs() - risenMs;
    assertThat(fullMs).as("counted without a controller").isGreaterThan(elapsedMs - 250);
    scenario.drain();
    assertThat(
            scenario
                .await(scenario.worker.unchecked().awaitBusy(false, Duration.ofSeconds(5)))
                .busy())
        .isFalse();
    assertThat(summary().refused()).isEqualTo(RefusalCounts.NONE);
  }

  @Test
  void aWarningEndsWithItsNodeAndANodeThatIsCutOffIsNotBelieved() {
    scenario = new Scenario(12, RunSettings.of(1).withRangeWidth(1 << 20));
    List<SimNode> full = scenario.cluster.holdersOf(scenario.groupOf(0));
    SimNode cutOff =
        scenario.cluster.nodes().stream()
            .filter(node -> !full.contains(node))
            .findFirst()
            .orElseThrow();
    List<Host> nodes = scenario.cluster.nodes().stream().map(SimNode::host).toList();
    scenario
        .simulation
        .network()
        .cut(
            (a, b) ->
                nodes.contains(a)
                    && nodes.contains(b)
                    && (a == cutOff.host() || b == cutOff.host()));
    putUntilBusy();
    scenario.pass(2_000);
    for (int client = 0; client < 40; client++) {
      assertThat(
              scenario.await(scenario.simulation.newClient(Role.WORKER).unchecked().busy()).busy())
          .isTrue();
    }
    full.forEach(SimNode::cutPower);
    scenario.pass(3_000);
    assertThat(signal().busy()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, 200", "2, 60", "3, 60", "4, 60"})
  void withFullAfterHalfBuiltEventsDoNotHoldAnObedientTriggerForEver(long seed, int gapMs) {
    scenario =
        new Scenario(
            new Simulation(seed, Layout.of(3, 1), null), RunSettings.of(2).withFullAfterMs(30_000));
    // A signal that rose under 85%, for fast growth, falls again, and the trigger goes on.
    do {
      putUntilBusy(gapMs);
      scenario.pass(5_000);
    } while (!signal().busy());
    scenario.pass(30_000);
    List<Claim> claims = scenario.claim(Scenario.options(Queue.READY).withMax(4));
    assertThat(claims)
        .isNotEmpty()
        .allMatch(claim -> claim.grant().incomplete() == Incomplete.SPACE);
  }

  @Test
  void itIsNeverHeldUpByABufferThatShowsUnder85Percent() {
    scenario = new Scenario(3, RunSettings.of(1));
    putUntilBusy();
    while (signal().busy()) {
      assertThat(scenario.act(scenario.claimOne(), Action.Kind.DELETE)).isEqualTo(Answer.OK);
      scenario.pass(2_000);
      assertThat(signal()).matches(now -> !now.busy() || now.fillPermille() >= 850);
    }
  }

  @Test
  void putsThatTakeUnderASecondLeaveItDownAndSlowerOnesRaiseItUntilTheyEnd() {
    scenario = new Scenario(3, RunSettings.of(1));
    CompletableFuture<BusySignal> rise =
        scenario.worker.unchecked().awaitBusy(true, Duration.ofHours(1));
    putWithDisksThatTake(200);
    assertThat(rise).isNotDone();
    putWithDisksThatTake(600);
    assertThat(rise.getNow(null)).extracting(BusySignal::cause).isEqualTo(Cause.OVERLOADED);
    scenario.pass(2_000);
    assertThat(signal().busy()).isFalse();
    assertThat(summary().busy().overloadedMs()).isPositive();
  }

  private void putWithDisksThatTake(int ms) {
    scenario.cluster.nodes().forEach(node -> node.disk().setSlowestUs(ms * 1000));
    List<Pending<PutResult>> puts = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      puts.add(scenario.readout.put(Scenario.key(nextEvent++, 0), new byte[10]));
      scenario.pass(25);
    }
    assertThat(puts).allMatch(put -> scenario.simulation.await(put).answer() == Answer.SAVED);
  }

  @Test
  void aSummaryCountsEachRefusalOnceAndOutlivesEveryNodesPower() {
    scenario = new Scenario(3, RunSettings.of(1));
    Map<Answer, Long> answers = new EnumMap<>(Answer.class);
    putUntilBusy();
    long roseMs = scenario.simulation.timeline().nowMs();
    while (answers.getOrDefault(Answer.FULL, 0L) < 7) {
      answers.merge(scenario.put(nextEvent++, 0, FRAGMENT), 1L, Long::sum);
    }
    SimNode controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    controller.kill();
    scenario.pass(10_000);
    controller.start();
    scenario.pass(10_000);
    long busyMs = scenario.simulation.timeline().nowMs() - roseMs;
    scenario.simulation.insist(() -> scenario.simulation.operator().closeRun(Scenario.RUN));
    assertThat(scenario.put(nextEvent++, 0, FRAGMENT)).isEqualTo(Answer.RUN_CLOSED);
    scenario.pass(2_000);
    RunSummary before = summary();
    assertThat(before.refused()).isEqualTo(new RefusalCounts(7, 0, 0, 1, 0));
    assertThat(before.busy().totalMs()).isBetween(busyMs - 500, busyMs + 500);
    assertThat(before.stoppedMs() - before.startedMs())
        .isBetween(busyMs, scenario.simulation.timeline().nowMs());

    for (int restart = 1; restart <= 2; restart++) {
      scenario.cluster.nodes().forEach(SimNode::cutPower);
      scenario.readout.host().resetLinks(1);
      scenario.pass(3_000);
      assertThat(scenario.put(nextEvent++, 0, FRAGMENT)).isEqualTo(Answer.NO_MAJORITY);
      scenario.cluster.nodes().forEach(SimNode::start);
      scenario.pass(10_000);
      assertThat(summary())
          .isEqualTo(
              new RunSummary(
                  before.startedMs(),
                  before.stoppedMs(),
                  before.busy(),
                  new RefusalCounts(7, 0, restart, 1, 0),
                  before.eventSpacing(),
                  0,
                  List.of()));
    }
  }

  private void putUntilBusy() {
    putUntilBusy(200);
  }

  private void putUntilBusy(int gapMs) {
    while (!signal().busy()) {
      assertThat(scenario.put(nextEvent++, 0, FRAGMENT)).isEqualTo(Answer.SAVED);
      scenario.pass(gapMs);
    }
  }

  private BusySignal signal() {
    return scenario.await(scenario.readout.unchecked().busy());
  }

  /** The controller saves the busy time once a second, so it is exact only just after a save. */
  private long nextSavedFullMs() {
    long untilMs = scenario.simulation.timeline().nowMs() + 1_000 + Ticks.TICK_MS;
    long staleMs = summary().busy().fullMs();
    long fullMs = staleMs;
    while (fullMs == staleMs && scenario.simulation.timeline().nowMs() <= untilMs) {
      fullMs = summary().busy().fullMs();
    }
    return fullMs;
  }

  private RunSummary summary() {
    return scenario.await(scenario.worker.unchecked().admin().summary(Scenario.RUN));
  }
}
