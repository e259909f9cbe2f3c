package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Each link between two nodes fails in turn, for good, while all the others work. */
@Tag("slow")
class CutLinkScenarioTest {
  private static final int GROUPS_PER_NODE = 4;
  private static final int FRAGMENT_BYTES = 8;

  /** How a link fails. */
  enum Cut {
    BOTH_WAYS,
    FORTH,
    BACK,
    DATA_ONLY;

    Runnable make(Network network, Host one, Host other) {
      BiPredicate<Host, Host> forth = (from, to) -> from == one && to == other;
      BiPredicate<Host, Host> back = (from, to) -> from == other && to == one;
      return switch (this) {
        case BOTH_WAYS -> network.cut(forth.or(back));
        case FORTH -> network.cut(forth);
        case BACK -> network.cut(back);
        case DATA_ONLY -> network.cutDataLinks(forth.or(back));
      };
    }
  }

  private Scenario scenario;
  private long nextEvent;
  private final List<String> failures = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"3, BOTH_WAYS", "3, FORTH", "3, BACK", "1, BOTH_WAYS", "5, BOTH_WAYS"})
  void everySlotSavesNewRanges(int replicas, Cut cut) {
    start(7, replicas, true);

    forEachLink(
        cut,
        (one, other) -> {
          scenario.pass(2_000);
          expect(savesARangeInEachSlot(), "puts were refused at first", one, other);
          scenario.pass(10_000);
          expect(savesARangeInEachSlot(), "puts were refused later", one, other);
        });

    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"3, 3, BOTH_WAYS", "4, 3, FORTH", "4, 3, DATA_ONLY", "5, 5, BOTH_WAYS"})
  void theLastCopiesComeAndOwnersThenStay(int nodes, int replicas, Cut cut) {
    start(nodes, replicas, false);

    forEachLink(
        cut,
        (one, other) -> {
          scenario.pass(5_000);
          long allBytes = storedBytes() + (long) slots() * FRAGMENT_BYTES * replicas;
          assertThat(savesARangeInEachSlot()).isTrue();
          expect(comesAbout(() -> storedBytes() == allBytes), "copies were lacking", one, other);
          scenario.pass(10_000);
          long elections = scenario.electionsWon();
          scenario.pass(20_000);
          expect(scenario.electionsWon() == elections, "owners kept changing", one, other);
        });

    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "5, 3, BOTH_WAYS, false",
    "5, 3, BOTH_WAYS, true",
    "5, 3, FORTH, false",
    "5, 3, DATA_ONLY, false",
    "4, 3, BOTH_WAYS, false",
    "6, 5, BOTH_WAYS, false",
    "4, 1, BOTH_WAYS, true"
  })
  void aDrainEnds(int nodes, int replicas, Cut cut, boolean ofAnEndOfTheLink) {
    start(nodes, replicas, false);
    assertThat(savesARangeInEachSlot()).isTrue();

    forEachLink(
        cut,
        (one, other) -> {
          scenario.pass(3_000);
          long id = (ofAnEndOfTheLink ? one : third(one, other)).report().id();
          drain(id, true);
          expect(comesAbout(() -> isInNoGroup(id)), "the drain did not end", one, other);
          drain(id, false);
        });

    assertThat(failures).isEmpty();
    scenario.drain();
  }

  @ParameterizedTest
  @CsvSource({"5, 3", "6, 5"})
  void aRepairEnds(int nodes, int replicas) {
    start(nodes, replicas, false);
    assertThat(savesARangeInEachSlot()).isTrue();

    forEachLink(
        Cut.BOTH_WAYS,
        (one, other) -> {
          SimNode dead = third(one, other);
          long id = dead.report().id();
          dead.kill();
          expect(
              comesAbout(
                  () ->
                      scenario.cluster.map().groups().stream()
                          .noneMatch(group -> hasVoter(group.id(), id))),
              "the repair did not end",
              one,
              other);
          dead.start();
        });

    assertThat(failures).isEmpty();
    scenario.drain();
  }

  @ParameterizedTest
  @EnumSource(Cut.class)
  void aGroupIsRepairedThoughItsTwoLivingMembersAreCutFromEachOther(Cut cut) {
    start(7, 3, false);
    scenario.pass(12_000);
    assertThat(savesARangeInEachSlot()).isTrue();
    List<SimNode> members = scenario.cluster.holdersOf(1);
    long dead = members.get(2).report().id();

    cut.make(scenario.simulation.network(), members.get(0).host(), members.get(1).host());
    members.get(2).kill();

    assertThat(comesAbout(() -> !hasVoter(1, dead))).isTrue();
    assertThat(comesAbout(() -> isInNoGroup(dead))).isTrue();
    scenario.pass(15_000);
    assertThat(savesARangeInEachSlot()).isTrue();
    scenario.drain();
  }

  /** With five replicas on five nodes, no repair ends the need for the detour. */
  @ParameterizedTest
  @EnumSource(Cut.class)
  void itServesMeanwhileAndLeavesTheDetourOnceTheLinkWorks(Cut cut) {
    start(5, 5, false);
    scenario.pass(12_000);
    List<SimNode> nodes = scenario.cluster.nodes();
    Network network = scenario.simulation.network();
    Runnable mend = cut.make(network, nodes.get(0).host(), nodes.get(1).host());
    nodes.subList(3, 5).forEach(SimNode::kill);
    scenario.pass(15_000);
    assertThat(savesARangeInEachSlot()).isTrue();

    mend.run();
    scenario.pass(30_000);
    List<PeerMessage> relayed = new ArrayList<>();
    network.tap(
        (from, to, message) -> {
          if (message instanceof Packet packet) {
            packet.messages().stream()
                .filter(PeerMessage.Relayed.class::isInstance)
                .forEach(relayed::add);
          }
        });
    assertThat(savesARangeInEachSlot()).isTrue();
    assertThat(relayed).isEmpty();
  }

  private void start(int nodes, int replicas, boolean standIns) {
    Layout usual = Layout.of(nodes, GROUPS_PER_NODE);
    Layout layout =
        new Layout(
            new ClusterMap.Shape(nodes, replicas, GROUPS_PER_NODE),
            1,
            4 * usual.segments(),
            usual.sizes(),
            usual.indexBytes());
    scenario =
        new Scenario(
            new Simulation(1, layout, null),
            RunSettings.of(1).withRangeWidth(1).withStandIns(standIns));
  }

  private void forEachLink(Cut cut, BiConsumer<SimNode, SimNode> meanwhile) {
    List<SimNode> nodes = scenario.cluster.nodes();
    for (int first = 0; first < nodes.size(); first++) {
      for (SimNode other : nodes.subList(first + 1, nodes.size())) {
        scenario.pass(12_000);
        scenario.awaitThat(
            "the groups settle",
            () -> scenario.cluster.map().groups().stream().allMatch(ClusterMap.Group::settled));
        SimNode one = nodes.get(first);
        Runnable mend = cut.make(scenario.simulation.network(), one.host(), other.host());
        meanwhile.accept(one, other);
        mend.run();
      }
    }
  }

  /** One that the controller can spare, if there is any. */
  private SimNode third(SimNode one, SimNode other) {
    List<SimNode> rest =
        scenario.cluster.nodes().stream().filter(node -> node != one && node != other).toList();
    return rest.stream()
        .filter(node -> !hasVoter(ClusterMap.CONTROLLER, node.report().id()))
        .findFirst()
        .orElse(rest.get(0));
  }

  /** The ranges lie beyond all that were ruled ahead. */
  private boolean savesARangeInEachSlot() {
    nextEvent += 1_000L * slots();
    return LongStream.range(nextEvent, nextEvent + slots())
            .mapToObj(
                event -> scenario.readout.put(Scenario.key(event, 0), new byte[FRAGMENT_BYTES]))
            .toList()
            .stream()
            .filter(put -> scenario.simulation.await(put).answer() == Answer.SAVED)
            .count()
        == slots();
  }

  private int slots() {
    return scenario.cluster.groupsOf(Scenario.RUN).length;
  }

  private long storedBytes() {
    return scenario.cluster.reports().stream().mapToLong(node -> node.gauges().storedBytes()).sum();
  }

  private void drain(long node, boolean draining) {
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(node, draining)));
  }

  private boolean hasVoter(int group, long node) {
    return scenario.cluster.map().groups().get(group).members().voters().contains(node);
  }

  private boolean isInNoGroup(long node) {
    return scenario.cluster.map().groups().stream().noneMatch(group -> group.mayInclude(node));
  }

  private boolean comesAbout(BooleanSupplier condition) {
    for (int second = 0; second < 60 && !condition.getAsBoolean(); second++) {
      scenario.pass(1_000);
    }
    return condition.getAsBoolean();
  }

  private void expect(boolean holds, String otherwise, SimNode one, SimNode other) {
    if (!holds) {
      failures.add("%s-%s: %s".formatted(one, other, otherwise));
    }
  }
}
