package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.simulator.Scenario.RUN;
import static org.evbuf.simulator.Scenario.bytes;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.client.Admin;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufException;
import org.evbuf.client.NodeSurvey;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.GroupLogs;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator gives up the lost majority of a group. */
class SalvageScenarioTest {
  /** The first run of each of two histories. */
  private static final long FIRST = 100;

  private static final long SECOND = 200;

  @Test
  void aSalvageThatASlowDiskHoldsUpSucceedsWithinItsCallersDeadline() {
    Scenario scenario = inThreeZones(5, RunSettings.of(1));
    scenario.save(0);
    SimNode survivor = scenario.cluster.holdersOf(ClusterMap.CONTROLLER).get(1);
    killOtherHolders(scenario, ClusterMap.CONTROLLER, survivor);
    SimNode slow =
        scenario.cluster.upNodes().stream()
            .filter(node -> node != survivor)
            .findFirst()
            .orElseThrow();
    scenario.simulation.timeline().afterMs(4_000, slow.disk().stall());

    assertThat(salvage(scenario, ClusterMap.CONTROLLER, survivor)).isEqualTo(Answer.OK);
  }

  @Test
  void survivorKeepsWhatItHasAndFencesOldTokens() {
    Scenario scenario = new Scenario(5, RunSettings.of(1));
    scenario.save(0);
    Claim old = scenario.claimOne();
    scenario.save(1);
    scenario.pass(200);
    SimNode survivor = scenario.followersOf(0).get(0);
    List<SimNode> gone = killOtherHolders(scenario, scenario.groupOf(0), survivor);
    assertThat(scenario.put(2, 0, bytes("refused"))).isEqualTo(Answer.NO_MAJORITY);

    assertThat(salvage(scenario, scenario.groupOf(0), survivor)).isEqualTo(Answer.OK);

    scenario.save(2);
    scenario.pass(4 * Scenario.LEASE_MS); // Past the new owner's grace.
    assertThat(scenario.act(old, DELETE)).isEqualTo(Answer.STALE_TOKEN);
    gone.forEach(SimNode::start);
    scenario.simulation.awaitFullCopies();
    assertThat(scenario.scanAll().value()).hasSize(3);
    scenario.drain();
  }

  @Test
  void spareSaysWhatItLacksAndGivesUpOnlyThat() {
    Scenario scenario = new Scenario(5, RunSettings.of(1).withRangeWidth(4096));
    scenario.pass(3_000);
    scenario.save(1);
    scenario.save(2);
    scenario.act(scenario.claimOne(), Action.Kind.KEEP);
    scenario.pass(450);
    List<SimNode> holders = scenario.simulation.majorityRule().holdersOf(Scenario.key(2, 0));
    SimNode spare =
        scenario.followersOf(0).stream()
            .filter(node -> !holders.contains(node))
            .findAny()
            .orElseThrow();
    List<SimNode> gone = killOtherHolders(scenario, scenario.groupOf(0), spare);
    scenario.pass(2_000);
    assertThat(spare.report().replicas())
        .filteredOn(replica -> replica.group() == scenario.groupOf(0))
        .extracting(NodeReport.Replica::lackingBytes)
        .containsExactly((long) bytes("the fragment of event 2").length);

    assertThat(salvage(scenario, scenario.groupOf(0), spare)).isEqualTo(Answer.OK);
    gone.forEach(SimNode::start);
    scenario.pass(70_000);
    gone.forEach(SimNode::kill);
    gone.forEach(SimNode::releaseByDump);
    gone.forEach(SimNode::start);
    scenario.simulation.awaitFullCopies();

    assertThat(scenario.simulation.majorityRule().holdersOf(Scenario.key(1, 0))).hasSize(3);
    assertThat(scenario.cluster.reports()).allMatch(node -> node.gauges().lateCopyBytes() == 0);
  }

  @Test
  void theLedgerCountsEachEventThatLostFragmentsOnce() {
    Scenario scenario = new Scenario(5, RunSettings.of(2).withRangeWidth(4096));
    scenario.pass(3_000);
    scenario.save(0);
    assertThat(scenario.put(0, 1, bytes("the rest"))).isEqualTo(Answer.SAVED);
    scenario.save(1);
    scenario.pass(450);
    int group = scenario.groupOf(0);
    SimNode spare =
        scenario.followersOf(0).stream()
            .filter(node -> replicaAt(node, group).allMatch(each -> each.storedBytes() == 0))
            .findAny()
            .orElseThrow();
    killOtherHolders(scenario, group, spare);

    assertThat(salvage(scenario, group, spare)).isEqualTo(Answer.OK);
    spare.kill();
    spare.start();
    scenario.pass(3_000);

    assertThat(
            scenario.cluster.reports().stream()
                .flatMap(node -> node.runs().stream())
                .mapToLong(run -> run.ledger().incomplete())
                .sum())
        .isEqualTo(1);
    assertThat(gapsOf(scenario, 1, 1)).as("the event that was filling").hasSize(1);
  }

  /** The voter was away, and has caught up with the log but not with the payloads. */
  @Test
  void survivorFetchesWhatOnlyALearnerHas() {
    Scenario scenario = new Scenario(4, RunSettings.of(1).withRangeWidth(4096));
    scenario.pass(3_000);
    int group = scenario.groupOf(0);
    List<SimNode> voters = scenario.cluster.holdersOf(group);
    SimNode heir = scenario.followersOf(0).get(0);
    long leaver = scenario.followersOf(0).get(1).report().id();
    SimNode learner =
        scenario.cluster.nodes().stream()
            .filter(node -> !voters.contains(node))
            .findAny()
            .orElseThrow();
    byte[] value = new byte[12_000];
    Network network = scenario.simulation.network();
    Runnable rejoin = network.isolate(List.of(heir.host()));
    assertThat(scenario.put(0, 0, value)).isEqualTo(Answer.SAVED);
    heir.kill();
    rejoin.run();
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(leaver, true)));
    scenario.passUntil(() -> replicaAt(learner, group).anyMatch(each -> each.storedBytes() > 0));
    rejoin = network.isolate(List.of(learner.host()));
    assertThat(scenario.put(1, 0, new byte[0])).isEqualTo(Answer.SAVED);
    heir.start();
    scenario.passUntil(() -> replicaAt(heir, group).anyMatch(each -> each.heldEvents() == 2));
    voters.stream().filter(node -> node != heir).forEach(SimNode::kill);
    scenario.pass(3_000);
    assertThat(replicaAt(heir, group))
        .singleElement()
        .matches(each -> each.lackingBytes() == value.length)
        .matches(each -> each.members().learners().contains(learner.report().id()));
    rejoin.run();
    scenario.pass(5_000);

    assertThat(salvage(scenario, group, heir)).isEqualTo(Answer.OK);

    assertThat(scenario.await(scenario.worker.unchecked().get(RUN, 0, 0))).contains(value);
  }

  @Test
  void groupWithNoReplicaLeftStartsEmptyOnAnotherNode() {
    Scenario scenario = new Scenario(12, RunSettings.of(1).withRangeWidth(1));
    scenario.pass(2_000);
    List<SimNode> controller = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    long event = scenario.eventHeldAwayFrom(controller.subList(0, 3));
    SimNode heir = controller.get(0);
    killOtherHolders(scenario, scenario.groupOf(event), heir);

    assertThat(salvage(scenario, scenario.groupOf(event), heir)).isEqualTo(Answer.OK);

    scenario.awaitThat(
        "it has all its copies",
        () -> !scenario.cluster.degradedGroups().contains(scenario.groupOf(event)));
    assertThat(gapsOf(scenario, event, event))
        .flatMap(gap -> gap.ranges(event, event, 9))
        .containsExactly(new Gap.Range(event, event));
    scenario.save(event);
    scenario.drain();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void salvagedControllerKeepsItsRunsAndOpensNewOnes(boolean othersReturnFirst) {
    Scenario scenario = new Scenario(6, RunSettings.of(1));
    scenario.save(0);
    SimNode survivor = scenario.cluster.holdersOf(ClusterMap.CONTROLLER).get(1);
    List<SimNode> gone = killOtherHolders(scenario, ClusterMap.CONTROLLER, survivor);
    List<SimNode> survivors = scenario.cluster.upNodes();

    assertThat(salvage(scenario, ClusterMap.CONTROLLER, survivor)).isEqualTo(Answer.OK);
    if (othersReturnFirst) {
      gone.forEach(SimNode::start);
      scenario.pass(3_000);
    }
    for (int group : scenario.cluster.groupsOf(RUN)) {
      salvageIfStopped(scenario, group, survivors);
    }

    scenario.simulation.insist(
        () -> scenario.simulation.operator().openRun(RUN + 1, RunSettings.of(1)));
    if (!othersReturnFirst) {
      gone.forEach(SimNode::start);
    }
    scenario.simulation.insist(() -> scenario.simulation.operator().closeRun(RUN));
    Optional<byte[]> dumped =
        Optional.ofNullable(ShutOutNodes.dumpAndEmpty(scenario, gone).get(Scenario.key(0, 0)));
    assertThat(scenario.await(scenario.worker.unchecked().get(RUN, 0, 0)).or(() -> dumped))
        .contains(bytes("the fragment of event 0"));
    scenario.simulation.awaitFullCopies();
    scenario.drain();
  }

  @Test
  void aStoppedGroupsSurvivorCannotVouchThatARunNumberIsFree() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    Simulation simulation = scenario.simulation;
    SimNode survivor = scenario.cluster.nodes().get(2);
    scenario.pass(10_000);
    survivor.kill();
    scenario.pass(4_000);
    simulation.insist(() -> simulation.operator().openRun(RUN + 1, RunSettings.of(1)));
    scenario.cluster.upNodes().forEach(SimNode::kill);
    survivor.start();
    scenario.pass(3_000);
    assertThat(salvage(scenario, ClusterMap.CONTROLLER, survivor)).isEqualTo(Answer.OK);
    assertThat(salvage(scenario, 1, survivor)).isEqualTo(Answer.OK);
    scenario.pass(5_000);

    assertThat(simulation.await(simulation.operator().openRun(RUN + 1, RunSettings.of(2))).answer())
        .isEqualTo(Answer.NO_MAJORITY);
    var again = simulation.operator().unchecked().admin().openRun(RUN + 1, RunSettings.of(2));
    assertThat(scenario.<Throwable>await(again.handle((opened, refusal) -> refusal)))
        .hasMessageContaining("evbuf status");
  }

  @Test
  void aControllerWithNoReplicaLeftKeepsTheRunsOfASurvivorsMap() {
    assertThat(runsAfterLosingTheController(10_000)).contains(RUN);
  }

  @Test
  void alsoOneThatWasOpenedJustBefore() {
    assertThat(runsAfterLosingTheController(500)).contains(RUN);
  }

  private static Scenario inThreeZones(int nodes, RunSettings settings) {
    return new Scenario(new Simulation(1, Layout.of(nodes, 1).withNodesPerZone(2), null), settings);
  }

  private static List<Long> runsAfterLosingTheController(int afterMs) {
    Scenario scenario = inThreeZones(6, RunSettings.of(1).withRangeWidth(1));
    LongStream.range(0, 6).forEach(scenario::save);
    scenario.pass(afterMs);
    List<SimNode> controller = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    SimNode survivor =
        scenario.cluster.nodes().stream()
            .filter(node -> !controller.contains(node))
            .findFirst()
            .orElseThrow();
    scenario.cluster.nodes().forEach(SimNode::kill);
    survivor.start();
    scenario.pass(3_000);
    assertThat(survivor.report().replicas()).anyMatch(replica -> replica.heldEvents() > 0);
    assertThat(salvage(scenario, ClusterMap.CONTROLLER, survivor)).isEqualTo(Answer.OK);
    scenario.pass(3_000);
    return survivor.map().runs().stream().map(RunRecord::run).toList();
  }

  @Test
  void groupThatHasAMajorityIsNotGivenUp() {
    Scenario scenario = new Scenario(5, RunSettings.of(1));
    scenario.save(0);
    scenario.pass(3_000);

    assertThat(scenario.cluster.nodes())
        .allMatch(node -> salvage(scenario, scenario.groupOf(0), node) == Answer.INVALID);
    assertThat(scenario.scanAll().value()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesThatRunButCannotVoteDoNotHoldSalvageUp(boolean ofController) {
    Scenario scenario = new Scenario(12, RunSettings.of(1).withRangeWidth(1));
    scenario.pass(5_000);
    long event =
        scenario.eventHeldAwayFrom(scenario.cluster.holdersOf(ClusterMap.CONTROLLER).subList(0, 3));
    scenario.save(event);
    int group = ofController ? ClusterMap.CONTROLLER : scenario.groupOf(event);
    List<SimNode> members = scenario.cluster.holdersOf(group);
    List<SimNode> waiting = members.subList(0, members.size() / 2 + 1);
    members.forEach(SimNode::cutPower);
    waiting.forEach(SimNode::start);
    scenario.pass(3_000);
    assertThat(salvage(scenario, group, waiting.get(0))).isEqualTo(Answer.INVALID);

    SimNode[] voteless = waiting.stream().skip(1).toArray(SimNode[]::new);
    assertThat(salvage(scenario, group, waiting.get(0), voteless)).isEqualTo(Answer.OK);

    scenario.awaitThat("the group serves", () -> scenario.cluster.ownerOf(group).isPresent());
  }

  /** The first history, which only the witness has, made more edits than the second. */
  @Test
  void theMapOfTheHistoryThatWentOnIsKept() {
    Scenario scenario = twoHistories(8, 1);

    assertThat(scenario.cluster.nodes()).allSatisfy(node -> assertHasOnly(node, SECOND, FIRST));
  }

  @Test
  void theMapOfTheHistoryThatIsSalvagedIsKept() {
    Scenario scenario = twoHistories(1, 8);
    SimNode witness = scenario.cluster.nodes().get(0);
    scenario.cluster.nodes().forEach(SimNode::kill);
    witness.start();
    scenario.pass(3_000);

    assertThat(salvage(scenario, ClusterMap.CONTROLLER, witness)).isEqualTo(Answer.OK);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(5_000);

    ShutOutNodes.dumpAndEmpty(scenario, scenario.cluster.nodes().subList(1, 3));
    scenario.pass(5_000);
    assertThat(scenario.cluster.nodes())
        .allSatisfy(
            node -> assertThat(node.map().runs()).map(RunRecord::run).containsExactly(RUN, FIRST));
  }

  private static void assertHasOnly(SimNode node, long keptRun, long otherRun) {
    assertThat(node.map().runs()).map(RunRecord::run).contains(keptRun).doesNotContain(otherRun);
  }

  /** Each history opens so many runs. The first node then returns, as the first's only witness. */
  private static Scenario twoHistories(int firstRuns, int secondRuns) {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    Simulation simulation = scenario.simulation;
    scenario.pass(3_000);
    SimNode witness = scenario.cluster.nodes().get(0);
    SimNode older = scenario.cluster.nodes().get(1);
    SimNode behind = scenario.cluster.nodes().get(2);
    behind.kill();
    scenario.pass(2_000);
    SimDisk.Backup backup = older.disk().backUp();
    openRuns(simulation, FIRST, firstRuns);
    scenario.pass(2_000);
    witness.cutPower();
    older.cutPower();
    older.disk().restore(backup);
    simulation.checker().onSalvage();
    scenario.cluster.allowTwoHistories();
    older.start();
    behind.start();
    scenario.pass(2_000);
    older.replicas().forEach(replica -> replica.rollbackGuard().giveUpOn(witness.report().id()));
    scenario.pass(3_000);
    openRuns(simulation, SECOND, secondRuns);
    witness.start();
    scenario.pass(5_000);
    return scenario;
  }

  private static void openRuns(Simulation simulation, long first, int count) {
    CheckedClient operator = simulation.newClient(Role.OPERATOR);
    for (long run : LongStream.range(first, first + count).toArray()) {
      simulation.insist(
          () -> operator.admin("open", admin -> admin.openRun(run, RunSettings.of(1))));
    }
  }

  static List<SimNode> killOtherHolders(Scenario scenario, int group, SimNode spared) {
    List<SimNode> gone =
        scenario.cluster.holdersOf(group).stream().filter(node -> node != spared).toList();
    gone.forEach(SimNode::kill);
    scenario.pass(3_000);
    return gone;
  }

  static List<Gap> gapsOf(Scenario scenario, long firstEvent, long lastEvent) {
    return scenario.await(
        scenario.simulation.operator().unchecked().admin().gaps(RUN, firstEvent, lastEvent));
  }

  static void salvageAllStopped(Scenario scenario, List<SimNode> survivors) {
    salvageIfStopped(scenario, ClusterMap.CONTROLLER, survivors);
    for (int group = 1; group < survivors.get(0).map().groups().size(); group++) {
      salvageIfStopped(scenario, group, survivors);
    }
  }

  /** A paused node has none to give. */
  private static GroupLogs logsOf(Scenario scenario) {
    return new GroupLogs(
        scenario.cluster.upNodes().stream()
            .filter(node -> node.host().program().running())
            .map(SimNode::report)
            .toList());
  }

  static void salvageIfStopped(Scenario scenario, int group, List<SimNode> survivors) {
    GroupLogs logs = logsOf(scenario);
    if (!logs.hasMajority(group)) {
      SimNode heir = newestOf(logs, group, survivors, survivors.get(0));
      assertThat(salvage(scenario, group, heir)).isEqualTo(Answer.OK);
    }
  }

  private static SimNode newestOf(GroupLogs logs, int group, List<SimNode> nodes, SimNode ifNone) {
    return logs.of(group).stream()
        .max(GroupLogs.BY_END)
        .flatMap(
            log -> nodes.stream().filter(node -> node.report().id() == log.node().id()).findAny())
        .orElse(ifNone);
  }

  /** Salvages the controller with nodes that answered the operator's survey, and have stopped. */
  static void salvageControllerWith(Scenario scenario, SimNode heir, List<NodeReport> stopped) {
    Admin admin = scenario.simulation.newClient(Role.OPERATOR).unchecked().admin();
    List<NodeReport> reports =
        Stream.concat(scenario.cluster.reports().stream(), stopped.stream()).toList();
    NodeSurvey survey = new NodeSurvey(heir.map(), reports, List.of());
    scenario.simulation.checker().onSalvage();
    var order = admin.salvage(heir.host().address(), ClusterMap.CONTROLLER, List.of(), survey);
    assertThat(
            scenario.<Answer>await(
                order.handle((gaps, doubt) -> EvbufException.of(doubt).answer())))
        .isEqualTo(Answer.UNKNOWN);
    assertThat(scenario.cluster.ownerOf(ClusterMap.CONTROLLER)).contains(heir);
  }

  /** As the command does, it first salvages a controller that has no majority. */
  static Answer salvage(Scenario scenario, int group, SimNode node, SimNode... voteless) {
    GroupLogs logs = logsOf(scenario);
    if (group != ClusterMap.CONTROLLER && !logs.hasMajority(ClusterMap.CONTROLLER)) {
      SimNode heir =
          replicaAt(node, ClusterMap.CONTROLLER).anyMatch(replica -> replica.lastIndex() > 0)
              ? node
              : newestOf(logs, ClusterMap.CONTROLLER, scenario.cluster.upNodes(), node);
      // The answer is in doubt if a survivor is cut off from the heir.
      assertThat(salvage(scenario, ClusterMap.CONTROLLER, heir)).isIn(Answer.OK, Answer.UNKNOWN);
    }
    List<Long> ids = Stream.of(voteless).map(each -> each.report().id()).toList();
    Simulation simulation = scenario.simulation;
    simulation.checker().onSalvage();
    return simulation
        .await(
            simulation
                .newClient(Role.OPERATOR)
                .admin("salvage", admin -> admin.salvage(node.host().address(), group, ids)))
        .answer();
  }

  /** Salvage goes by these reports, and must not prefer a replica for an election that it lost. */
  @Test
  void aCandidateReportsTheTermOfItsLog() {
    Scenario scenario = new Scenario(3, RunSettings.of(1));
    scenario.save(0);
    int group = scenario.groupOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    long term = termAt(scenario.ownerOf(0), group);
    List<Host> candidates = new ArrayList<>();
    Network network = scenario.simulation.network();
    network.tap(
        (from, to, message) -> {
          if (message instanceof Packet packet
              && packet.messages().stream().anyMatch(each -> asksForVote(each, group))) {
            candidates.add(from);
            network.isolate(List.of(from));
          }
        });
    scenario.ownerOf(0).kill();
    scenario.awaitThat("a follower stands for election", () -> !candidates.isEmpty());

    assertThat(followers).allMatch(follower -> termAt(follower, group) == term);
  }

  private static boolean asksForVote(PeerMessage message, int group) {
    return message instanceof PeerMessage.Raft raft
        && raft.group() == group
        && raft.message() instanceof RaftMessage.VoteRequest request
        && !request.pre();
  }

  private static long termAt(SimNode node, int group) {
    return replicaAt(node, group).findFirst().orElseThrow().term();
  }

  static Stream<NodeReport.Replica> replicaAt(SimNode node, int group) {
    return node.report().replicas().stream().filter(replica -> replica.group() == group);
  }
}
