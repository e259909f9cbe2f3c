package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evbuf.client.Admin;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Zones of two nodes are taken out for a time. */
@Tag("slow")
class ZoneOutScenarioTest {
  private static final Duration TIME = Duration.ofSeconds(60);

  private final Scenario scenario = withZones(4);
  private final List<Pending<?>> puts = new ArrayList<>();
  private boolean loaded;

  private static Scenario withZones(int zones) {
    Layout small = Layout.of(2 * zones, 1);
    Layout layout = new Layout(small.shape(), 2, 80, small.sizes(), small.indexBytes());
    Scenario scenario =
        new Scenario(new Simulation(1, layout, null), RunSettings.of(1).withRangeWidth(1));
    scenario.pass(5_000);
    return scenario;
  }

  private <T> Pending<T> order(Function<Admin, CompletableFuture<T>> call) {
    return scenario.simulation.await(scenario.simulation.operator().admin("order", call));
  }

  private List<SimNode> nodesOf(String zone) {
    return scenario.cluster.nodes().stream().filter(node -> node.zone().equals(zone)).toList();
  }

  private void takeOut(String zone) {
    assertThat(order(admin -> admin.takeOut(zone, TIME)).answer()).isEqualTo(Answer.OK);
    while (!order(admin -> admin.groupsNeeding(zone)).value().isEmpty()) {
      scenario.pass(20);
    }
  }

  private void putSteadily() {
    if (loaded) {
      puts.add(scenario.readout.put(Scenario.key(puts.size(), 0), bytes("event " + puts.size())));
      scenario.simulation.timeline().afterMs(20, this::putSteadily);
    }
  }

  private List<Set<Long>> targets() {
    return scenario.cluster.map().groups().stream().map(g -> Set.copyOf(g.target())).toList();
  }

  private boolean isInATarget(List<SimNode> nodes) {
    return nodes.stream()
        .anyMatch(node -> targets().stream().anyMatch(each -> each.contains(node.report().id())));
  }

  private static boolean ownsAGroup(SimNode node) {
    return node.report().replicas().stream().anyMatch(NodeReport.Replica::owner);
  }

  @Test
  void zoneAfterZoneRestartsUnderLoadWithNoRefusalAndNoRepair() {
    List<Set<Long>> before = targets();
    loaded = true;
    putSteadily();
    for (String zone : List.of("zone0", "zone1")) {
      List<SimNode> nodes = nodesOf(zone);
      takeOut(zone);
      assertThat(nodes).noneMatch(ZoneOutScenarioTest::ownsAGroup);
      nodes.forEach(SimNode::cutPower);
      scenario.pass(13_000);
      nodes.forEach(SimNode::start);
      scenario.simulation.awaitFullCopies();
      assertThat(order(admin -> admin.bringBack(zone)).answer()).isEqualTo(Answer.OK);
      scenario.awaitThat(
          "it has its groups", () -> nodes.stream().allMatch(ZoneOutScenarioTest::ownsAGroup));
    }
    loaded = false;

    assertThat(puts).allMatch(put -> scenario.simulation.await(put).answer() == Answer.SAVED);
    assertThat(targets()).isEqualTo(before);
  }

  @Test
  void fromWhenItMayStopEverySavedPayloadIsOnAMajorityWithoutIt() {
    List<SimNode> followers = scenario.followersOf(0);
    List<SimNode> zone = nodesOf(followers.get(0).zone());
    // The zone's follower would make each majority of this group if it could.
    scenario.simulation.network().lag(followers.get(1).host(), 60);
    loaded = true;
    putSteadily();
    scenario.pass(2_000);

    takeOut(followers.get(0).zone());

    for (int look = 0; look < 20; look++, scenario.pass(23)) {
      for (int event = 0; event < puts.size(); event++) {
        if (puts.get(event).ended()) {
          assertThat(scenario.simulation.majorityRule().holdersOf(Scenario.key(event, 0)))
              .filteredOn(node -> !zone.contains(node))
              .hasSizeGreaterThanOrEqualTo(2);
        }
      }
    }
  }

  @Test
  void repairStartsAtTheDeadline() {
    List<SimNode> zone = nodesOf("zone0");
    takeOut("zone0");
    zone.forEach(SimNode::cutPower);
    scenario.pass(50_000);
    assertThat(isInATarget(zone)).isTrue();

    scenario.pass(12_000);
    assertThat(isInATarget(zone)).isFalse();
    scenario.simulation.awaitFullCopies();
  }

  @Test
  void repairStartsOnAFurtherFailure() {
    List<SimNode> zone = nodesOf("zone0");
    takeOut("zone0");
    List<Long> controller = scenario.cluster.map().groups().get(0).target();
    zone.forEach(SimNode::cutPower);
    scenario.cluster.upNodes().stream()
        .filter(node -> !controller.contains(node.report().id()))
        .findFirst()
        .orElseThrow()
        .cutPower();
    List<Set<Long>> before = targets();
    scenario.pass(13_000);

    assertThat(scenario.cluster.map().nodes()).noneMatch(ClusterMap.Node::out);
    assertThat(targets()).isNotEqualTo(before);
    assertThat(order(admin -> admin.groupsNeeding("zone0")).answer()).isEqualTo(Answer.INVALID);
  }

  @Test
  void aZoneThatIsOutButStillUpStandsInForAVoterThatDies() {
    String zone = scenario.followersOf(0).get(0).zone();
    takeOut(zone);
    scenario.followersOf(0).stream()
        .filter(node -> !node.zone().equals(zone))
        .forEach(SimNode::cutPower);

    scenario.save(0);
  }

  @Test
  void isRefusedIfAGroupOrTheControllerWouldLoseItsMajority() {
    for (int group : List.of(ClusterMap.CONTROLLER, scenario.groupOf(0))) {
      List<SimNode> voters = scenario.cluster.holdersOf(group);
      voters.get(0).kill();
      scenario.pass(4_000);
      assertThat(order(admin -> admin.takeOut(voters.get(1).zone(), TIME)).answer())
          .isEqualTo(Answer.INVALID);
      voters.get(0).start();
      scenario.simulation.awaitFullCopies();
    }
    assertThat(scenario.cluster.map().nodes()).noneMatch(ClusterMap.Node::out);

    List<SimNode> voters = scenario.cluster.holdersOf(scenario.groupOf(0));
    takeOut(voters.get(0).zone());
    assertThat(order(admin -> admin.takeOut(voters.get(1).zone(), TIME)).answer())
        .isEqualTo(Answer.INVALID);
  }
}
