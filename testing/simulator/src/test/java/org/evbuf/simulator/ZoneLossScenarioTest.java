package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.Replica;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three zones of two nodes. One zone is lost, or might be, while replicas move. */
class ZoneLossScenarioTest {
  private static final int EVENTS = 24;

  private Scenario scenario;
  private List<SimNode> nodes;

  private void form(int nodeCount) {
    Layout small = Layout.of(nodeCount, 2);
    Layout layout =
        new Layout(small.shape(), 2, small.segments(), small.sizes(), small.indexBytes());
    scenario = new Scenario(new Simulation(1, layout, null), RunSettings.of(1).withRangeWidth(1));
    nodes = scenario.cluster.nodes();
    LongStream.range(0, EVENTS).forEach(scenario::save);
    scenario.passUntil(this::settled);
    scenario.pass(3_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5, 20})
  void aZoneThatIsLostDuringADrainStopsNoGroup(int laterMs) {
    form(6);
    drain(0);

    loseAtFourVoters(laterMs, 0, 1);
  }

  @Test
  void aZoneThatIsLostWhileANodeIsAddedStopsNoGroup() {
    form(5);
    scenario.cluster.addNodes(1);
    nodes = scenario.cluster.nodes();

    loseAtFourVoters(0, 4, 5);
  }

  @Test
  void aZoneThatIsLostDuringItsRepairStopsNoGroup() {
    form(6);
    nodes.get(0).kill();

    loseAtFourVoters(0, 0, 1);
  }

  @Test
  void drainsInTwoZonesNeverLeaveOneZoneTheMajority() {
    form(6);
    nodes.get(3).kill();
    drain(0, 2);
    long untilMs = scenario.simulation.timeline().nowMs() + 6_000;

    scenario.passUntil(() -> noZoneIsNeeded() && scenario.simulation.timeline().nowMs() >= untilMs);
    nodes.get(3).start();
    scenario.passUntil(() -> noZoneIsNeeded() && Stream.of(0, 2).allMatch(this::holdsNothing));
  }

  @Test
  void aSwapIsTakenBackIfItsNewVoterDies() {
    form(6);
    drain(0);
    scenario.passUntil(
        () -> membersInLogsOf(nodes.get(0)).anyMatch(members -> members.voters().size() == 4));
    long newcomer = nodes.get(1).report().id();
    nodes.get(1).kill();

    scenario.pass(4_000);

    assertThat(membersInLogsOf(nodes.get(0)))
        .noneMatch(members -> members.swapping() && members.joining() == newcomer);
    assertThat(scenario.scanAll().value()).hasSize(EVENTS);
  }

  /** A voter dies in the middle of another's drain, which is undone to make up for it. */
  @Test
  void bothVotersOfASwapStayIfAThirdMustGo() {
    scenario = new Scenario(4, RunSettings.of(1));
    nodes = scenario.cluster.nodes();
    scenario.save(0);
    scenario.pass(3_000);
    int group = scenario.groupOf(0);
    SimNode leaver = scenario.followersOf(0).get(0);
    SimNode third = scenario.followersOf(0).get(1);
    SimNode owner = scenario.ownerOf(0);
    drain(nodes.indexOf(leaver));
    scenario.passUntil(() -> membersAt(owner, group).swapping());
    third.kill();
    long id = leaver.report().id();
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("undo", admin -> admin.drain(id, false)));

    scenario.passUntil(() -> !scenario.cluster.degradedGroups().contains(group));

    assertThat(scenario.cluster.holdersOf(group)).hasSize(3).contains(leaver);
  }

  private static Membership membersAt(SimNode node, int group) {
    return node.replicas().stream()
        .filter(each -> each.group == group)
        .findAny()
        .orElseThrow()
        .members();
  }

  private void loseAtFourVoters(int laterMs, int first, int second) {
    List<SimNode> zone = List.of(nodes.get(first), nodes.get(second));
    scenario.passUntil(
        () ->
            nodes.stream()
                .filter(node -> !zone.contains(node))
                .flatMap(ZoneLossScenarioTest::membersInLogsOf)
                .anyMatch(members -> members.voters().size() == 4));
    scenario.pass(laterMs);
    zone.forEach(SimNode::kill);
    scenario.pass(4_000);

    assertThat(IntStream.range(0, scenario.cluster.map().groups().size()))
        .allMatch(group -> scenario.cluster.ownerOf(group).isPresent());
    LongStream.range(EVENTS, 2 * EVENTS).forEach(scenario::save);
    assertThat(scenario.scanAll().value()).hasSize(2 * EVENTS);
  }

  /** Fails if the loss of some zone would stop a group. */
  private boolean noZoneIsNeeded() {
    ClusterMap map = scenario.cluster.map();
    for (Membership members :
        scenario.cluster.upNodes().stream()
            .flatMap(ZoneLossScenarioTest::membersInLogsOf)
            .toList()) {
      for (String zone : List.of("zone0", "zone1", "zone2")) {
        assertThat(members.isQuorum(voter -> !map.node(voter).orElseThrow().zone().equals(zone)))
            .as("%s without %s", members, zone)
            .isTrue();
      }
    }
    return true;
  }

  private void drain(int... places) {
    List<Long> ids = IntStream.of(places).mapToObj(i -> nodes.get(i).report().id()).toList();
    scenario.simulation.operator().admin("drain", admin -> admin.drain(ids, true));
  }

  private boolean holdsNothing(int place) {
    return nodes.get(place).replicas().isEmpty();
  }

  private boolean settled() {
    return scenario.cluster.map().groups().stream().allMatch(ClusterMap.Group::settled);
  }

  private static Stream<Membership> membersInLogsOf(SimNode node) {
    return node.replicas().stream().map(Replica::members);
  }
}
