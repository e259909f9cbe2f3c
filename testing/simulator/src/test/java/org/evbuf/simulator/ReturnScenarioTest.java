package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.SalvageScenarioTest.salvage;
import static org.evbuf.simulator.Scenario.RUN;
import static org.evbuf.simulator.Scenario.bytes;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's former majority, or its earlier heir, returns after a salvage. */
@Tag("slow")
class ReturnScenarioTest {
  enum Absence {
    KILLED,
    PAUSED,
    CUT_OFF
  }

  private final Scenario scenario =
      new Scenario(
          new Simulation(1, Layout.of(6, 2).withNodesPerZone(2), null),
          RunSettings.of(1).withRangeWidth(1));
  private final Network network = scenario.simulation.network();
  private List<Long> events;
  private int group;
  private SimNode heir;
  private SimNode controllersSurvivor;
  private List<SimNode> former;

  /** The readout has the old map, and takes one of the former majority for the owner. */
  @ParameterizedTest
  @CsvSource({
    "KILLED, false",
    "PAUSED, false",
    "CUT_OFF, false",
    "KILLED, true",
    "PAUSED, true",
    "CUT_OFF, true"
  })
  void itSavesNothingWhileTheOthersAreSlowToAnswer(Absence absence, boolean withController) {
    chooseGroup(withController);
    EvbufClient readout = newClient();
    assertThat(scenario.await(put(readout, events.get(0)))).isTrue();
    Host readoutsHost =
        scenario.simulation.clientHosts().get(scenario.simulation.clientHosts().size() - 1);
    List<Host> current = hostsOf(others());
    Runnable mend = network.cut((from, to) -> from == readoutsHost && current.contains(to));
    List<Runnable> returns = former.stream().map(node -> leave(node, absence)).toList();
    scenario.pass(5_000);
    if (withController) {
      assertThat(salvage(scenario, ClusterMap.CONTROLLER, controllersSurvivor))
          .isEqualTo(Answer.OK);
    }
    scenario.await(newClient().admin().salvage(heir.host().address(), group));

    others().forEach(node -> node.host().program().pause());
    returns.forEach(Runnable::run);
    List<CompletableFuture<Boolean>> puts =
        events.stream().skip(1).map(event -> put(readout, event)).toList();
    scenario.pass(2_500);

    assertThat(puts).noneMatch(put -> put.getNow(false));
    mend.run();
    others().forEach(node -> node.host().program().resume());
    scenario.pass(10_000);
    EvbufClient reader = newClient();
    for (int i = 0; i < puts.size(); i++) {
      if (puts.get(i).join()) {
        assertThat(scenario.await(reader.get(RUN, events.get(i + 1), 0))).isPresent();
      }
    }
  }

  @Test
  void aClientThatHasTheNewMapGetsNothingFromAFormerMajorityThatIsStillCutOff() {
    chooseGroup(true);
    EvbufClient readout = newClient();
    assertThat(scenario.await(put(readout, events.get(0)))).isTrue();
    former.forEach(node -> node.host().program().pause());
    List<Host> apart = hostsOf(former);
    List<Host> current = hostsOf(others());
    network.cut((from, to) -> apart.contains(from) && current.contains(to));
    network.cut((from, to) -> current.contains(from) && apart.contains(to));
    scenario.pass(5_000);
    assertThat(salvage(scenario, group, heir)).isEqualTo(Answer.OK);
    scenario.await(readout.admin().map());
    former.forEach(node -> node.host().program().resume());
    scenario.pass(10_000);

    assertThat(scenario.await(put(readout, events.get(1)))).isTrue();

    assertThat(
            scenario.await(newClient().admin().ledger(RUN, events.get(1), events.get(1))).begun())
        .isEqualTo(1);
  }

  /** The current seeds answer a little later than the former. */
  @Test
  void aNewClientThatReachesBothSidesTakesTheNewMapAndStopsTheFormerMajority() {
    Scenario small = new Scenario(3, RunSettings.of(1).withRangeWidth(1));
    small.pass(10_000);
    List<SimNode> absent = small.cluster.nodes().subList(0, 2);
    SimNode survivor = small.cluster.nodes().get(2);
    List<Host> apart = hostsOf(absent);
    EvbufClient stale = small.simulation.newClient(Role.READOUT).unchecked();
    assertThat(small.await(put(stale, 0))).isTrue();
    Network links = small.simulation.network();
    Host stalesHost = small.simulation.clientHosts().get(small.simulation.clientHosts().size() - 1);
    links.cut((from, to) -> from == survivor.host() && to == stalesHost);
    absent.forEach(SimNode::kill);
    small.pass(3_000);
    SalvageScenarioTest.salvageAllStopped(small, List.of(survivor));
    links.cut((from, to) -> apart.contains(from) && to == survivor.host());
    links.cut((from, to) -> from == survivor.host() && apart.contains(to));
    absent.forEach(SimNode::start);
    small.pass(10_000);
    links.lag(survivor.host(), 10);

    EvbufClient fresh = small.simulation.newClient(Role.OPERATOR).unchecked();
    List<CompletableFuture<Boolean>> puts =
        LongStream.range(1, 9).mapToObj(event -> put(fresh, event)).toList();

    assertThat(puts).allMatch(small::await);
    assertThat(LongStream.range(1, 9))
        .allMatch(event -> small.await(fresh.get(RUN, event, 0)).isPresent());
    assertThat(small.await(put(stale, 9))).as("saved by the former majority").isFalse();
    small.pass(5_000);
    assertThat(small.await(stale.busy()).cause()).isEqualTo(BusySignal.Cause.STOPPED);
    assertThat(absent)
        .flatMap(node -> node.report().replicas())
        .noneMatch(NodeReport.Replica::owner)
        .filteredOn(replica -> replica.group() != ClusterMap.CONTROLLER)
        .extracting(replica -> replica.salvage().stage())
        .containsOnly(SalvageState.Stage.SUPERSEDED);
  }

  @Test
  void nodesThatWereShutOutStaySoThoughTheyRestartAlone() {
    chooseGroup(true);
    EvbufClient readout = newClient();
    assertThat(scenario.await(put(readout, events.get(0)))).isTrue();
    former.forEach(SimNode::kill);
    scenario.pass(5_000);
    assertThat(salvage(scenario, group, heir)).isEqualTo(Answer.OK);
    List<SimNode> current = others();
    former.forEach(SimNode::start);
    scenario.passUntil(() -> former.stream().allMatch(node -> node.replicas().isEmpty()));

    scenario.cluster.nodes().forEach(SimNode::kill);
    former.forEach(SimNode::start);
    scenario.pass(10_000);

    assertThat(former).allMatch(node -> node.replicas().isEmpty());
    assertThat(scenario.await(put(readout, events.get(1)))).isFalse();
    current.forEach(SimNode::start);
    assertThat(ShutOutNodes.dumpAndEmpty(scenario, former))
        .containsKey(Scenario.key(events.get(0), 0));
  }

  /** They can't read their maps while they are told, and can once they restart. */
  @Test
  void soDoNodesWhoseDisksWereUntrustedJustThen() {
    chooseGroup(true);
    byte[] inMap = Scenario.bytes(heir.host().address());
    former.forEach(SimNode::kill);
    scenario.pass(5_000);
    assertThat(salvage(scenario, group, heir)).isEqualTo(Answer.OK);
    List<Runnable> mends = former.stream().map(node -> node.disk().failReadsOf(inMap)).toList();
    former.forEach(SimNode::start);
    assertThat(former).allMatch(node -> node.replicas().isEmpty());
    ShutOutNodes.assertAreNamed(scenario, former);

    scenario.cluster.nodes().forEach(SimNode::kill);
    mends.forEach(Runnable::run);
    former.forEach(SimNode::start);
    scenario.pass(10_000);

    assertThat(former).allMatch(node -> node.replicas().isEmpty());
  }

  /** Two nodes restart beside a silent one, and so refuse all calls for seconds. */
  @Test
  void noTimerRunsOutWhileTheNodesAsk() {
    Scenario small =
        new Scenario(3, RunSettings.of(2).withRangeWidth(1).withIncompleteAfterMs(1_000));
    List<SimNode> nodes = small.cluster.nodes();
    small.simulation.network().isolate(List.of(nodes.get(2).host()));
    small.pass(10_000);
    assertThat(small.put(0, 0, new byte[1])).isEqualTo(Answer.SAVED);

    nodes.subList(0, 2).forEach(SimNode::kill);
    nodes.subList(0, 2).forEach(SimNode::start);
    Answer answer;
    do {
      answer = small.put(0, 1, new byte[1]);
    } while (answer == Answer.NO_MAJORITY || answer == Answer.UNKNOWN);

    assertThat(answer).isEqualTo(Answer.SAVED);
  }

  /** The controller outlasts both, and the two never run together. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEarlierHeirOfOneGroupDoesNotDisplaceTheLater(boolean swapped) {
    chooseGroup(false);
    List<SimNode> controller = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    List<SimNode> members = scenario.cluster.holdersOf(group);
    List<SimNode> heirs = members.stream().filter(node -> !controller.contains(node)).toList();
    SimNode earlier = heirs.get(swapped ? 0 : 1);
    SimNode later = heirs.get(swapped ? 1 : 0);
    members.stream().filter(node -> node != earlier).forEach(SimNode::kill);
    scenario.pass(5_000);
    var unused = newClient().admin().salvage(earlier.host().address(), group);
    scenario.passUntil(() -> generationAt(earlier) > 0);
    List<Host> nodes = hostsOf(scenario.cluster.nodes());
    Runnable mend = network.cut((from, to) -> from == earlier.host() && nodes.contains(to));
    scenario.pass(1_000);
    earlier.kill();
    later.start();
    scenario.pass(5_000);
    assertThat(scenario.cluster.map().groups().get(group).members().generation())
        .as("the controller never heard that the first heir had begun")
        .isZero();
    assertThat(salvage(scenario, group, later)).isEqualTo(Answer.OK);
    scenario.pass(20_000);
    assertThat(scenario.await(put(newClient(), events.get(0)))).isTrue();

    mend.run();
    earlier.start();
    scenario.pass(30_000);

    assertThat(scenario.await(newClient().get(RUN, events.get(0), 0))).isPresent();
  }

  private long generationAt(SimNode node) {
    return node.replicas().stream()
        .filter(replica -> replica.group == group)
        .mapToLong(replica -> replica.members().generation())
        .sum();
  }

  /** Its owner and one follower will be away, and are a majority of the controller too, or not. */
  private void chooseGroup(boolean withController) {
    scenario.pass(10_000);
    List<SimNode> controller = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    long event =
        LongStream.range(0, 12)
            .filter(each -> controller.contains(scenario.ownerOf(each)) == withController)
            .filter(
                each ->
                    scenario.followersOf(each).stream()
                        .anyMatch(node -> controller.contains(node) == withController))
            .findFirst()
            .orElseThrow();
    group = scenario.groupOf(event);
    events =
        LongStream.range(0, 120).filter(each -> scenario.groupOf(each) == group).boxed().toList();
    List<SimNode> followers = scenario.followersOf(event);
    int partner = controller.contains(followers.get(0)) == withController ? 0 : 1;
    former = List.of(scenario.ownerOf(event), followers.get(partner));
    heir = followers.get(1 - partner);
    controllersSurvivor = others().stream().filter(controller::contains).findFirst().orElseThrow();
  }

  /** Returns what brings it back. */
  private Runnable leave(SimNode node, Absence absence) {
    return switch (absence) {
      case KILLED -> {
        node.kill();
        yield node::start;
      }
      case PAUSED -> {
        node.host().program().pause();
        yield node.host().program()::resume;
      }
      case CUT_OFF -> network.isolate(List.of(node.host()));
    };
  }

  private List<SimNode> others() {
    return scenario.cluster.nodes().stream().filter(node -> !former.contains(node)).toList();
  }

  private static List<Host> hostsOf(List<SimNode> nodes) {
    return nodes.stream().map(SimNode::host).toList();
  }

  private EvbufClient newClient() {
    return scenario.simulation.newClient(Role.OPERATOR).unchecked();
  }

  private static CompletableFuture<Boolean> put(EvbufClient client, long event) {
    return client
        .put(RUN, event, 0, bytes("event " + event))
        .handle((result, refusal) -> refusal == null && result.answer() == Answer.SAVED);
  }
}
