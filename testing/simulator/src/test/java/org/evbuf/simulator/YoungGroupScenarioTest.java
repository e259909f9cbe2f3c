package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.Generation;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults that hit a group just as it is laid out for a node that has joined. */
class YoungGroupScenarioTest {
  private Scenario scenario;

  /** The first that is laid out later. */
  private int group;

  private void start(int groupsPerNode) {
    scenario =
        new Scenario(new Simulation(1, Layout.of(4, groupsPerNode), null), RunSettings.of(1));
    group = scenario.cluster.map().groups().size();
  }

  /** The map has later members when that voter is back, so it can't found the group itself. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVoterThatMissedTheFoundingStillMakesAMajority(boolean ownerIsRebooted) {
    start(1);
    scenario.cluster.addNodes(1);
    passUntil(() -> scenario.cluster.map().groups().size() > group);
    List<SimNode> founders = record().target().stream().map(this::nodeOf).toList();
    SimNode late = lateAmong(founders);
    SimNode dead = founders.get(late == founders.get(1) ? 2 : 1);
    long deadId = dead.report().id();
    late.cutPower();
    drain(deadId, true);
    passUntil(() -> !record().members().learners().isEmpty());

    dead.cutPower();
    late.start();
    scenario.pass(1_000);
    if (ownerIsRebooted) {
      founders.get(0).cutPower();
      founders.get(0).start();
    }
    scenario.pass(15_000);
    assertThat(late.replicas()).noneMatch(replica -> replica.group == group);
    assertThat(late.report().replicas())
        .anyMatch(replica -> replica.group() == group && replica.awaited().contains(deadId));
    assertThat(scenario.awaited()).containsExactly(deadId);

    assertThat(declareLost(deadId)).isEqualTo(Answer.OK);
    scenario.simulation.awaitFullCopies();
  }

  /** Its other groups serve. The wait that is left is still one that its reboot has caused. */
  @Test
  void aTrialsOperatorHelpsARebootedVoterThatMissedTheFounding() {
    start(1);
    scenario.cluster.addNodes(1);
    passUntil(() -> scenario.cluster.map().groups().size() > group);
    List<SimNode> founders = record().target().stream().map(this::nodeOf).toList();
    SimNode late = lateAmong(founders);
    late.cutPower();
    long added = founders.get(0).report().id();
    drain(added, true);
    passUntil(() -> !record().members().learners().isEmpty());
    founders.get(0).cutPower();
    late.start();
    scenario.pass(15_000);
    assertThat(scenario.awaited()).containsExactly(added);

    new OperatorOnCall(scenario.simulation);
    scenario.simulation.awaitFullCopies();
  }

  /** It holds nothing, and so waits for nobody, until it hears of the group. */
  @Test
  void aTrialsOperatorHelpsSuchAVoterThatComesBackBehindACut() {
    start(1);
    scenario.cluster.addNodes(1);
    SimNode late = scenario.cluster.nodes().get(4);
    passUntil(() -> late.map().version() > 0);
    Runnable resume = late.disk().stall();
    passUntil(() -> scenario.cluster.map().groups().size() > group);
    List<SimNode> founders = record().target().stream().map(this::nodeOf).toList();
    assertThat(founders).startsWith(late);
    SimNode dead = founders.get(2);
    long deadId = dead.report().id();
    late.cutPower();
    resume.run();
    drain(deadId, true);
    passUntil(() -> !record().members().learners().isEmpty());
    dead.cutPower();
    Runnable rejoin = scenario.simulation.network().isolate(List.of(late.host()));
    late.start();
    scenario.pass(5_000);
    assertThat(late.report().replicas()).isEmpty();
    rejoin.run();
    scenario.pass(15_000);
    assertThat(scenario.awaited()).containsExactly(deadId);

    new OperatorOnCall(scenario.simulation);
    scenario.simulation.awaitFullCopies();
  }

  /** All its witnesses answer, but the one with the longest log can't send it. */
  @Test
  void aTrialsOperatorHelpsSuchAVoterThatAHalfDeadWitnessBinds() {
    start(1);
    scenario.cluster.addNodes(1);
    passUntil(() -> scenario.cluster.map().groups().size() > group);
    List<SimNode> founders = record().target().stream().map(this::nodeOf).toList();
    SimNode mute = founders.get(0);
    SimNode late = lateAmong(founders);
    SimNode behind = founders.get(late == founders.get(1) ? 2 : 1);
    late.cutPower();
    drain(behind.report().id(), true);
    passUntil(() -> !record().members().learners().isEmpty());
    mute.onHalfDead(Sickness.DATA_LINKS_FROM.afflict(mute, scenario.simulation.network()), true);
    drain(behind.report().id(), false);
    passUntil(() -> replicaAt(mute).lastIndex() > replicaAt(behind).lastIndex());
    // Or it would concede that tail, as an owner that has resigned.
    scenario.pass(100);
    mute.kill();
    mute.start();

    late.start();
    scenario.pass(30_000);
    assertThat(replicaAt(late).lastIndex()).isZero();
    assertThat(replicaAt(late).trust()).isEqualTo(NodeReport.Trust.FULL);
    assertThat(scenario.awaited()).containsExactly(mute.report().id());

    new OperatorOnCall(scenario.simulation);
    scenario.simulation.awaitFullCopies();
  }

  /** The controller comes back at any moment between two of the rebooted node's questions. */
  @ParameterizedTest
  @ValueSource(ints = {0, 125, 250, 375})
  void aRebootedNodeWaitsForNobodyInAGroupThatItsOwnReportBroughtAbout(int laterMs) {
    start(1);
    layOutOnTheReportOfARebootedNode(laterMs);
    nodeOf(record().target().get(1)).kill();

    scenario.awaitThat("the group has an owner", () -> scenario.cluster.ownerOf(group).isPresent());
  }

  @Test
  void norDoesOneThatMissedTheControllersFirstAnswers() {
    start(1);
    Runnable mend = dropCounts();
    layOutOnTheReportOfARebootedNode(0);
    SimNode controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    SimNode second = nodeOf(record().target().get(1));
    (second == controller ? nodeOf(record().target().get(2)) : second).kill();
    scenario.pass(1_000);
    mend.run();

    scenario.awaitThat("the group has an owner", () -> scenario.cluster.ownerOf(group).isPresent());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/census-dies-with-the-controllers-owner.md",
      withExceptions = AssertionError.class)
  void norDoesOneThatMissedThemUntilTheControllersOwnerRestarted() {
    start(1);
    Runnable mend = dropCounts();
    layOutOnTheReportOfARebootedNode(0);
    nodeOf(record().target().get(1)).kill();
    List<SimNode> voters =
        scenario.cluster.holdersOf(ClusterMap.CONTROLLER).stream().filter(SimNode::up).toList();
    voters.forEach(SimNode::kill);
    mend.run();
    voters.forEach(SimNode::start);
    scenario.pass(30_000);

    assertThat(scenario.awaited()).isEmpty();
  }

  private Runnable dropCounts() {
    return scenario
        .simulation
        .network()
        .distort(
            packet ->
                packet.with(
                    packet.messages().stream()
                        .filter(message -> !(message instanceof PeerMessage.GroupCount))
                        .toList()));
  }

  private void layOutOnTheReportOfARebootedNode(int laterMs) {
    SimNode controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    List<SimNode> voters = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    voters.stream().filter(node -> node != controller).forEach(SimNode::kill);
    scenario.pass(2_000);
    scenario.cluster.addNodes(1);
    SimNode added = scenario.cluster.nodes().get(4);
    scenario.pass(10_000);
    assertThat(added.report().clusterId()).isNotZero();
    added.cutPower();
    added.start();
    scenario.pass(2_000 + laterMs);

    voters.forEach(SimNode::start);
    passUntil(() -> scenario.cluster.map().groups().size() > group);
    assertThat(nodeOf(record().target().get(0))).isEqualTo(added);
  }

  /** Two nodes that have just joined, and hold nothing else, lose their disks. */
  @Test
  void aGroupThatIsLaidOutOnTwoEmptiedDisksIsFoundedAnewBeforeARunTakesIt() {
    start(4);
    scenario.cluster.addNodes(2);
    List<SimNode> added = scenario.cluster.nodes().subList(4, 6);
    List<Long> ids = added.stream().map(node -> node.report().id()).toList();
    passUntil(() -> ids.stream().allMatch(id -> scenario.cluster.map().node(id).isPresent()));
    added.forEach(SimNode::cutPower);
    added.forEach(node -> node.disk().wipe());
    passUntil(() -> scenario.cluster.map().groups().size() > group);
    assertThat(scenario.cluster.map().groups())
        .anyMatch(each -> each.members().voters().containsAll(ids));

    long run = Scenario.RUN + 1;
    Pending<RunRecord> opened =
        scenario.simulation.operator().openRun(run, RunSettings.of(1).withRangeWidth(1));
    scenario.pass(500);
    added.forEach(SimNode::start);
    assertThat(scenario.simulation.await(opened).answer()).isEqualTo(Answer.OK);

    scenario.simulation.awaitFullCopies();
    for (long event = 0; event < 50; event++) {
      Key key = new Key(run, event, 0);
      scenario.simulation.insist(() -> scenario.readout.put(key, new byte[1]));
    }
    scenario.awaitThat(
        "the old identities are forgotten",
        () -> ids.stream().allMatch(id -> scenario.cluster.map().node(id).isEmpty()));
  }

  /** Three nodes start once without their disks. All that they held is founded anew meanwhile. */
  @Test
  void aGroupThatWasFoundedAnewIsNotServedByItsFirstFoundersOnceTheyReturn() {
    start(4);
    scenario.cluster.addNodes(3);
    scenario.pass(30_000);
    scenario.simulation.awaitFullCopies();
    List<SimNode> unmounted = scenario.cluster.nodes().subList(4, 7);
    List<Long> ids = unmounted.stream().map(node -> node.report().id()).toList();
    int twice =
        scenario.cluster.map().groups().stream()
            .filter(each -> each.id() >= group)
            .filter(each -> each.members().isQuorum(ids::contains))
            .findFirst()
            .orElseThrow()
            .id();
    unmounted.forEach(SimNode::kill);
    List<SimDisk.Backup> disks = unmounted.stream().map(node -> node.disk().backUp()).toList();
    scenario.cluster.allowTwoHistories();
    for (SimNode node : unmounted) {
      node.disk().wipe();
      node.start();
    }
    passUntil(() -> generationOf(twice) > 0);

    // No replica of the new generation is left to tell them of it.
    scenario.pass(1_000);
    scenario.cluster.holdersOf(twice).forEach(SimNode::kill);
    for (int i = 0; i < unmounted.size(); i++) {
      unmounted.get(i).kill();
      unmounted.get(i).restore(disks.get(i));
    }
    unmounted.forEach(SimNode::start);
    scenario.pass(15_000);

    assertThat(scenario.cluster.reports())
        .flatExtracting(NodeReport::replicas)
        .filteredOn(replica -> replica.owner())
        .isNotEmpty()
        .allMatch(replica -> Generation.ofTerm(replica.term()) == generationOf(replica.group()));
  }

  /**
   * The controller's owner has founded the group by now, so it can't be the one that missed that.
   */
  private SimNode lateAmong(List<SimNode> founders) {
    SimNode controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    return founders.get(controller == founders.get(1) ? 2 : 1);
  }

  private long generationOf(int id) {
    return Generation.ofIndex(scenario.cluster.map().groups().get(id).members().index());
  }

  private NodeReport.Replica replicaAt(SimNode node) {
    return node.report().replicas().stream()
        .filter(replica -> replica.group() == group)
        .findAny()
        .orElseThrow();
  }

  private void drain(long id, boolean draining) {
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(id, draining)));
  }

  private Answer declareLost(long id) {
    return scenario
        .simulation
        .await(
            scenario.simulation.operator().admin("lost", admin -> admin.declareLost(List.of(id))))
        .answer();
  }

  private ClusterMap.Group record() {
    return scenario.cluster.map().groups().get(group);
  }

  private SimNode nodeOf(long id) {
    return scenario.cluster.nodes().stream()
        .filter(node -> node.report().id() == id)
        .findFirst()
        .orElseThrow();
  }

  /** Looks each millisecond, since a founding is soon durable. */
  private void passUntil(BooleanSupplier done) {
    for (int leftMs = 20_000; !done.getAsBoolean(); leftMs--) {
      assertThat(leftMs).as(scenario.cluster::describe).isPositive();
      scenario.pass(1);
    }
  }
}
