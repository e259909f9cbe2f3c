package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.Replica;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data links that move, but carry less than the 20 kB a second that each owner is given. */
@Tag("slow")
class SlowUplinkScenarioTest {
  private static final int FRAGMENT_BYTES = 3_000;

  private final Scenario scenario =
      new Scenario(new Simulation(1, Layout.of(3, 2), null), RunSettings.of(1).withRangeWidth(1));
  private final Network network = scenario.simulation.network();
  private final List<SimNode> nodes = scenario.cluster.nodes();
  private final SimNode slow = nodes.get(0);
  private long nextEvent;

  SlowUplinkScenarioTest() {
    scenario.pass(10_000);
    assertThat(putFor(1_000)).containsOnly(Answer.SAVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_500, 4_000, 10_000})
  void anOwnerGivesUpItsGroupsAndGetsThemBackOnceItHasRecovered(int bytesPerSecond) {
    Runnable recover = network.throttleDataLinks(slow.host(), bytesPerSecond);
    putFor(12_000);

    assertThat(slow.replicas()).noneMatch(Replica::leads);
    assertThat(putFor(20_000)).containsOnly(Answer.SAVED);
    assertThat(slow.replicas()).noneMatch(Replica::leads);

    recover.run();
    scenario.pass(400_000);
    assertThat(slow.replicas()).filteredOn(Replica::leads).hasSize(2);
  }

  @Test
  void aNodeThatHasJustRecoveredHelpsToReplaceTheNext() {
    Runnable recover = network.throttleDataLinks(slow.host(), 4_000);
    putFor(12_000);
    recover.run();
    network.throttleDataLinks(nodes.get(1).host(), 4_000);
    putFor(14_000);

    assertThat(nodes.get(1).replicas()).noneMatch(Replica::leads);
    assertThat(putFor(10_000)).containsOnly(Answer.SAVED);
  }

  @Test
  void nodesThatAreAllSlowDeposeNoOwner() {
    long elections = scenario.electionsWon();
    nodes.forEach(node -> network.throttleDataLinks(node.host(), 10_000));

    assertThat(putFor(40_000)).contains(Answer.UNKNOWN);
    assertThat(scenario.electionsWon()).isEqualTo(elections);
  }

  @Test
  void anOwnerResignsOnlyOnceIfTheOthersAreNoMajority() {
    nodes.get(1).kill();
    putFor(5_000);
    network.throttleDataLinks(slow.host(), 10_000);
    putFor(20_000);
    long elections = scenario.electionsWon();

    assertThat(slow.replicas()).noneMatch(Replica::leads);
    assertThat(putFor(20_000)).containsOnly(Answer.SAVED);
    assertThat(scenario.electionsWon()).isEqualTo(elections);
  }

  @Test
  void aGroupThatAloneHasLoadStaysAmongNodesThatAreAllSlow() {
    long elections = scenario.electionsWon();
    nodes.forEach(node -> network.throttleDataLinks(node.host(), 4_000));
    putFor(40_000, event -> scenario.groupOf(event) == scenario.groupOf(0));

    assertThat(scenario.electionsWon()).isEqualTo(elections);
  }

  @Test
  void groupsHaveAnOwnerAlthoughTheFollowersCannotReachEachOther() {
    List<Host> apart = List.of(nodes.get(1).host(), nodes.get(2).host());
    network.cut((from, to) -> apart.contains(from) && apart.contains(to));
    network.throttleDataLinks(slow.host(), 4_000);
    int ownerlessMs = 0;
    for (int passedMs = 0; passedMs < 40_000; passedMs += 100) {
      putFor(100);
      boolean allOwned =
          slow.replicas().stream()
              .allMatch(replica -> scenario.cluster.ownerOf(replica.group).isPresent());
      ownerlessMs += allOwned ? 0 : 100;
    }

    assertThat(ownerlessMs).isLessThan(5_000);
  }

  /** The other living node could own all groups, and the slow one would then only receive. */
  @Test
  void theLoadIsSavedBesideADeadFollower() {
    nodes.get(1).kill();
    network.throttleDataLinks(slow.host(), 4_000);
    putFor(25_000);

    assertThat(putFor(10_000)).containsOnly(Answer.SAVED);
  }

  private List<Answer> putFor(int durationMs) {
    return putFor(durationMs, event -> true);
  }

  /** The answers that have come by the end, while a worker deletes what is saved. */
  private List<Answer> putFor(int durationMs, LongPredicate triggered) {
    List<Answer> answers = new ArrayList<>();
    for (int passedMs = 0; passedMs < durationMs; passedMs += 50) {
      long event = nextEvent++;
      if (triggered.test(event)) {
        scenario
            .readout
            .put(Scenario.key(event, 0), new byte[FRAGMENT_BYTES])
            .onValue(result -> answers.add(result.answer()));
      }
      scenario
          .worker
          .claim(Scenario.options(Queue.READY).withMax(16))
          .onValue(
              claims -> claims.forEach(claim -> scenario.worker.act(claim, Action.Kind.DELETE)));
      scenario.pass(50);
    }
    return List.copyOf(answers);
  }
}
