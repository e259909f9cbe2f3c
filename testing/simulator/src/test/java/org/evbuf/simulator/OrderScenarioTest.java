package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Test;

/** An operator's order is in force if it succeeded, and did nothing if it was refused. */
class OrderScenarioTest {
  private static final long RUN = Scenario.RUN;
  private static final long NO_SUCH_NODE = 12_345;
  private static final int PAST_LEFT_OUT_WAIT_MS = 5_000;
  private static final RunSettings NARROW = RunSettings.of(2).withRangeWidth(1);
  private static final byte[] FRAGMENT = Scenario.bytes("a fragment");

  private Scenario scenario;

  @Test
  void aPutBackIsInDoubtWhileAGroupServesWithoutTheController() {
    scenario = new Scenario(12, NARROW);
    assertThat(answer(operator().expect(RUN, 1, 0, false))).isEqualTo(Answer.OK);
    List<SimNode> apart = scenario.cluster.holdersOf(scenario.groupOf(eventAwayFromController()));
    Runnable heal = cutOff(apart);

    assertThat(answer(operator().expect(RUN, 1, 0, true))).isEqualTo(Answer.UNKNOWN);
    assertThat(answer(operator().changeRun(RUN, RunChange.NONE.withQuarantineAfter(5))))
        .isEqualTo(Answer.UNKNOWN);

    heal.run();
    scenario.simulation.insist(() -> operator().expect(RUN, 1, 0, true));
    LongStream.range(0, 24).forEach(scenario::save);
    scenario.pass(PAST_LEFT_OUT_WAIT_MS);
    for (long event = 0; event < 24; event++) {
      assertThat(scenario.put(event, 1, FRAGMENT)).isEqualTo(Answer.SAVED);
    }
  }

  @Test
  void aPutBackWaitsForAnOwnerThatHearsOfItLate() {
    scenario = new Scenario(12, NARROW);
    assertThat(answer(operator().expect(RUN, 1, 0, false))).isEqualTo(Answer.OK);
    scenario.pass(1_000);
    long event = eventAwayFromController();
    Runnable heal = cutOff(scenario.cluster.holdersOf(scenario.groupOf(event)));
    Pending<RunRecord> putBack = operator().expect(RUN, 1, 0, true);
    scenario.pass(500);
    assertThat(putBack.ended()).isFalse();
    heal.run();

    assertThat(answer(putBack)).isEqualTo(Answer.OK);
    scenario.save(event);
    scenario.pass(PAST_LEFT_OUT_WAIT_MS);
    assertThat(scenario.put(event, 1, FRAGMENT)).isEqualTo(Answer.SAVED);
  }

  @Test
  void aMarkIsRefusedOnlyIfNoGroupTookIt() {
    scenario = new Scenario(12, NARROW);
    LongStream.range(0, 24).forEach(scenario::save);
    long event = eventAwayFromController();
    scenario.cluster.holdersOf(scenario.groupOf(event)).forEach(SimNode::kill);
    scenario.pass(3_000);

    assertThat(answer(operator().markIncomplete(RUN, event, event))).isEqualTo(Answer.NO_MAJORITY);
    assertThat(answer(operator().markIncomplete(RUN, 0, 23))).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void aCloseThatHasBegunIsInDoubtThoughTheControllerThenStops() {
    scenario = new Scenario(12, NARROW);
    List<SimNode> controller = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    SimNode owner = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    scenario.cluster.holdersOf(scenario.groupOf(eventAwayFromController())).forEach(SimNode::kill);
    Pending<RunRecord> close = operator().closeRun(RUN);
    scenario.pass(1_000);
    controller.stream().filter(node -> node != owner).forEach(SimNode::kill);

    assertThat(answer(close)).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void aLossIsInDoubtOnceTheControllerMayHaveStoppedWaiting() {
    scenario = new Scenario(3, NARROW);
    List<SimNode> nodes = scenario.cluster.nodes();
    List<Long> lost = List.of(nodes.get(0).report().id(), NO_SUCH_NODE);
    nodes.get(0).kill();
    nodes.subList(1, 3).forEach(SimNode::cutPower);
    nodes.subList(1, 3).forEach(SimNode::start);
    scenario.pass(3_000);

    // The old links would put any call in doubt.
    CheckedClient operator = scenario.simulation.newClient(Role.OPERATOR);
    assertThat(answer(operator.admin("lost", admin -> admin.declareLost(lost))))
        .isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void aRunClosesThoughAnOwnerIsCutOffFromTheController() {
    scenario = new Scenario(3, NARROW);
    SimNode controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    SimNode owner =
        LongStream.range(0, 3)
            .mapToObj(scenario::ownerOf)
            .filter(node -> node != controller)
            .findFirst()
            .orElseThrow();
    Set<Host> ends = Set.of(controller.host(), owner.host());
    scenario.simulation.network().cut((from, to) -> ends.contains(from) && ends.contains(to));
    scenario.pass(3_000);

    assertThat(answer(operator().closeRun(RUN))).isEqualTo(Answer.OK);
  }

  @Test
  void aNewControllerLeavesAStoppedGroupOutOfANewRun() {
    scenario = new Scenario(12, NARROW);
    int stopped = scenario.groupOf(eventAwayFromController());
    scenario.cluster.holdersOf(stopped).forEach(SimNode::kill);
    scenario.pass(5_000);
    cutOff(List.of(scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow()));
    scenario.pass(1_500);

    scenario.simulation.insist(() -> operator().openRun(RUN + 1, NARROW));
    assertThat(IntStream.of(scenario.cluster.groupsOf(RUN + 1)))
        .isNotEmpty()
        .doesNotContain(stopped);
  }

  private long eventAwayFromController() {
    return scenario.eventHeldAwayFrom(scenario.cluster.holdersOf(ClusterMap.CONTROLLER));
  }

  /** From the other nodes, but not from clients. */
  private Runnable cutOff(List<SimNode> side) {
    List<Host> nodes = scenario.cluster.nodes().stream().map(SimNode::host).toList();
    List<Host> apart = side.stream().map(SimNode::host).toList();
    return scenario
        .simulation
        .network()
        .cut(
            (from, to) ->
                nodes.containsAll(List.of(from, to)) && apart.contains(from) != apart.contains(to));
  }

  private Answer answer(Pending<?> call) {
    return scenario.simulation.await(call).answer();
  }

  private CheckedClient operator() {
    return scenario.simulation.operator();
  }
}
