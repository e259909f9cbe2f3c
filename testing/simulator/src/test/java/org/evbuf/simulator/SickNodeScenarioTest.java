package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.evbuf.client.PutResult;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose heartbeats arrive, but whose links or disks do no work. */
@Tag("slow")
class SickNodeScenarioTest {
  private static final int SMALL = 100;
  private static final int LARGE = 10_000;
  private static final CompletableFuture<Verdict> DELETE =
      CompletableFuture.completedFuture(Verdict.DELETE);

  private Scenario scenario;
  private Network network;
  private List<SimNode> nodes;
  private long nextEvent;

  private void start(int count) {
    start(Layout.of(count, 2));
  }

  private void start(Layout layout) {
    scenario = new Scenario(new Simulation(1, layout, null), RunSettings.of(1).withRangeWidth(1));
    network = scenario.simulation.network();
    nodes = scenario.cluster.nodes();
    scenario.pass(10_000);
    assertThat(putFor(1_000, SMALL)).containsOnly(Answer.SAVED);
  }

  @Test
  void dataLinksThatAFirewallForgotAreDialledAgainBeforeTheNextFill() {
    start(3);
    List<SimNode> owners = owners();
    nodes.forEach(node -> node.host().silenceDataLinks());
    scenario.pass(6_000);

    assertThat(putFor(1_000, SMALL)).containsOnly(Answer.SAVED);
    assertThat(owners()).isEqualTo(owners);
  }

  @Test
  void dataLinksThatDieUnderLoadAreDialledAgain() {
    start(3);
    nodes.get(2).host().silenceDataLinks();
    putFor(4_000, SMALL);

    assertThat(putFor(2_000, SMALL)).containsOnly(Answer.SAVED);
  }

  @Test
  void anOwnerWhoseLargePacketsAreLostGivesUpItsGroupsUntilTheyPassAgain() {
    start(3);
    SimNode sick = nodes.get(2);
    Runnable mend = network.limitFrames(sick.host(), 9_000);
    putFor(1_000, LARGE);

    for (int round = 0; round < 12; round++) {
      scenario.pass(5_000);
      assertThat(putFor(600, LARGE)).as("round %d", round).containsOnly(Answer.SAVED);
      assertThat(owners()).doesNotContain(sick);
      scenario.drain();
    }
    mend.run();
    scenario.awaitThat("its groups return", () -> owns(sick));
  }

  @Test
  void anOwnerThatGetsNoLargePacketsGivesUpItsGroups() {
    start(3);
    for (int workers = 0; workers < 3; workers++) {
      scenario
          .simulation
          .newClient(Role.ARCHIVER)
          .unchecked()
          .workAsync(WorkOptions.of(Queue.KEPT, 4), claim -> DELETE);
    }
    network.limitFramesTo(nodes.get(2).host(), 9_000);
    for (int round = 0; round < 3; round++) {
      putFor(5_000, LARGE);
      scenario.drain();
    }

    assertThat(putFor(2_000, LARGE)).containsOnly(Answer.SAVED);
  }

  /** Few of its neighbours send it large entries, and the controller may be none of them. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5, 12})
  void aNodeThatGetsNoLargePacketsOwnsNothingWhileThatLasts(int count) {
    start(count);
    SimNode deaf = nodes.get(count - 1);
    scenario.worker.unchecked().workAsync(WorkOptions.of(Queue.KEPT, 4), claim -> DELETE);
    Runnable mend = network.limitFramesTo(deaf.host(), 9_000);
    putFor(3_000, LARGE);
    scenario.pass(5_000);
    for (int seconds = 0; seconds < 60; seconds++) {
      assertThat(owns(deaf)).as("after %d s", seconds).isFalse();
      scenario.pass(1_000);
    }
    assertThat(putFor(1_000, LARGE)).containsOnly(Answer.SAVED);

    mend.run();
    scenario.awaitThat("it holds replicas", () -> !deaf.replicas().isEmpty());
    scenario.simulation.awaitFullCopies();
  }

  @Test
  void nodesThatAllGetNoLargePacketsHandNoGroupAround() {
    start(3);
    long elections = scenario.electionsWon();
    List<Runnable> mends =
        nodes.stream().map(node -> network.limitFramesTo(node.host(), 9_000)).toList();
    nodes.forEach(node -> node.host().silenceDataLinks());
    scenario.pass(60_000);
    assertThat(scenario.electionsWon()).isEqualTo(elections);

    mends.forEach(Runnable::run);
    scenario.pass(15_000);
    assertThat(putFor(1_000, LARGE)).containsOnly(Answer.SAVED);
  }

  @Test
  void aNodeThatCannotSendToItsPeersDoesNotSpeakForThem() {
    start(3);
    SimNode mute = nodes.get(2);
    network.limitFrames(mute.host(), 0);
    scenario.pass(7_000);
    while (putFor(500, LARGE).contains(Answer.SAVED)) {
      scenario.pass(500);
    }

    for (int triggers = 0; triggers < 12; triggers++) {
      assertThat(
              scenario.await(scenario.simulation.newClient(Role.READOUT).unchecked().busy()).busy())
          .isTrue();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DEAF", "HUNG_DISK"})
  void aSickNodeDoesNotKeepAnEmptiedBufferFull(Sickness sickness) {
    start(3);
    while (putFor(500, LARGE).contains(Answer.SAVED)) {
      scenario.pass(500);
    }
    assertThat(busy()).isEqualTo(BusySignal.Cause.FULL);
    sickness.afflict(nodes.get(2), network);
    scenario.pass(7_000);
    scenario.drain();
    scenario.pass(5_000);

    assertThat(busy()).isEqualTo(BusySignal.Cause.NONE);
    for (int round = 0; round < 10; round++) {
      assertThat(putFor(2_000, LARGE)).containsOnly(Answer.SAVED);
      scenario.drain();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 12})
  void aNodeThatGetsNoDeletesTellsNoTriggerThatAnEmptiedBufferIsFull(int count) {
    start(count);
    while (putFor(500, LARGE).contains(Answer.SAVED)) {
      scenario.pass(500);
    }
    assertThat(busy()).isEqualTo(BusySignal.Cause.FULL);
    SimNode deaf = nodes.get(count - 1);
    network.limitFramesTo(deaf.host(), 9_000);
    network.cutDataLinks((from, to) -> to == deaf.host());
    scenario.pass(7_000);
    scenario.drain();
    scenario.pass(5_000);

    for (int triggers = 0; triggers < 60; triggers++) {
      assertThat(
              scenario.await(scenario.simulation.newClient(Role.READOUT).unchecked().busy()).busy())
          .as("after %d s", triggers)
          .isFalse();
      scenario.pass(1_000);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DEAF", "HUNG_DISK"})
  void aSickNodeIsReplaced(Sickness sickness) {
    start(4);
    SimNode sick = nodes.get(0);
    sickness.afflict(sick, network);
    putFor(40_000, SMALL);

    long id = sick.report().id();
    assertThat(scenario.cluster.map().groups())
        .allMatch(group -> group.members().voters().size() == 3 && !group.members().includes(id));
  }

  @ParameterizedTest
  @EnumSource(names = {"DATA_LINKS_TO", "LARGE_PACKETS_TO"})
  void aNodeThatGetsNoDataIsReplacedThoughItSharesNoGroupWithTheController(Sickness sickness) {
    start(Layout.of(12, 1));
    SimNode deaf =
        nodes.stream().filter(node -> !sharesAGroup(node, controller())).findFirst().orElseThrow();
    sickness.afflict(deaf, network);
    putFor(3_000, LARGE);
    scenario.drain();

    long id = deaf.report().id();
    scenario.awaitThat(
        "it is in no group",
        () ->
            scenario.cluster.map().groups().stream()
                .noneMatch(group -> group.members().includes(id)));
  }

  /** It gets no state, so it never has a neighbour. */
  @Test
  void movesToANewNodeThatGetsNoDataAreCalledOff() {
    start(Layout.of(12, 1));
    scenario.cluster.addNodes(1);
    SimNode added = scenario.cluster.nodes().get(12);
    scenario.awaitThat("it has the map", () -> added.map().version() > 0);
    Sickness.DATA_LINKS_TO.afflict(added, network);
    long id = added.report().id();
    scenario.awaitThat(
        "it is given a group",
        () -> scenario.cluster.map().groups().stream().anyMatch(group -> group.mayInclude(id)));

    scenario.awaitThat(
        "no group waits for it",
        () ->
            scenario.cluster.map().groups().stream()
                .allMatch(group -> group.settled() && !group.members().includes(id)));
  }

  @ParameterizedTest
  @EnumSource(names = {"DATA_LINKS_FROM", "LARGE_PACKETS_FROM"})
  void aNodeThatCannotSendDataFetchesWhatItMissed(Sickness sickness) {
    start(3);
    SimNode mute = nodes.get(2);
    mute.kill();
    putFor(3_000, SMALL);
    assertThat(putFor(20_000, SMALL)).containsOnly(Answer.SAVED);
    sickness.afflict(mute, network);
    mute.start();
    mute.host().silenceDataLinks();
    putFor(10_000, LARGE);

    scenario.awaitThat(
        "it has every payload",
        () ->
            mute.report().replicas().stream()
                .allMatch(copy -> copy.whole() && copy.completeThrough() == copy.lastIndex()));
  }

  @Test
  void aNodeThatCannotSendDataIsGivenNoReplicas() {
    start(6);
    SimNode mute = nodes.get(2);
    Sickness.DATA_LINKS_FROM.afflict(mute, network);
    scenario.pass(10_000);
    List<Integer> groups = groupsOn(mute);

    nodes.get(3).kill();
    scenario.pass(30_000);

    assertThat(groupsOn(nodes.get(3))).isEmpty();
    assertThat(groupsOn(mute)).isSubsetOf(groups);
  }

  private List<Integer> groupsOn(SimNode node) {
    ClusterMap map = scenario.cluster.map();
    return map.groups().stream()
        .filter(group -> group.id() != ClusterMap.CONTROLLER)
        .filter(
            group ->
                group.target().stream()
                    .anyMatch(
                        id -> map.node(id).orElseThrow().address().equals(node.host().address())))
        .map(ClusterMap.Group::id)
        .toList();
  }

  /** By its own links, every other node is sick, so it has nothing to log. */
  @Test
  void anIdleControllerThatCannotSendDataIsHandedOver() {
    start(4);
    scenario.drain();
    scenario.pass(30_000);
    SimNode mute = controller();
    Sickness.DATA_LINKS_FROM.afflict(mute, network);
    scenario.pass(8_000);

    assertThat(controller()).isNotEqualTo(mute);
  }

  /** Its small entries go on reaching a majority, while the other nodes seem sick to it. */
  @Test
  void aControllerWhoseLargePacketsAreLostIsHandedOverOnceOneLinkHasStalled() {
    start(5);
    SimNode mute = controller();
    SimNode first = nodes.stream().filter(node -> node != mute).findFirst().orElseThrow();
    Sickness.LARGE_PACKETS_FROM.afflict(mute, network);
    Runnable mend = network.cutDataLinks((from, to) -> from == mute.host() && to == first.host());
    scenario.pass(5_000);
    mend.run();
    scenario.pass(20_000);

    assertThat(controller()).isNotEqualTo(mute);
    long healthy = first.report().id();
    assertThat(scenario.cluster.map().groups()).anyMatch(group -> group.target().contains(healthy));
  }

  /** The slow spare puts off the time at which a chosen follower counts as late. */
  @Test
  void aChosenFollowerThatTakesNothingIsReplacedThoughAnotherIsSlow() {
    Layout usual = Layout.of(5, 2);
    start(
        new Layout(
            new ClusterMap.Shape(5, 5, 2),
            1,
            usual.segments(),
            usual.sizes(),
            usual.indexBytes(),
            new ByteLimits(4096)));
    Sickness.DATA_LINKS_FROM.afflict(nodes.get(0), network);
    scenario.pass(15_000);

    for (SimNode deaf : nodes.subList(1, 5)) {
      Runnable mend = Sickness.DATA_LINKS_TO.afflict(deaf, network);
      putFor(10_000, 1_000);
      assertThat(putFor(1_000, 1_000)).as("%s gets no entries", deaf).containsOnly(Answer.SAVED);
      mend.run();
      scenario.drain();
      scenario.pass(20_000);
    }
  }

  @Test
  void followersThatAreAllSlowDeposeNoOwner() {
    start(3);
    SimNode owner = scenario.ownerOf(0);
    long group = scenario.groupOf(0);
    scenario.followersOf(0).forEach(node -> node.disk().stall());
    scenario.readout.put(Scenario.key(nextEventOf(group), 0), new byte[SMALL]);
    scenario.pass(20_000);

    assertThat(scenario.ownerOf(0)).isEqualTo(owner);
  }

  @Test
  void nodesFindEachOtherAfterTwoNamesHaveLedToTheWrongHosts() {
    start(5);
    Runnable mend = network.swapNames(nodes.get(3).host(), nodes.get(4).host());
    nodes.subList(3, 5).forEach(SimNode::kill);
    nodes.subList(3, 5).forEach(SimNode::start);
    putFor(5_000, SMALL);
    mend.run();
    putFor(30_000, SMALL);

    assertThat(scenario.cluster.degradedGroups()).isEmpty();
    assertThat(putFor(1_000, SMALL)).containsOnly(Answer.SAVED);
  }

  @Test
  void aClientHangsUpOnANodeThatItReachedUnderAnothersName() {
    start(3);
    Runnable mend = network.swapNames(nodes.get(1).host(), nodes.get(2).host());
    scenario.readout.host().resetLinks(1);
    putFor(2_000, SMALL);
    mend.run();
    putFor(3_000, SMALL);

    assertThat(putFor(1_000, SMALL)).containsOnly(Answer.SAVED);
  }

  private List<Answer> putFor(int durationMs, int bytes) {
    List<Pending<PutResult>> puts = new ArrayList<>();
    for (int passedMs = 0; passedMs < durationMs; passedMs += 50) {
      puts.add(scenario.readout.put(Scenario.key(nextEvent++, 0), new byte[bytes]));
      scenario.pass(50);
    }
    return puts.stream().map(put -> scenario.simulation.await(put).answer()).toList();
  }

  private long nextEventOf(long group) {
    while (scenario.groupOf(nextEvent) != group) {
      nextEvent++;
    }
    return nextEvent++;
  }

  private BusySignal.Cause busy() {
    return scenario.await(scenario.readout.unchecked().busy()).cause();
  }

  private boolean sharesAGroup(SimNode one, SimNode other) {
    return one.replicas().stream()
        .anyMatch(replica -> replica.members().includes(other.report().id()));
  }

  private boolean owns(SimNode node) {
    return node.report().replicas().stream().anyMatch(replica -> replica.owner());
  }

  private SimNode controller() {
    return scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
  }

  private List<SimNode> owners() {
    return LongStream.range(0, 2L * nodes.size()).mapToObj(scenario::ownerOf).toList();
  }
}
