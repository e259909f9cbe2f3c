package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import org.evbuf.client.Admin;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The controller's owner loses links to some nodes, while every group keeps a majority. */
@Tag("slow")
class HalfCutControllerScenarioTest {
  enum Cut {
    BOTH_WAYS,
    INBOUND,
    OUTBOUND,
    OUTBOUND_DATA
  }

  private Scenario scenario;
  private Network network;
  private SimNode controller;

  /** The other nodes, with the controller's members last. */
  private List<SimNode> others;

  @ParameterizedTest
  @CsvSource({
    "5, 2, BOTH_WAYS",
    "6, 3, BOTH_WAYS",
    "5, 2, INBOUND",
    "5, 2, OUTBOUND",
    "5, 2, OUTBOUND_DATA",
    "7, 1, BOTH_WAYS",
    "7, 3, BOTH_WAYS",
    "9, 6, BOTH_WAYS",
    "9, 3, INBOUND"
  })
  void runsOpenAndCloseAndNobodyIsReplaced(int nodes, int links, Cut cut) {
    form(nodes);
    List<Host> far = hosts(others.subList(0, links));
    BiPredicate<Host, Host> out = (from, to) -> from == controller.host() && far.contains(to);
    BiPredicate<Host, Host> in = (from, to) -> out.test(to, from);
    switch (cut) {
      case BOTH_WAYS -> network.cut(out.or(in));
      case INBOUND -> network.cut(in);
      case OUTBOUND -> network.cut(out);
      case OUTBOUND_DATA -> network.cutDataLinks(out);
    }
    assertUnharmed();
  }

  @Test
  void twoHalfCutMembersDoNotPassTheRoleBackAndForth() {
    form(7);
    separate(List.of(controller), others.subList(0, 2));
    separate(List.of(others.get(5)), others.subList(2, 4));
    assertUnharmed();
  }

  @Test
  void aReportIsPassedOnTwiceIfNeedBe() {
    form(9);
    separate(List.of(controller), others.subList(0, 6));
    separate(List.of(others.get(0)), others.subList(6, 8));
    scenario.pass(30_000);
    assertAllHeard();
  }

  @Test
  void aNodeThatReachesOnlyOneNeighbourIsStillReplaced() {
    form(7);
    SimNode apart = others.get(0);
    long id = apart.report().id();
    separate(List.of(apart), List.of(controller));
    separate(List.of(apart), others.subList(1, 5));
    scenario.awaitThat(
        "its groups are to move",
        () -> controller.map().groups().stream().noneMatch(group -> group.target().contains(id)));
  }

  private void form(int nodes) {
    scenario = new Scenario(new Simulation(1, Layout.of(nodes, 4), null), RunSettings.of(1));
    scenario.pass(20_000);
    network = scenario.simulation.network();
    controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    others =
        scenario.cluster.nodes().stream()
            .filter(node -> node != controller)
            .sorted(
                Comparator.comparing(scenario.cluster.holdersOf(ClusterMap.CONTROLLER)::contains))
            .toList();
  }

  private void separate(List<SimNode> one, List<SimNode> other) {
    BiPredicate<Host, Host> across =
        (from, to) -> hosts(one).contains(from) && hosts(other).contains(to);
    network.cut(across.or((from, to) -> across.test(to, from)));
  }

  private static List<Host> hosts(List<SimNode> nodes) {
    return nodes.stream().map(SimNode::host).toList();
  }

  private void assertUnharmed() {
    List<List<Long>> targets = targets();
    for (int second = 0; second < 40; second++) {
      scenario.pass(1_000);
      assertThat(scenario.cluster.ownerOf(ClusterMap.CONTROLLER)).contains(controller);
    }
    assertThat(targets()).isEqualTo(targets);
    assertAllHeard();
    scenario.await(admin().openRun(RUN + 1, RunSettings.of(1)));
    assertThat(scenario.cluster.groupsOf(RUN + 1)).hasSize(targets.size() - 1);
    scenario.await(admin().closeRun(RUN));
    scenario.await(admin().discardRun(RUN));
  }

  private void assertAllHeard() {
    ClusterStatus status = scenario.await(admin().status());
    assertThat(status.nodes()).hasSize(1 + others.size()).allMatch(heard -> heard.ageMs() < 2_000);
  }

  private List<List<Long>> targets() {
    return scenario.cluster.map().groups().stream().map(ClusterMap.Group::target).toList();
  }

  private Admin admin() {
    return scenario.simulation.operator().unchecked().admin();
  }
}
