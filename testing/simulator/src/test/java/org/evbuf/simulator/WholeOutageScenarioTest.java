package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.client.Admin;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A run's summary counts the time in which most nodes were down as stopped, and no other time. */
class WholeOutageScenarioTest {
  private static final int OUTAGE_MS = 20_000;

  private Scenario scenario = new Scenario(3, RunSettings.of(1));
  private final List<SimNode> nodes = scenario.cluster.nodes();
  private long nextEvent;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachOutageCountsOnce(boolean frozen) {
    for (long outages = 1; outages <= 2; outages++) {
      takeData();
      nodes.forEach(frozen ? node -> node.host().program().pause() : SimNode::cutPower);
      scenario.pass(OUTAGE_MS);
      nodes.forEach(frozen ? node -> node.host().program().resume() : SimNode::start);
      scenario.pass(10_000);
      assertThat(stoppedMs() / outages).isBetween(OUTAGE_MS - 500L, OUTAGE_MS + 3_000L);
    }
  }

  /** The signal would rise after 3 s, but nobody asks for it. */
  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "2,false", "0,true", "1,true", "2,true"})
  void soDoesOneThatASingleNodeOutlives(int survivor, boolean frozen) {
    List<SimNode> most = nodes.stream().filter(node -> node != nodes.get(survivor)).toList();
    takeData();
    most.forEach(frozen ? node -> node.host().program().pause() : SimNode::kill);
    scenario.pass(OUTAGE_MS);
    most.forEach(frozen ? node -> node.host().program().resume() : SimNode::start);
    scenario.pass(10_000);
    assertThat(stoppedMs()).isBetween(OUTAGE_MS - 6_000L, OUTAGE_MS + 3_000L);
  }

  @Test
  void aLongIdleTimeBeforeItDoesNotCount() {
    scenario.pass(120_000);
    nodes.forEach(SimNode::kill);
    scenario.pass(OUTAGE_MS);
    nodes.forEach(SimNode::start);
    scenario.pass(10_000);
    assertThat(stoppedMs()).isBetween(OUTAGE_MS - 500L, OUTAGE_MS + 13_000L);
  }

  @Test
  void aNewOwnerWhoseClockIsAheadFindsNone() {
    SimNode owner = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    for (SimNode other : nodes.stream().filter(node -> node != owner).toList()) {
      other.kill();
      other.setClockErrorMs(15_000);
      other.start();
      scenario.pass(60_000);
    }
    owner.host().program().pause();
    scenario.pass(OUTAGE_MS);
    owner.host().program().resume();
    scenario.pass(60_000);
    assertThat(stoppedMs()).isZero();
  }

  @Test
  void norDoesAControllerThatIsCutOffFromMostNodes() {
    scenario = new Scenario(16, RunSettings.of(1).withMaxStoppedPercent(50));
    takeData();
    List<Host> all = scenario.cluster.nodes().stream().map(SimNode::host).toList();
    List<Host> few =
        scenario.cluster.holdersOf(ClusterMap.CONTROLLER).stream().map(SimNode::host).toList();
    Runnable heal =
        scenario
            .simulation
            .network()
            .cut((a, b) -> all.containsAll(List.of(a, b)) && few.contains(a) != few.contains(b));
    scenario.pass(OUTAGE_MS);
    heal.run();
    scenario.pass(20_000);
    assertThat(stoppedMs()).isZero();
  }

  @Test
  void oneThatTheControllersNodesOutliveCountsToo() {
    scenario = new Scenario(16, RunSettings.of(1));
    takeData();
    List<SimNode> spared = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    List<SimNode> most =
        scenario.cluster.nodes().stream().filter(node -> !spared.contains(node)).toList();
    most.forEach(SimNode::kill);
    scenario.pass(3 * OUTAGE_MS);
    most.forEach(SimNode::start);
    scenario.pass(20_000);
    assertThat(stoppedMs()).isBetween(3 * OUTAGE_MS - 6_000L, 3 * OUTAGE_MS + 6_000L);
  }

  /** The new run takes only the groups that serve. */
  @Test
  void itCountsForARunThatIsClosedMeanwhileAndNotForTheNext() {
    scenario = new Scenario(16, RunSettings.of(1));
    takeData();
    List<SimNode> spared = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    List<SimNode> most =
        scenario.cluster.nodes().stream().filter(node -> !spared.contains(node)).toList();
    Admin admin = scenario.simulation.operator().unchecked().admin();
    most.forEach(SimNode::kill);
    scenario.pass(OUTAGE_MS);
    var unusedClose = admin.closeRun(Scenario.RUN);
    var unusedOpen = admin.openRun(Scenario.RUN + 1, RunSettings.of(1));
    scenario.pass(2 * OUTAGE_MS);
    most.forEach(SimNode::start);
    scenario.pass(20_000);
    assertThat(stoppedMs()).isBetween(OUTAGE_MS - 6_000L, OUTAGE_MS + 6_000L);
    assertThat(scenario.await(admin.summary(Scenario.RUN + 1)).busy().stoppedMs()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/summary-counts-a-harmless-split.md",
      withExceptions = AssertionError.class)
  void aSplitInWhichEveryGroupServesIsNoOutage() {
    scenario = new Scenario(5, RunSettings.of(1));
    takeData();
    List<Host> all = scenario.cluster.nodes().stream().map(SimNode::host).toList();
    List<Host> two = all.subList(0, 2);
    Runnable heal =
        scenario
            .simulation
            .network()
            .cut((a, b) -> all.containsAll(List.of(a, b)) && two.contains(a) != two.contains(b));
    scenario.pass(3 * OUTAGE_MS);
    heal.run();
    scenario.pass(20_000);
    assertThat(stoppedMs()).isLessThan(6_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesThatReturnWithAnOldMapStopNoNewRun(boolean frozen) {
    RunSettings strict = RunSettings.of(1).withMaxStoppedPercent(1);
    scenario = new Scenario(7, strict);
    takeData();
    List<SimNode> controller = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    List<SimNode> two =
        IntStream.range(1, scenario.cluster.map().groups().size())
            .mapToObj(group -> scenario.cluster.holdersOf(group).subList(0, 2))
            .filter(
                pair -> 2 * pair.stream().filter(controller::contains).count() < controller.size())
            .findFirst()
            .orElseThrow();
    two.forEach(frozen ? node -> node.host().program().pause() : SimNode::kill);
    scenario.pass(12_000);
    Admin admin = scenario.simulation.operator().unchecked().admin();
    long next = Scenario.RUN + 1;
    scenario.await(admin.openRun(next, strict));
    scenario.await(admin.closeRun(Scenario.RUN).exceptionally(awaitsTheStoppedGroups -> null));
    scenario.pass(20_000);
    long beforeMs = scenario.await(admin.summary(next)).busy().stoppedMs();

    // The map's way to them is long.
    two.forEach(node -> scenario.simulation.network().lag(node.host(), 300));
    two.forEach(frozen ? node -> node.host().program().resume() : SimNode::start);
    scenario.pass(30_000);

    assertThat(scenario.await(admin.summary(next)).busy().stoppedMs()).isEqualTo(beforeMs);
  }

  private void takeData() {
    for (int i = 0; i < 150; i++) {
      assertThat(scenario.put(nextEvent++, 0, new byte[1])).isEqualTo(Answer.SAVED);
      scenario.pass(50);
    }
  }

  private long stoppedMs() {
    return scenario
        .await(scenario.worker.unchecked().admin().summary(Scenario.RUN))
        .busy()
        .stoppedMs();
  }
}
