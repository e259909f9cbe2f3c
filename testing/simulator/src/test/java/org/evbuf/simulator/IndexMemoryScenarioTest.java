package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.key;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.events.Footprint;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** No repair gives a node more index than its heap holds, and each ends once there is room. */
@Tag("slow")
class IndexMemoryScenarioTest {
  private static final long INDEX_BYTES = 200_000;

  private Scenario scenario;
  private long nextEvent;
  private long mostIndexBytes;

  @Test
  void theOtherNodeOfALostNodesZoneTakesItsReplicasAsTheFarmMakesRoom() {
    start(6, 2);
    while (scenario.cluster.reports().stream().allMatch(r -> r.gauges().fillPermille() < 800)) {
      putSome(event -> true);
    }

    scenario.cluster.nodes().get(5).cutPower();
    scenario.pass(30_000);

    assertThatEveryIndexFitted();
    assertThat(scenario.cluster.degradedGroups()).isNotEmpty();
    assertThat(putSome(event -> true))
        .as("the room goes to the repair")
        .contains(Answer.FULL)
        .doesNotContain(Answer.SAVED);
    drainAndRepair();
  }

  @Test
  void aNodeWhoseGroupsOutgrewItWhileItWasAwayCatchesUpAsTheFarmMakesRoom() {
    start(10, 1);
    SimNode away = scenario.cluster.nodes().get(5);
    List<Integer> groups = away.report().replicas().stream().map(each -> each.group()).toList();
    Runnable reconnect = scenario.simulation.network().isolate(List.of(away.host()));
    scenario.pass(2_000);
    for (int round = 0; round < 60; round++) {
      putSome(event -> groups.contains(scenario.groupOf(event)));
    }
    assertThat(scenario.simulation.checker().unfinished().size() * Footprint.ofEvent(1))
        .isGreaterThan(INDEX_BYTES * 5 / 4);

    reconnect.run();
    scenario.pass(30_000);

    assertThatEveryIndexFitted();
    drainAndRepair();
  }

  private void start(int nodes, int nodesPerZone) {
    Layout usual = Layout.of(nodes, 4);
    Layout layout = new Layout(usual.shape(), nodesPerZone, 80, usual.sizes(), INDEX_BYTES);
    scenario = new Scenario(new Simulation(1, layout, null), RunSettings.of(1).withRangeWidth(1));
    watchIndexes();
  }

  private void watchIndexes() {
    for (NodeReport report : scenario.cluster.reports()) {
      long events = report.replicas().stream().mapToLong(NodeReport.Replica::heldEvents).sum();
      mostIndexBytes = Math.max(mostIndexBytes, events * Footprint.ofEvent(1));
    }
    scenario.simulation.timeline().afterMs(100, this::watchIndexes);
  }

  private List<Answer> putSome(LongPredicate wanted) {
    return LongStream.generate(() -> nextEvent++)
        .filter(wanted)
        .limit(24)
        .mapToObj(event -> scenario.readout.put(key(event, 0), new byte[100]))
        .toList()
        .stream()
        .map(put -> scenario.simulation.await(put).answer())
        .toList();
  }

  private void drainAndRepair() {
    scenario.drain();
    scenario.simulation.awaitFullCopies();
    scenario.pass(20_000);
    assertThat(putSome(event -> true)).containsOnly(Answer.SAVED);
    assertThatEveryIndexFitted();
  }

  private void assertThatEveryIndexFitted() {
    assertThat(mostIndexBytes).isLessThan(INDEX_BYTES * 9 / 8);
  }
}
