package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.simulator.Scenario.RUN;
import static org.evbuf.simulator.Scenario.bytes;
import static org.evbuf.simulator.Scenario.key;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Ticks;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One failure at a time, at its worst moment. The checker watches each scenario too. */
class FaultScenarioTest {
  private static final RunSettings NARROW = RunSettings.of(1).withRangeWidth(1);

  @Test
  void deposedOwnerServesNoStaleRead() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.simulation.await(scenario.worker.get(key(0, 0)));
    SimNode deposed = scenario.ownerOf(0);
    scenario.simulation.network().isolate(List.of(deposed.host(), scenario.worker.host()));
    scenario.save(0);

    assertThat(scenario.simulation.await(scenario.worker.get(key(0, 0))).answer())
        .isEqualTo(Answer.NO_MAJORITY);
  }

  @Test
  void restingGroupKeepsItsOwnerUntilThatFallsSilent() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.save(0);
    SimNode owner = scenario.ownerOf(0);
    long elections = scenario.electionsWon();
    long rests = scenario.simulation.coverage().count(CoverageMark.GROUP_QUIESCED);
    scenario.pass(20_000);

    assertThat(scenario.simulation.coverage().count(CoverageMark.GROUP_QUIESCED))
        .isGreaterThan(rests);
    assertThat(scenario.electionsWon()).isEqualTo(elections);

    scenario.simulation.network().isolate(List.of(owner.host()));
    scenario.save(1);
    assertThat(scenario.electionsWon()).isGreaterThan(elections);
  }

  @Test
  void lostMajorityRefusesWritesAndReadsThenRecoversUnaided() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.save(0);
    List<SimNode> followers = scenario.followersOf(0);
    followers.forEach(SimNode::kill);
    scenario.pass(2_000);

    assertThat(scenario.put(1, 0, bytes("refused"))).isEqualTo(Answer.NO_MAJORITY);
    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);

    followers.get(0).start();
    // The other follower might know of a promise that this one's disk has lost.
    scenario.pass(60_000);
    scenario.save(1);
    scenario.drain();
  }

  @Test
  void runGoesOnWhileTheControllerIsDown() {
    Scenario scenario = new Scenario(12, NARROW);
    scenario.pass(2_000);
    List<SimNode> controller = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    List<SimNode> lost = controller.subList(0, controller.size() / 2 + 1);
    long event = scenario.eventHeldAwayFrom(lost);
    scenario.simulation.await(scenario.readout.admin("map", admin -> admin.map()));
    scenario.simulation.await(scenario.worker.admin("map", admin -> admin.map()));
    lost.forEach(SimNode::kill);
    scenario.ownerOf(event).kill();

    scenario.save(event);
    assertThat(scenario.simulation.await(scenario.worker.get(key(event, 0))).value()).hasSize(1);
    assertThat(scenario.act(scenario.claimOne(), DELETE)).isEqualTo(Answer.OK);
    Pending<?> opening =
        scenario.simulation.await(scenario.simulation.operator().openRun(RUN + 1, NARROW));
    assertThat(opening.answer()).isIn(Answer.NO_MAJORITY, Answer.UNKNOWN);
  }

  @Test
  void wipedNodeCannotElectTheReplicaThatMissedAWrite() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    SimNode owner = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    followers.get(0).kill();
    scenario.save(0);
    owner.kill();
    followers.get(1).kill();
    followers.get(1).disk().wipe();
    followers.forEach(SimNode::start);

    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);

    owner.start();
    scenario.simulation.awaitFullCopies();
    scenario.drain();
  }

  @Test
  void rotInTheLastWriteBeforeAPowerCutIsNotTakenForATear() {
    // Peers' marks are saved every sixth tick anyway, so try each moment in between.
    for (int ticks = 0; ticks < 6; ticks++) {
      rotTheLastWriteAfter(1_000 + ticks * Ticks.TICK_MS);
    }
  }

  private static void rotTheLastWriteAfter(int waitMs) {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    byte[] value = bytes("the last thing that was acknowledged");
    SimNode owner = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    followers.get(0).kill();
    scenario.pass(waitMs);
    assertThat(scenario.put(0, 0, value)).isEqualTo(Answer.SAVED);
    scenario.pass(2 * Ticks.TICK_MS);
    owner.cutPower();
    followers.get(1).cutPower();
    assertThat(followers.get(1).disk().rot(value)).isPositive();
    followers.forEach(SimNode::start);
    scenario.pass(3_000);

    owner.start();
    scenario.simulation.awaitFullCopies();

    assertThat(scenario.scanAll().value()).hasSize(1);
  }

  @Test
  void nodeWithAnOlderDiskRejoinsAsANewOne() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    SimNode node = scenario.followersOf(0).get(0);
    long identity = node.report().id();
    SimDisk.Backup backup = node.disk().backUp();
    scenario.save(0);
    scenario.pass(200);

    node.cutPower();
    node.disk().restore(backup);
    node.start();
    scenario.pass(3_000);
    scenario.simulation.awaitFullCopies();

    assertThat(node.report().id()).isNotEqualTo(identity);
    scenario.drain();
  }

  @Test
  void lostNodesAreReplacedOneAfterAnotherUntilNoFirstCopyIsLeft() {
    Scenario scenario = new Scenario(6, NARROW);
    LongStream.range(0, 40).forEach(scenario::save);

    for (SimNode node : scenario.cluster.holdersOf(scenario.groupOf(0))) {
      node.cutPower();
      scenario.simulation.awaitFullCopies();
    }

    assertThat(scenario.scanAll().value()).hasSize(40);
  }

  @Test
  void scrubMendsEachDamagedCopyBeforeTheNextIsLost() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    byte[] value = bytes("a payload that will rot on every node");
    assertThat(scenario.put(0, 0, value)).isEqualTo(Answer.SAVED);
    scenario.save(1);

    for (SimNode node : scenario.cluster.nodes()) {
      node.kill();
      assertThat(node.disk().rot(value)).isPositive();
      node.start();
      scenario.awaitThat(
          "the copy is fetched", () -> node.report().counters().repairedBytes() >= value.length);
      scenario.pass(2_000);
    }

    assertThat(scenario.scanAll().value()).hasSize(2);
  }

  /** After a first pass, it is in the cache of blocks as well. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40_000})
  void scrubFindsDamageOnDiskWhileThePayloadIsStillInMemory(int intactMs) {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    byte[] value = bytes("a payload that rots under its copy in memory");
    assertThat(scenario.put(0, 0, value)).isEqualTo(Answer.SAVED);
    LongStream.range(1, 4).forEach(scenario::save);
    SimNode owner = scenario.ownerOf(0);
    scenario.pass(intactMs);
    assertThat(owner.disk().rot(value)).isPositive();

    scenario.pass(40_000);

    assertThat(scenario.simulation.majorityRule().holdersOf(Scenario.key(0, 0))).contains(owner);
  }

  @Test
  void drainedNodeHoldsNothingAndRollingRestartLosesNothing() {
    Scenario scenario = new Scenario(4, NARROW);
    LongStream.range(0, 20).forEach(scenario::save);
    SimNode drained = scenario.cluster.nodes().get(0);
    long identity = drained.report().id();

    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(identity, true)));
    scenario.awaitThat("the node is empty", () -> drained.report().replicas().isEmpty());
    long event = 20;
    for (SimNode node : scenario.cluster.nodes()) {
      node.kill();
      scenario.save(event++);
      node.start();
      scenario.simulation.awaitFullCopies();
      assertThat(scenario.cluster.map().groups())
          .noneMatch(group -> group.members().includes(identity));
    }

    // A crash brings back a copy discarded since the last checkpoint, until peers confirm again.
    scenario.pass(1_000);
    assertThat(drained.report().gauges().storedBytes()).isZero();
    assertThat(scenario.scanAll().value()).hasSize(24);
  }

  @Test
  void nodeLostWhileTheBufferIsFullIsRebuiltBeforeAnythingDrains() {
    Scenario scenario = new Scenario(3, RunSettings.of(200).withRangeWidth(1));
    for (long event = 0; scenario.put(event, 0, new byte[10]) == Answer.SAVED; ) {
      event++;
    }

    SimNode lost = scenario.cluster.nodes().get(2);
    lost.cutPower();
    lost.disk().wipe();
    lost.start();
    scenario.pass(3_000);

    scenario.simulation.awaitFullCopies();
    assertThat(lost.report().gauges().storedBytes()).isPositive();
  }

  @Test
  void fullNodeSurvivesACrashLoop() {
    Scenario scenario = new Scenario(3, NARROW);
    for (long event = 0; scenario.put(event, 0, new byte[15_000]) == Answer.SAVED; ) {
      event++;
    }

    for (int crash = 0; crash < 40; crash++) {
      scenario.cluster.nodes().forEach(SimNode::cutPower);
      scenario.cluster.nodes().forEach(SimNode::start);
      scenario.pass(crash % 2 == 0 ? 20 : 500);
    }

    scenario.simulation.awaitFullCopies();
    scenario.drain();
    scenario.simulation.awaitSpace();
  }
}
