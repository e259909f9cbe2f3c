package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.SalvageScenarioTest.gapsOf;
import static org.evbuf.simulator.SalvageScenarioTest.salvageIfStopped;
import static org.evbuf.simulator.Scenario.RUN;
import static org.evbuf.simulator.Scenario.bytes;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.LoggedRun;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes crash before a checkpoint has the map's last edit, and the controller's stay down. */
class ForgottenRunScenarioTest {
  private static final RunSettings SETTINGS = RunSettings.of(2).withRangeWidth(1);
  private static final int EVENTS = 24;

  private final Scenario scenario =
      new Scenario(new Simulation(1, Layout.of(6, 2).withNodesPerZone(2), null), SETTINGS);
  private final List<SimNode> controller = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
  private final List<SimNode> others =
      scenario.cluster.nodes().stream().filter(node -> !controller.contains(node)).toList();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void itsEventsAreDeliveredOrInAGap(int survivorCount) {
    int[] groups = scenario.cluster.groupsOf(RUN);
    Provenance provenance = record().orElseThrow().provenance();
    LongStream.range(0, EVENTS).forEach(scenario::save);
    List<SimNode> survivors = crashAndRestart(survivorCount);
    List<Long> owed =
        LongStream.range(0, EVENTS).filter(event -> isOnAny(event, survivors)).boxed().toList();

    salvageAll(survivors);

    assertThat(scenario.cluster.map().groupListOf(record().orElseThrow())).isEqualTo(groups);
    assertThat(record().orElseThrow().revision()).isGreaterThan(RunRecord.RESTORED_REVISION);
    assertThat(record().orElseThrow().provenance())
        .isEqualTo(provenance)
        .isNotEqualTo(Provenance.UNKNOWN);
    assertThat(owed).isNotEmpty();
    EvbufClient worker = scenario.worker.unchecked();
    for (long event = 0; event < EVENTS; event++) {
      if (owed.contains(event)) {
        assertThat(scenario.put(event, 1, bytes("the rest"))).isEqualTo(Answer.SAVED);
        assertThat(scenario.await(worker.get(RUN, event, 0)))
            .contains(bytes("the fragment of event " + event));
        assertThat(scenario.await(worker.claim(RUN, event, Scenario.options(Queue.READY))))
            .isPresent();
      } else {
        assertThat(gapsOf(scenario, event, event)).as("event %d", event).hasSize(1);
      }
    }
  }

  @Test
  void aRunThatLacksSomeGroupsWaitsForAllOwnersAndKeepsItsNumber() {
    long run = RUN + 1;
    scenario.pass(3_000);
    List<SimNode> away =
        LongStream.range(0, EVENTS)
            .mapToObj(
                event ->
                    scenario.cluster.holdersOf(scenario.groupOf(event)).stream()
                        .filter(others::contains)
                        .toList())
            .filter(holders -> holders.size() == 2)
            .findFirst()
            .orElseThrow();
    away.forEach(SimNode::kill);
    putOffCheckpoints();
    assertThat(open(run, SETTINGS)).isEqualTo(Answer.OK);
    int slots = scenario.cluster.groupsOf(run).length;
    assertThat(slots).isLessThan(12);
    scenario.pass(200);
    List<SimNode> survivors = crashAndRestart(others.size());
    salvageIfStopped(scenario, ClusterMap.CONTROLLER, survivors);
    salvageIfStopped(scenario, 1, survivors);
    scenario.pass(5_000);
    assertThat(scenario.cluster.reports())
        .flatMap(NodeReport::forgotten)
        .map(LoggedRun::run)
        .contains(run);
    assertThat(scenario.cluster.reports())
        .flatMap(NodeReport::forgotten)
        .map(logged -> scenario.cluster.map().groups().get(logged.group()))
        .as("the groups that would be awaited if they stopped now")
        .allMatch(group -> group.dropped().contains(ClusterMap.Group.ANY_NODE));

    assertThat(open(run, RunSettings.of(5))).isEqualTo(Answer.NO_MAJORITY);
    assertThat(open(run + 1, SETTINGS)).isEqualTo(Answer.NO_MAJORITY);
    salvageAll(survivors);

    assertThat(open(run + 1, SETTINGS)).isEqualTo(Answer.OK);
    assertThat(open(run, RunSettings.of(5))).isEqualTo(Answer.INVALID);
    assertThat(open(run, SETTINGS)).isEqualTo(Answer.OK);
    ClusterMap map = scenario.cluster.map();
    assertThat(map.groupListOf(map.run(run).orElseThrow())).hasSize(slots).doesNotHaveDuplicates();
    assertThat(order(admin -> admin.closeRun(run)).answer()).isEqualTo(Answer.OK);
  }

  @Test
  void aLaterRunKeepsItsLastEventsAndLeavesTheMapAlone() {
    salvageAll(crashAndRestart(others.size()));
    long run = RUN + 1;
    assertThat(open(run, SETTINGS.withBlockSize(100))).isEqualTo(Answer.OK);
    scenario.await(scenario.readout.unchecked().put(run, 5, 0, bytes("held")));
    Ending ofBlock = Ending.ofBlock(0, 17, Duration.ZERO);
    order(admin -> admin.end(run, ofBlock));
    scenario.pass(5_000);
    assertThat(scenario.cluster.map().run(run).orElseThrow().settings().endings())
        .containsExactly(ofBlock);

    order(admin -> admin.end(run, Ending.ofRun(150, Duration.ZERO)));
    scenario.pass(5_000);
    RunRecord closed = scenario.cluster.map().run(run).orElseThrow();
    assertThat(closed.state()).isEqualTo(RunRecord.State.CLOSED);
    scenario.pass(5_000);
    assertThat(scenario.cluster.map().run(run)).contains(closed);
  }

  @Test
  void aClosedRunsBlockHasALedgerThoughSomeGroupsBeginEmpty() {
    long run = RUN + 1;
    assertThat(open(run, SETTINGS.withBlockSize(100))).isEqualTo(Answer.OK);
    assertThat(order(admin -> admin.closeRun(run)).answer()).isEqualTo(Answer.OK);
    scenario.pass(10_000);
    putOffCheckpoints();
    salvageAll(crashAndRestart(1));

    BlockLedger ledger = order(admin -> admin.blockLedger(run, 0)).value();
    assertThat(ledger.isFinal()).isTrue();
    assertThat(ledger.salvaged()).isTrue();
  }

  @Test
  void itsJudgesAreRestoredWithIt() {
    Scenario judged = new Scenario(9, SETTINGS.withStandIns(true));
    Judges judges = judged.cluster.map().run(RUN).orElseThrow().judges();
    LongStream.range(0, EVENTS).forEach(judged::save);
    List<SimNode> lost = judged.cluster.holdersOf(ClusterMap.CONTROLLER);
    List<SimNode> survivors =
        judged.cluster.nodes().stream().filter(node -> !lost.contains(node)).toList();
    judged.cluster.upNodes().forEach(SimNode::kill);
    survivors.forEach(SimNode::start);
    judged.pass(3_000);
    judged.cluster.map().groups().forEach(group -> salvageIfStopped(judged, group.id(), survivors));
    judged.pass(5_000);

    RunRecord restored = judged.cluster.map().run(RUN).orElseThrow();
    assertThat(restored.revision()).isGreaterThan(RunRecord.RESTORED_REVISION);
    assertThat(restored.judges()).isEqualTo(judges).matches(Judges::exist);
  }

  @Test
  void aForgottenCloseIsMadeAgain() {
    forget(() -> order(admin -> admin.closeRun(RUN)));

    assertThat(record().orElseThrow().state()).isEqualTo(RunRecord.State.CLOSED);
  }

  @Test
  void forgottenChangesDoNotMakeGroupsIgnoreTheNext() {
    forget(
        () -> {
          order(admin -> admin.changeRun(RUN, RunChange.NONE.withQuarantineAfter(20)));
          scenario.simulation.await(scenario.simulation.operator().leaveOut(RUN, 1, 100, 200));
        });
    scenario.save(100);
    scenario.pass(10_000);
    assertThat(order(admin -> admin.ledger(RUN)).value().incomplete()).isZero();

    assertThat(order(admin -> admin.closeRun(RUN)).answer()).isEqualTo(Answer.OK);
  }

  @Test
  void aNumberThatOnlyStoppedGroupsKnowIsNotUsedAnew() {
    putARunThatTheSurvivorMisses();
    List<SimNode> survivors = crashAndRestart(1);
    salvageIfStopped(scenario, ClusterMap.CONTROLLER, survivors);
    salvageIfStopped(scenario, 1, survivors);
    scenario.pass(5_000);

    assertThat(open(RUN + 1, SETTINGS)).isEqualTo(Answer.NO_MAJORITY);
    startTheRest();

    List<SimNode> absent =
        scenario.cluster.nodes().stream().filter(node -> !survivors.contains(node)).toList();
    Map<Key, byte[]> dumped = ShutOutNodes.dumpAndEmpty(scenario, absent);
    for (long event = 0; event < EVENTS; event++) {
      assertThat(dumped.get(new Key(RUN + 1, event, 0))).isEqualTo(bytes("old"));
    }
  }

  @Test
  void aGroupThatStopsAfterItWasHeardHoldsUpNoNewRun() {
    List<SimNode> survivors = crashAndRestart(others.size());
    salvageAll(survivors);
    scenario.cluster.addNodes(3);
    scenario.pass(60_000);
    assertThat(scenario.cluster.holdersOf(ClusterMap.CONTROLLER)).hasSize(5);
    scenario.cluster.holdersOf(1).subList(0, 2).forEach(SimNode::kill);
    scenario.pass(4_000);

    assertThat(open(RUN + 1, SETTINGS)).isEqualTo(Answer.OK);
    assertThat(scenario.cluster.groupsOf(RUN + 1))
        .hasSizeLessThan(scenario.cluster.map().groups().size() - 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anHeirThatNeverHeardOfARunHasAGapInIt(boolean closed) {
    putARunThatTheSurvivorMisses();
    if (closed) {
      assertThat(order(admin -> admin.closeRun(RUN + 1)).answer()).isEqualTo(Answer.OK);
    }
    ClusterMap.Group group =
        scenario.cluster.map().groups().stream()
            .filter(each -> each.members().includes(others.get(0).report().id()))
            .filter(each -> controller.stream().filter(node -> isIn(each, node)).count() < 2)
            .findFirst()
            .orElseThrow();
    List<SimNode> survivors = crashAndRestart(1);
    controller.stream().filter(node -> !isIn(group, node)).forEach(SimNode::start);
    salvageIfStopped(scenario, group.id(), survivors);
    startTheRest();

    assertThat(order(admin -> admin.gaps(RUN + 1, 0, EVENTS)).value())
        .extracting(Gap::group)
        .containsExactly(group.id());
    assertThat(open(RUN + 2, SETTINGS)).isEqualTo(Answer.OK);
    assertThat(order(admin -> admin.gaps(RUN + 2, 0, EVENTS)).value()).isEmpty();
  }

  /** The first map that shows the heir its salvage has that run too. */
  @Test
  void aRunThatIsOpenedJustAfterTheNamingHasNoGap() {
    SimNode heir = others.get(0);
    ClusterMap.Group group =
        scenario.cluster.map().groups().stream()
            .filter(each -> isIn(each, heir))
            .filter(each -> controller.stream().filter(node -> isIn(each, node)).count() < 2)
            .findFirst()
            .orElseThrow();
    List<SimNode> absent =
        scenario.cluster.holdersOf(group.id()).stream().filter(node -> node != heir).toList();
    absent.forEach(SimNode::kill);
    scenario.pass(5_000);
    scenario.simulation.checker().onSalvage();
    var unused =
        scenario
            .simulation
            .newClient(Role.OPERATOR)
            .unchecked()
            .admin()
            .salvage(heir.host().address(), group.id());
    scenario.passUntil(() -> heir.map().groups().get(group.id()).heir().isPresent());
    Runnable mend = withholdMapsFrom(heir);
    scenario.pass(3_000);

    assertThat(open(RUN + 1, SETTINGS)).isEqualTo(Answer.OK);
    assertThat(scenario.cluster.groupsOf(RUN + 1)).contains(group.id());
    mend.run();
    startTheRest();

    assertThat(order(admin -> admin.gaps(RUN + 1, 0, EVENTS)).value()).isEmpty();
  }

  private Runnable withholdMapsFrom(SimNode node) {
    long id = node.report().id();
    return scenario
        .simulation
        .network()
        .distort(
            packet ->
                packet.with(
                    packet.messages().stream()
                        .filter(
                            message ->
                                packet.to() != id
                                    || !(message instanceof PeerMessage.MapEdits
                                        || message instanceof PeerMessage.MapCopy))
                        .toList()));
  }

  private void putARunThatTheSurvivorMisses() {
    others.get(0).kill();
    scenario.pass(4_000);
    assertThat(open(RUN + 1, SETTINGS)).isEqualTo(Answer.OK);
    for (long event = 0; event < EVENTS; event++) {
      scenario.await(scenario.readout.unchecked().put(RUN + 1, event, 0, bytes("old")));
    }
  }

  private static boolean isIn(ClusterMap.Group group, SimNode node) {
    return group.members().includes(node.report().id());
  }

  private void startTheRest() {
    for (SimNode node : scenario.cluster.nodes()) {
      if (!node.up()) {
        node.start();
        scenario.pass(4_000);
      }
    }
  }

  private void forget(Runnable orders) {
    scenario.pass(10_000);
    putOffCheckpoints();
    long version = scenario.cluster.map().version();
    orders.run();
    assertThat(record().orElseThrow().revision()).isGreaterThan(1);
    List<SimNode> survivors = crashAndRestart(others.size());
    assertThat(scenario.cluster.reports()).allMatch(report -> report.mapVersion() <= version);
    salvageAll(survivors);
  }

  /** A start takes one, so the next is seconds away. */
  private void putOffCheckpoints() {
    List<SimNode> up = scenario.cluster.upNodes();
    up.forEach(SimNode::kill);
    up.forEach(SimNode::start);
    scenario.pass(2_000);
  }

  private boolean isOnAny(long event, List<SimNode> nodes) {
    return scenario.simulation.majorityRule().holdersOf(Scenario.key(event, 0)).stream()
        .anyMatch(nodes::contains);
  }

  private List<SimNode> crashAndRestart(int count) {
    scenario.cluster.upNodes().forEach(SimNode::kill);
    List<SimNode> survivors = others.subList(0, count);
    survivors.forEach(SimNode::start);
    scenario.pass(3_000);
    return survivors;
  }

  private Answer open(long run, RunSettings settings) {
    return order(admin -> admin.openRun(run, settings)).answer();
  }

  private void salvageAll(List<SimNode> survivors) {
    scenario
        .cluster
        .map()
        .groups()
        .forEach(group -> salvageIfStopped(scenario, group.id(), survivors));
    scenario.pass(5_000);
    assertThat(scenario.cluster.reports()).allMatch(report -> report.forgotten().isEmpty());
  }

  private Optional<RunRecord> record() {
    return scenario.cluster.map().run(RUN);
  }

  private <T> Pending<T> order(Function<Admin, CompletableFuture<T>> call) {
    return scenario.simulation.await(scenario.simulation.operator().admin("order", call));
  }
}
