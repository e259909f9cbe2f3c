package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.evbuf.client.Admin;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.CpuCost;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A node that works, but slowly. Each node starts out owning one group. */
@Tag("slow")
class SlowNodeScenarioTest {
  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(1));
  private final List<CheckedClient> readouts =
      Stream.generate(() -> scenario.simulation.newClient(Role.READOUT)).limit(10).toList();
  private final SimNode slow = scenario.ownerOf(0);
  private long nextEvent = 1;

  @Test
  void itHandsItsGroupOverWithTheLeasesAndGetsItBackOnceItHasRecovered() {
    scenario.save(0);
    Claim claim =
        scenario.claim(Scenario.options(Queue.READY).withLease(Duration.ofSeconds(30))).get(0);
    Runnable recover = scenario.simulation.network().lag(slow.host(), 40);
    putFor(5_000);

    assertThat(groupsOwnedBy(slow)).isZero();
    assertThat(scenario.act(claim, Action.Kind.DELETE)).isEqualTo(Answer.OK);

    scenario.drain();
    scenario.pass(40_000);
    assertThat(groupsOwnedBy(slow)).isZero();
    recover.run();
    scenario.pass(5_000);
    assertThat(groupsOwnedBy(slow)).isOne();
  }

  @Test
  void aShortageOfASecondMovesNothing() {
    putFor(2_000);
    long elections = scenario.electionsWon();
    Runnable recover = Sickness.STARVED.afflict(slow, scenario.simulation.network());
    putFor(1_000);
    recover.run();
    putFor(4_000);

    assertThat(scenario.electionsWon()).isEqualTo(elections);
  }

  @Test
  void aVerySlowNodeIsGivenTheTimeToHandOver() {
    putFor(2_000);
    scenario.simulation.network().lag(slow.host(), 250);

    putFor(5_000);

    assertThat(groupsOwnedBy(slow)).isZero();
  }

  @Test
  void aNodeThatHasRecoveredRelievesItsSuccessorInTurn() {
    Runnable recover = scenario.simulation.network().lag(slow.host(), 40);
    putFor(5_000);
    recover.run();
    SimNode successor = scenario.ownerOf(0);
    scenario.simulation.network().lag(successor.host(), 40);
    for (int second = 0; second < 10; second++) {
      putFor(1_000);
      deleteWithoutWaiting();
    }

    assertThat(groupsOwnedBy(successor)).isZero();
    assertThat(scenario.cluster.nodes()).allMatch(node -> groupsOwnedBy(node) <= 2);
  }

  @Test
  void groupsReturnUnderLoadOnceTheirOwnersHaveRecovered() {
    putFor(2_000);
    List<Runnable> recoveries =
        scenario.followersOf(0).stream()
            .map(node -> Sickness.STARVED.afflict(node, scenario.simulation.network()))
            .toList();
    putFor(3_000);
    assertThat(groupsOwnedBy(slow)).isEqualTo(3);

    recoveries.forEach(Runnable::run);
    putFor(3_000);
    assertThat(scenario.cluster.nodes()).allMatch(node -> groupsOwnedBy(node) == 1);
  }

  @Test
  void anOverwhelmedNodeHandsOverAllItsGroupsAndGetsNoneBack() {
    Scenario wide =
        new Scenario(new Simulation(1, Layout.of(4, 8), null), RunSettings.of(1).withRangeWidth(1));
    SimNode starved = wide.ownerOf(0);
    List<Long> owned = new ArrayList<>();
    wide.simulation.network().lag(starved.host(), 250);
    for (long event = 0; event < 500; event++) {
      wide.readout.put(Scenario.key(event, 0), Scenario.bytes("a fragment"));
      wide.pass(20);
      owned.add(groupsOwnedBy(starved));
    }

    assertThat(owned).isSortedAccordingTo(Comparator.reverseOrder()).startsWith(8L).endsWith(0L);
  }

  @Test
  void nothingIsHandedToNodesThatHaveJustRestarted() {
    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(4_000);
    SimNode owner = scenario.ownerOf(0);
    scenario.simulation.network().lag(owner.host(), 40);

    putFor(8_000);
    assertThat(groupsOwnedBy(owner)).isOne();

    putFor(8_000);
    assertThat(groupsOwnedBy(owner)).isZero();
  }

  @Test
  void theControllersOwnerHandsOverThoughManyMoreClientsListenToIt() {
    // Clients greet only the nodes of a large cluster.
    Scenario large = new Scenario(18, RunSettings.of(1).withRangeWidth(1));
    SimNode controller = large.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    for (int i = 0; i < 60; i++) {
      large.simulation.newClient(Role.OPERATOR).admin("status", Admin::status);
    }
    for (long event = 0; event < 800; event++) {
      if (event == 300) {
        assertThat(groupsOwnedBy(controller)).isOne();
        large.simulation.network().lag(controller.host(), 60);
      }
      large.readout.put(Scenario.key(event, 0), Scenario.bytes("a fragment"));
      large.pass(10);
    }

    assertThat(groupsOwnedBy(controller)).isZero();
  }

  @Test
  void nothingMovesWhenAllAreSlow() {
    scenario.cluster.nodes().forEach(node -> scenario.simulation.network().lag(node.host(), 20));
    putFor(5_000);

    assertThat(scenario.cluster.nodes()).allMatch(node -> groupsOwnedBy(node) == 1);
  }

  @Test
  void aSlowProcessorIsNoReasonToHandOver() {
    slow.setCost(new CpuCost(600, 0.05));
    for (int passedMs = 0; passedMs < 24_000; passedMs += 5) {
      scenario.readout.put(Scenario.key(nextEvent++, 0), Scenario.bytes("a fragment"));
      scenario.pass(5);
      if (passedMs % 500 == 0) {
        deleteWithoutWaiting();
      }
    }

    assertThat(groupsOwnedBy(slow)).isOne();
  }

  @Test
  void aSuccessorDoesNotSeemSlowForWhatPutsWaitedBeforeItsTime() {
    putFor(2_000);
    List<Integer> waitsMs = new ArrayList<>();
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Packet packet) {
                waitsMs.add(packet.health().load().waitMs());
              }
            });
    scenario.followersOf(0).get(0).kill();
    slow.kill();
    putFor(2_000);
    slow.start();
    putFor(3_000);

    assertThat(Collections.max(waitsMs)).isBetween(1, 100);
  }

  @Test
  void oneStallIsNoReasonToHandOver() {
    putFor(2_000);
    Runnable recover = scenario.simulation.network().lag(slow.host(), 90);
    putFor(200);
    recover.run();
    putFor(3_000);

    assertThat(groupsOwnedBy(slow)).isOne();
  }

  /** Each put's check recovers the disks, which takes long if events pile up on them. */
  private void deleteWithoutWaiting() {
    for (int group = 0; group < 3; group++) {
      scenario
          .worker
          .claim(Scenario.options(Queue.READY).withMax(256).withLease(Duration.ofSeconds(30)))
          .onValue(
              claims -> claims.forEach(claim -> scenario.worker.act(claim, Action.Kind.DELETE)));
    }
  }

  private void putFor(int durationMs) {
    for (int passedMs = 0; passedMs < durationMs; passedMs += 20) {
      long event = nextEvent++;
      readouts
          .get((int) (event % readouts.size()))
          .put(Scenario.key(event, 0), Scenario.bytes("a fragment"));
      scenario.pass(20);
    }
  }

  private static long groupsOwnedBy(SimNode node) {
    return node.report().replicas().stream()
        .filter(replica -> replica.owner() && replica.group() != ClusterMap.CONTROLLER)
        .count();
  }
}
