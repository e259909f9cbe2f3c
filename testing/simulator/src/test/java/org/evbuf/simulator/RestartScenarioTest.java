package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeReport.Trust;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.store.Recovery;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restarted replica asks its voters, unless its marker shows that its disk is as it left it. */
class RestartScenarioTest {
  private static final int EVENTS = 20;
  private static final int LONG_MS = 200_000;

  /** A power cut of all, after which only the witness's disk has what was saved in one group. */
  private static final class RolledBack {
    final Scenario scenario;
    final int group;
    final SimNode witness;
    final SimNode older;

    RolledBack(int nodes, int events, int settleMs) {
      this(nodes, events, settleMs, SimNode::cutPower);
    }

    RolledBack(int nodes, int events, int settleMs, Consumer<SimNode> stop) {
      scenario = new Scenario(nodes, RunSettings.of(1));
      scenario.introduceReadout();
      scenario.pass(2_000);
      group = scenario.groupOf(0);
      witness = scenario.ownerOf(0);
      older = scenario.followersOf(0).get(0);
      List<SimNode> behind =
          scenario.cluster.nodes().stream()
              .filter(node -> node != witness && node != older)
              .toList();
      behind.forEach(SimNode::kill);
      scenario.pass(2_000);
      SimDisk.Backup backup = older.disk().backUp();
      LongStream.range(0, events).forEach(scenario::save);
      scenario.pass(settleMs);
      stop.accept(witness);
      stop.accept(older);
      older.disk().restore(backup);
      older.start();
      behind.forEach(SimNode::start);
    }

    /**
     * Has the others begin a second history. An order that the map records would shut the witness
     * out, so this gives the replicas only the order that precedes it.
     */
    void goOnWithoutTheWitness() {
      scenario.simulation.checker().onSalvage();
      scenario.cluster.allowTwoHistories();
      scenario.pass(2_000);
      older.replicas().forEach(replica -> replica.rollbackGuard().giveUpOn(witness.report().id()));
      scenario.pass(2_000);
      assertThat(scenario.put(EVENTS, 0, bytes("the other history"))).isEqualTo(Answer.SAVED);
    }

    NodeReport.Replica witnessCopy() {
      return witness.report().replicas().stream()
          .filter(replica -> replica.group() == group)
          .findFirst()
          .orElseThrow();
    }
  }

  @ParameterizedTest
  @CsvSource({"2000, true", "54000, true", "200000, true", "200000, false"})
  void witnessIsWaitedForHoweverLateItIs(int lateMs, boolean rebooted) {
    RolledBack fault = new RolledBack(3, EVENTS, 500, rebooted ? SimNode::cutPower : SimNode::kill);
    fault.scenario.pass(lateMs);
    assertThat(fault.scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);
    assertThat(fault.scenario.awaited()).containsExactly(fault.witness.report().id());

    fault.witness.start();

    assertThat(fault.scenario.scanAll().value()).hasSize(EVENTS);
    fault.scenario.simulation.awaitFullCopies();
    fault.scenario.drain();
  }

  @Test
  void aSecondRestartDoesNotEndTheWait() {
    RolledBack fault = new RolledBack(3, EVENTS, 500, SimNode::kill);
    fault.scenario.pass(5_000);
    restart(fault.older);
    fault.scenario.pass(LONG_MS);

    assertThat(fault.scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);
    fault.witness.start();
    assertThat(fault.scenario.scanAll().value()).hasSize(EVENTS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void processesRestartBesideADeadNodeWithoutAWait(boolean rebootedBefore) {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    List<SimNode> nodes = scenario.cluster.nodes();
    scenario.save(0);
    if (rebootedBefore) {
      nodes.forEach(SimNode::cutPower);
      nodes.forEach(SimNode::start);
      scenario.pass(3_000);
    }
    nodes.get(0).cutPower();

    restart(nodes.get(1));
    assertThat(anyWaits(scenario)).isFalse();
    scenario.save(1);
    nodes.subList(1, 3).forEach(RestartScenarioTest::restart);
    assertThat(anyWaits(scenario)).isFalse();
    scenario.save(2);
    assertThat(scenario.scanAll().value()).hasSize(3);
  }

  @Test
  void theStatusTellsARolledBackNodeFromOneThatIsDown() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    SimNode older = scenario.cluster.nodes().get(0);
    SimDisk.Backup backup = older.disk().backUp();
    scenario.save(0);
    scenario.pass(2_000);
    scenario.cluster.nodes().get(1).kill();
    older.kill();
    scenario.simulation.rollBack(older, backup);
    older.start();
    scenario.pass(5_000);

    assertThat(
            scenario.await(scenario.simulation.operator().unchecked().admin().status()).untrusted())
        .containsExactly(older.host().address());
  }

  @Test
  void theStatusTellsANodeThatIsCutOffFromItsPeersFromOneThatIsDown() {
    Scenario scenario = new Scenario(5, RunSettings.of(1));
    SimNode apart = scenario.cluster.nodes().get(0);
    List<Host> hosts = scenario.cluster.nodes().stream().map(SimNode::host).toList();
    scenario.save(0);
    scenario.cluster.nodes().get(4).kill();
    scenario
        .simulation
        .network()
        .cut(
            (from, to) ->
                hosts.contains(from)
                    && hosts.contains(to)
                    && (from == apart.host() || to == apart.host()));
    scenario.pass(30_000);

    assertThat(
            scenario.await(scenario.simulation.operator().unchecked().admin().status()).unheard())
        .containsExactly(
            new ClusterStatus.Unheard(apart.host().address(), ClusterStatus.Cause.CUT_OFF, ""));
  }

  private static void restart(SimNode node) {
    node.kill();
    node.start();
  }

  @Test
  void afterARestartOfAllEachGroupElectsItsPreferredOwnerAndNoOther() {
    Scenario scenario = new Scenario(new Simulation(1, Layout.of(6, 4), null), RunSettings.of(1));
    scenario.pass(10_000);
    List<Integer> groups = Arrays.stream(scenario.cluster.groupsOf(Scenario.RUN)).boxed().toList();
    List<Optional<SimNode>> owners = groups.stream().map(scenario.cluster::ownerOf).toList();
    scenario.cluster.nodes().forEach(SimNode::kill);
    List<Host> receivers = new ArrayList<>();
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Packet packet
                  && packet.messages().stream().anyMatch(RestartScenarioTest::isHandover)) {
                receivers.add(to);
              }
            });

    for (SimNode node : scenario.cluster.nodes()) {
      node.start();
      scenario.pass(400);
    }

    assertThat(groups.stream().map(scenario.cluster::ownerOf)).isEqualTo(owners);
    scenario.pass(10_000);
    assertThat(receivers).isEmpty();
  }

  private static boolean isHandover(PeerMessage message) {
    return message instanceof PeerMessage.Raft raft
        && raft.message() instanceof RaftMessage.TimeoutNow;
  }

  @Test
  void promiseWhoseMarkWasNeverSavedIsKeptByComparingLogs() {
    RolledBack fault = new RolledBack(3, 1, 0);
    long identity = fault.older.report().id();
    // The witness answers, but its slow disk would lose it any fair election.
    fault.witness.start();
    fault.scenario.awaitThat("all have compared", () -> !anyWaits(fault.scenario));
    Runnable unstall = fault.witness.disk().stall();
    fault.scenario.pass(3_000);
    unstall.run();

    assertThat(fault.scenario.scanAll().value()).hasSize(1);
    assertThat(fault.older.report().id()).as("no mark gave it away").isEqualTo(identity);
  }

  @Test
  void laterWitnessKeepsItsHistoryUntilAnOperatorChoosesIt() {
    RolledBack fault = new RolledBack(3, EVENTS, 500);
    Scenario scenario = fault.scenario;
    fault.goOnWithoutTheWitness();

    fault.witness.start();
    scenario.pass(20_000);

    assertThat(fault.witnessCopy().trust()).isEqualTo(Trust.DIVERGED);
    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);
    String address = fault.witness.host().address();
    for (int group : List.of(ClusterMap.CONTROLLER, fault.group)) {
      scenario.simulation.insist(
          () ->
              scenario
                  .simulation
                  .operator()
                  .admin("salvage", admin -> admin.salvage(address, group)));
    }
    scenario.awaitThat("the group serves", () -> fault.witnessCopy().owner());
    assertThat(fault.witnessCopy().heldEvents()).isEqualTo(EVENTS);
  }

  @Test
  void laterWitnessKeepsItsHistoryAfterBeingReplacedAndAfterRestartsOfTheOthers() {
    assertKeepsItsHistoryOnceReplaced();
  }

  @Test
  void laterWitnessKeepsItsHistoryThroughAReadError() {
    RolledBack fault = assertKeepsItsHistoryOnceReplaced();
    long identity = fault.witness.report().id();
    fault.witness.kill();
    fault.witness.disk().failReadsOf(bytes(fault.older.host().address()));

    fault.witness.start();
    fault.scenario.pass(20_000);

    assertThat(fault.witness.report().id()).as("its identity").isEqualTo(identity);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void aWitnessThatIsDamagedBeforeItHasComparedKeepsItsHistory(
      boolean replacedMeanwhile, boolean bothManifests) {
    RolledBack fault = new RolledBack(replacedMeanwhile ? 5 : 3, EVENTS, 500);
    long identity = fault.witness.report().id();
    fault.goOnWithoutTheWitness();
    fault.scenario.pass(replacedMeanwhile ? 30_000 : 0);
    if (bothManifests) {
      Recovery disk = new Recovery(fault.witness.disk(), fault.scenario.cluster.layout().sizes());
      assertThat(fault.witness.disk().rot(ByteBufUtil.getBytes(disk.manifest(), 0, 64)))
          .isGreaterThan(1);
    }
    fault.witness.disk().failReadsOf(bytes(fault.older.host().address()));

    fault.witness.start();
    assertThat(fault.witness.report().replicas()).as("it distrusts its disk").isEmpty();
    fault.scenario.pass(20_000);

    assertThat(fault.witness.report().id()).as("its identity").isEqualTo(identity);
  }

  @Test
  void aDiskThatHasLostBothManifestsRejoinsEmpty() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.save(0);
    assertRejoinsAfterLosingBothManifests(scenario, scenario.ownerOf(0));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-fork-keeps-a-rotten-disk-out.md",
      withExceptions = AssertionError.class)
  void soDoesOneWhoseGroupGaveUpAnotherWitnessLongAgo() {
    RolledBack fault = new RolledBack(3, EVENTS, 500);
    fault.goOnWithoutTheWitness();
    fault.witness.disk().wipe();
    fault.witness.start();
    fault.scenario.pass(30_000);
    fault.scenario.simulation.awaitFullCopies();
    assertRejoinsAfterLosingBothManifests(fault.scenario, fault.older);
  }

  private static void assertRejoinsAfterLosingBothManifests(Scenario scenario, SimNode node) {
    long identity = node.report().id();
    node.kill();
    Recovery disk = new Recovery(node.disk(), scenario.cluster.layout().sizes());
    node.disk().rot(ByteBufUtil.getBytes(disk.manifest(), 0, 64));
    node.start();
    scenario.pass(60_000);

    assertThat(node.report().id()).as("its identity").isNotEqualTo(identity);
  }

  @Test
  void afterAPowerCutNobodyWaitsForAnIdentityThatWasErasedJustBefore() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    List<SimNode> nodes = scenario.cluster.nodes();
    scenario.save(0);
    SimNode damaged = scenario.ownerOf(0);
    long erased = damaged.report().id();
    damaged.cutPower();
    damaged.disk().damageFrom(bytes("the fragment of event 0"), 1);
    damaged.start();
    scenario.passUntil(() -> damaged.report().id() != erased);
    Runnable heal = scenario.simulation.network().isolate(List.of(damaged.host()));
    scenario.pass(100);

    nodes.forEach(SimNode::cutPower);
    heal.run();
    nodes.forEach(SimNode::start);

    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.OK);
    scenario.simulation.awaitFullCopies();
  }

  @Test
  void alsoAfterARestartWithNobodyToCompareWith() {
    RolledBack fault = assertKeepsItsHistoryOnceReplaced();
    Scenario scenario = fault.scenario;
    Runnable reconnect = scenario.simulation.network().isolate(List.of(fault.witness.host()));
    restart(fault.witness);
    scenario.pass(20_000);
    fault.witness.cutPower();
    reconnect.run();
    Runnable mend = fault.witness.disk().failReadsOf(bytes(fault.older.host().address()));
    fault.witness.start();
    scenario.pass(20_000);
    assertThat(fault.witness.report().replicas()).isEmpty();

    mend.run();
    restart(fault.witness);

    assertThat(fault.witnessCopy().heldEvents()).isEqualTo(EVENTS);
  }

  private static RolledBack assertKeepsItsHistoryOnceReplaced() {
    RolledBack fault = new RolledBack(5, EVENTS, 500);
    Scenario scenario = fault.scenario;
    fault.goOnWithoutTheWitness();
    scenario.pass(20_000);
    List<SimNode> others = scenario.cluster.upNodes();
    others.forEach(SimNode::cutPower);
    others.forEach(SimNode::start);
    scenario.simulation.awaitFullCopies();

    fault.witness.start();
    scenario.pass(70_000);

    assertThat(fault.witnessCopy().trust()).isEqualTo(Trust.DIVERGED);
    assertThat(fault.witnessCopy().heldEvents()).isEqualTo(EVENTS);
    return fault;
  }

  @Test
  void lateNodeRejoinsAfterTheOthersHaveGoneOn() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.save(0);
    SimNode late = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    scenario.cluster.nodes().forEach(SimNode::kill);
    followers.forEach(SimNode::start);
    scenario.save(1);

    late.start();

    scenario.simulation.awaitFullCopies();
    assertThat(scenario.scanAll().value()).hasSize(2);
  }

  @Test
  void nobodyWaitsWhenAllAreUp() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.save(0);
    for (List<SimNode> nodes : List.of(List.of(scenario.ownerOf(0)), scenario.cluster.nodes())) {
      nodes.forEach(SimNode::cutPower);
      nodes.forEach(SimNode::start);
      scenario.pass(500);
      assertThat(anyWaits(scenario)).isFalse();
    }
    scenario.save(1);
  }

  /** The empty node can't speak for the old one, whose disk may merely not be mounted yet. */
  @Test
  void aPowerCutThatCostsADiskTakesTheCommandThatTheStatusNames() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.save(0);
    long lost = scenario.cluster.nodes().get(0).report().id();
    scenario.cluster.nodes().forEach(SimNode::cutPower);
    scenario.cluster.nodes().get(0).disk().wipe();
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(2_000);
    assertThat(scenario.awaited()).containsExactly(lost);

    scenario.simulation.insist(
        () ->
            scenario
                .simulation
                .operator()
                .admin("lost", admin -> admin.declareLost(List.of(lost))));
    assertThat(scenario.scanAll().value()).hasSize(1);
    scenario.simulation.awaitFullCopies();
  }

  /** One founder dies before it hears of the group, and the others were rebooted long before. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aGroupThatIsLaidOutAfterARebootDoesNotWait(int dead) {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    Cluster cluster = scenario.cluster;
    List<SimNode> founders = List.copyOf(cluster.nodes());
    founders.forEach(SimNode::cutPower);
    founders.forEach(SimNode::start);
    scenario.pass(5_000);
    int newGroup = cluster.map().groups().size();
    cluster.addNodes(1);
    scenario.awaitThat("a group is laid out", () -> cluster.map().groups().size() > newGroup);
    founders.get(dead).cutPower();

    scenario.pass(6_000);
    assertThat(cluster.ownerOf(newGroup)).isPresent();
  }

  @Test
  void aMemberThatNeverSavedTheMapGetsItThoughTheOtherSeedsAreDead() {
    Scenario scenario = new Scenario(5, RunSettings.of(1));
    List<SimNode> nodes = scenario.cluster.nodes();
    SimNode seed = nodes.get(2);
    Runnable heal = scenario.simulation.network().isolate(List.of(seed.host()));
    seed.cutPower();
    seed.disk().wipe();
    seed.start();
    scenario.pass(500);
    heal.run();
    // It takes no packet of the cluster's level until it has marked its file.
    for (int ms = 0; seed.report().release().diskLevel() < scenario.cluster.map().level(); ms++) {
      assertThat(ms).isLessThan(5_000);
      scenario.pass(1);
    }
    Runnable unstall = seed.disk().stall();
    scenario.pass(5_000);
    assertThat(scenario.cluster.map().node(seed.report().id())).isPresent();

    nodes.subList(0, 3).forEach(SimNode::cutPower);
    unstall.run();
    seed.start();
    assertThat(seed.report().mapVersion()).isZero();
    scenario.pass(5_000);

    assertThat(seed.report().mapVersion()).isPositive();
  }

  private static boolean anyWaits(Scenario scenario) {
    return scenario.cluster.reports().stream()
        .flatMap(report -> report.replicas().stream())
        .anyMatch(replica -> replica.trust() == Trust.WAITING);
  }
}
