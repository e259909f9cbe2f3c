package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that its peers can reach and clients can't. Each node starts out owning four groups. */
@Tag("slow")
class UnreachableOwnerScenarioTest {
  private static final int GROUPS_PER_NODE = 4;

  enum Cut {
    SILENT,
    REPLIES_LOST,
    REFUSED
  }

  private final Simulation simulation = new Simulation(1, Layout.of(4, GROUPS_PER_NODE), null);
  private final Scenario scenario = new Scenario(simulation, RunSettings.of(1).withRangeWidth(1));
  private final Network network = simulation.network();
  private final List<CheckedClient> readouts = newReadouts(10);
  private final List<Pending<PutResult>> puts = new ArrayList<>();
  private final SimNode node;
  private long nextEvent;
  private int unreachableReports;
  private int forwardedPuts;
  private Host forwarder;

  UnreachableOwnerScenarioTest() {
    scenario.pass(10_000);
    node = scenario.ownerOf(0);
    assertThat(groupsOwned()).isEqualTo(GROUPS_PER_NODE);
    network.tap(
        (from, to, message) -> {
          if (message instanceof Packet packet && !packet.health().load().fitness().fit()) {
            unreachableReports++;
          } else if (message instanceof Call call
              && call.request() instanceof Request.Put
              && !simulation.clientHosts().contains(from)) {
            forwardedPuts++;
            forwarder = from;
          }
        });
  }

  @ParameterizedTest
  @EnumSource(Cut.class)
  void putsAreSavedInTimeWhenEveryClientIsCutOff(Cut cut) {
    putFor(2_000, readouts);
    cutOff(node, simulation.clientHosts(), cut);
    putFor(8_000, readouts);

    assertAllSaved();
    assertThat(groupsOwned()).isZero();
    scenario.drain();
  }

  @ParameterizedTest
  @EnumSource(Cut.class)
  void putsAreSavedInTimeWhenMostReadoutsAreCutOff(Cut cut) {
    putFor(2_000, readouts);
    cutOff(node, hostsOf(readouts.subList(0, 8)), cut);
    putFor(8_000, readouts);

    assertAllSaved();
  }

  @ParameterizedTest
  @EnumSource(Cut.class)
  void newReadoutsPrepareOnAnIdleCluster(Cut cut) {
    cutOff(node, hostsOf(readouts), cut);
    var prepared = readouts.stream().map(each -> each.unchecked().prepare(Scenario.RUN)).toList();
    scenario.pass(5_000);

    assertThat(prepared).allSatisfy(call -> assertThat(call).isCompleted());
  }

  /** Its clients miss it for seconds on end, and complain. */
  @Test
  void aNodeThatWasOnlyStarvedGetsItsGroupsBackAtOnce() {
    putFor(2_000, readouts);
    Runnable recover = Sickness.STARVED.afflict(node, network);
    Runnable heal = cutOff(node, hostsOf(readouts), Cut.SILENT);
    putFor(4_000, readouts);
    recover.run();
    heal.run();
    putFor(15_000, readouts);

    assertThat(groupsOwned()).isEqualTo(GROUPS_PER_NODE);
  }

  @Test
  void theControllerMovesToo() {
    SimNode controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    cutOff(controller, simulation.clientHosts(), Cut.SILENT);

    var opened = simulation.operator().openRun(Scenario.RUN + 1, RunSettings.of(1));

    assertThat(simulation.await(opened).answer()).isEqualTo(Answer.OK);
  }

  @Test
  void theGroupsStayAwayForMinutesAndThenReturn() {
    Runnable heal = cutOff(node, hostsOf(readouts), Cut.SILENT);
    putFor(4_000, readouts);
    heal.run();

    scenario.pass(100_000);
    assertThat(groupsOwned()).isZero();
    scenario.pass(510_000);
    assertThat(groupsOwned()).isEqualTo(GROUPS_PER_NODE);
  }

  @ParameterizedTest
  @EnumSource(Cut.class)
  void theOnlyClientOfAnIdleClusterMovesNothing(Cut cut) {
    cutOff(node, hostsOf(readouts.subList(0, 1)), cut);
    var prepared = readouts.get(0).unchecked().prepare(Scenario.RUN);
    scenario.pass(5_000);
    assertThat(prepared).isCompleted();
    putFor(8_000, readouts.subList(0, 1));

    assertAllSaved();
    assertNothingHandedOver();
  }

  @Test
  void twoClientsOfManyMoveNothingOnAnIdleCluster() {
    readouts.forEach(each -> scenario.await(each.unchecked().prepare(Scenario.RUN)));
    scenario.pass(40_000);
    List<CheckedClient> cut = newReadouts(2);
    cutOff(node, hostsOf(cut), Cut.SILENT);
    cut.stream()
        .map(each -> each.unchecked().prepare(Scenario.RUN))
        .toList()
        .forEach(scenario::await);

    assertThat(groupsOwned()).isEqualTo(GROUPS_PER_NODE);
  }

  @Test
  void aLastingCutHoldsPutsUpOnlyOnce() {
    cutOff(node, hostsOf(readouts), Cut.SILENT);
    putFor(8_000, readouts);

    for (int passedMs = 0; passedMs < 640_000; passedMs += 500) {
      long startMs = simulation.timeline().nowMs();
      CheckedClient readout = readouts.get(passedMs / 500 % readouts.size());
      simulation.await(readout.put(Scenario.key(nextEvent++, 0), new byte[0]));
      assertThat(simulation.timeline().nowMs() - startMs).as("at %d ms", passedMs).isLessThan(500);
      scenario.pass(500);
    }
  }

  @Test
  void aGroupThatReturnsTooSoonIsLentAgainInTime() {
    cutOff(node, hostsOf(readouts), Cut.SILENT);
    putFor(4_000, readouts);
    assertThat(simulation.timeline().runUntil(() -> groupsOwned() > 0, 610_000)).isTrue();
    putFor(6_000, readouts);

    assertAllSaved();
  }

  @ParameterizedTest
  @EnumSource(Cut.class)
  void oneReadoutWithABadLinkMovesNothingEvenWhileTheOthersPause(Cut cut) {
    cutOff(node, hostsOf(readouts.subList(0, 1)), cut);
    putFor(8_000, readouts);
    putFor(10_000, readouts.subList(0, 1));

    assertThat(forwardedPuts).isPositive();
    assertNothingHandedOver();
  }

  @Test
  void oneReadoutWithABadLinkHasItsPutsSaved() {
    cutOff(node, hostsOf(readouts.subList(0, 1)), Cut.SILENT);
    putFor(15_000, readouts);
    puts.clear();
    putFor(4_000, readouts);

    assertAllSaved();
  }

  @ParameterizedTest
  @EnumSource(Cut.class)
  void itLosesNoneAndGoesBackToADirectLinkOnceThatWorks(Cut cut) {
    putFor(2_000, readouts);
    Runnable heal = cutOff(node, hostsOf(readouts.subList(0, 1)), cut);
    putFor(8_000, readouts);
    heal.run();
    putFor(12_000, readouts);
    assertThat(forwardedPuts).isPositive();
    forwardedPuts = 0;
    putFor(2_000, readouts);

    assertAllSaved();
    assertThat(forwardedPuts).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {6_000, 8_000, 10_000, 12_000})
  void itFindsAnotherNodeWhenTheOneThatPassesItsPutsOnDies(int afterMs) {
    cutOff(node, hostsOf(readouts.subList(0, 1)), Cut.SILENT);
    putFor(afterMs, readouts);
    scenario.cluster.nodes().stream()
        .filter(each -> each.host() == forwarder)
        .forEach(SimNode::cutPower);
    putFor(8_000, readouts);

    assertAllSaved();
  }

  @ParameterizedTest
  @EnumSource(Cut.class)
  void theOnlyWorkerClaimsReadsAndFinishesEveryEventThroughABadLink(Cut cut) {
    putFor(1_000, readouts);
    cutOff(node, List.of(scenario.worker.host()), cut);

    assertThat(scenario.scanAll().value()).hasSameSizeAs(puts);
    scenario.drain();
    assertThat(groupsOwned()).isEqualTo(GROUPS_PER_NODE);
  }

  @ParameterizedTest
  @EnumSource(Cut.class)
  void aWorkerThatOnlyWaitsGetsTheEventOfANodeThatItCannotReach(Cut cut) {
    scenario.save(0);
    cutOff(node, List.of(scenario.worker.host()), cut);

    assertThat(scenario.claim(Scenario.options(Queue.READY).withWait(Duration.ofSeconds(6))))
        .hasSize(1);
  }

  @Test
  void lateRepliesMoveNothing() {
    putFor(2_000, readouts);
    hostsOf(readouts).forEach(host -> network.lag(host, 400));
    putFor(8_000, readouts);

    assertAllSaved();
    assertNothingHandedOver();
  }

  @Test
  void aBriefCutMovesNothing() {
    putFor(2_000, readouts);
    Runnable heal = cutOff(node, hostsOf(readouts), Cut.SILENT);
    putFor(1_000, readouts);
    heal.run();
    putFor(4_000, readouts);

    assertAllSaved();
    assertNothingHandedOver();
  }

  @Test
  void aFailoverAndTheNodesReturnMakeNoOwnerUnfit() {
    putFor(2_000, readouts);
    node.cutPower();
    putFor(5_000, readouts);
    node.start();
    putFor(8_000, readouts);

    assertAllSaved();
    assertNothingHandedOver();
    assertThat(groupsOwned()).isEqualTo(GROUPS_PER_NODE);
  }

  private Runnable cutOff(SimNode target, List<Host> clients, Cut cut) {
    BiPredicate<Host, Host> inward = (from, to) -> clients.contains(from) && to == target.host();
    BiPredicate<Host, Host> outward = (from, to) -> inward.test(to, from);
    return switch (cut) {
      case SILENT -> network.cut(inward.or(outward));
      case REPLIES_LOST -> network.cut(outward);
      case REFUSED -> {
        clients.forEach(client -> client.resetLinks(1));
        yield network.refuse(inward);
      }
    };
  }

  private void putFor(int durationMs, List<CheckedClient> clients) {
    for (int passedMs = 0; passedMs < durationMs; passedMs += 20) {
      CheckedClient client = clients.get(simulation.random().between(0, clients.size() - 1));
      puts.add(client.put(Scenario.key(nextEvent++, 0), Scenario.bytes("a fragment")));
      scenario.pass(20);
    }
  }

  private void assertNothingHandedOver() {
    assertThat(unreachableReports).isZero();
    assertThat(simulation.coverage().reached()).doesNotContain(CoverageMark.GROUP_LEFT_UNFIT_OWNER);
  }

  private void assertAllSaved() {
    assertThat(puts.stream().map(put -> simulation.await(put).answer()).distinct())
        .containsExactly(Answer.SAVED);
  }

  private List<CheckedClient> newReadouts(int count) {
    return Stream.generate(() -> simulation.newClient(Role.READOUT)).limit(count).toList();
  }

  private static List<Host> hostsOf(List<CheckedClient> clients) {
    return clients.stream().map(CheckedClient::host).toList();
  }

  private long groupsOwned() {
    return node.report().replicas().stream()
        .filter(replica -> replica.owner() && replica.group() != ClusterMap.CONTROLLER)
        .count();
  }
}
