package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Role;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.rulings.Doubts;
import org.evbuf.server.rulings.Rulings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of the two disks that have a judge's ruling, one is rolled back and one is declared lost. */
class ForgottenRulingScenarioTest {
  private final JudgedSlot slot = new JudgedSlot();
  private final Scenario scenario = slot.scenario;
  private final Simulation simulation = scenario.simulation;
  private final long event = slot.event(1_000);

  @BeforeEach
  void allowLostEntries() {
    // The checks would stop at the lost entries, before any client is harmed.
    scenario.cluster.allowTwoHistories();
    simulation.checker().onSalvage();
  }

  @Test
  void aRefereeThatForgotAnAwayGivesTheRangeNoSecondHolder() {
    forgetTheRulingOf(slot.referee, slot.home);
    separate(scenario.cluster.holdersOf(slot.standIn));
    scenario.pass(2_000);

    assertThat(put(event, "second")).isNotEqualTo(Answer.SAVED);
  }

  @Test
  void norDoesOneThatForgotAHome() {
    forgetTheRulingOf(slot.referee, slot.standIn);
    separate(scenario.cluster.holdersOf(slot.home));
    scenario.pass(2_000);

    assertThat(put(event, "second")).isNotEqualTo(Answer.SAVED);
  }

  @Test
  void norDoesAStandInThatForgotAHome() {
    forgetTheRulingOf(slot.standIn, slot.referee);
    separate(scenario.cluster.holdersOf(slot.home));
    scenario.pass(2_000);

    assertThat(put(event, "second")).isNotEqualTo(Answer.SAVED);
  }

  @Test
  void theSlotStillTakesNewRanges() {
    forgetTheRulingOf(slot.standIn, slot.referee);
    separate(scenario.cluster.holdersOf(slot.referee));
    scenario.pass(2_000);

    assertThat(put(slot.event(5_000), "a later one")).isEqualTo(Answer.SAVED);
  }

  @Test
  void aLaterRunHasItsStandInsAgain() {
    forgetTheRulingOf(slot.referee, slot.home);
    simulation.insist(() -> simulation.operator().openRun(RUN + 1, JudgedSlot.SETTINGS));
    List<SimNode> up = scenario.cluster.upNodes();
    scenario.pass(6_000);
    up.forEach(SimNode::kill);
    up.forEach(SimNode::start);
    scenario.pass(5_000);

    assertThat(scenario.cluster.ownerOf(slot.referee).orElseThrow().replicas())
        .filteredOn(replica -> replica.group == slot.referee)
        .singleElement()
        .satisfies(
            replica -> {
              long term = replica.log().history().lastSkip(replica.term()).orElseThrow().term();
              Doubts doubts = ((EventReplica) replica).events().rulings().doubts();
              assertThat(doubts.include(RUN, term)).isTrue();
              assertThat(doubts.include(RUN + 1, term)).isFalse();
            });
  }

  @Test
  void norDoesAStandInThatGetsAReplacedAwayBack() {
    SimNode restored = slot.ownerOf(slot.standIn);
    List<SimNode> followers = slot.followersOf(slot.standIn);
    Runnable mendHome = separate(scenario.cluster.holdersOf(slot.home));
    scenario.pass(3_000);
    withholdEntriesFrom(followers);
    assertThat(put(event, "unruled")).isNotEqualTo(Answer.SAVED);
    SimDisk.Backup backup = restored.disk().backUp();

    restored.kill();
    mendHome.run();
    scenario.passUntil(() -> followers.stream().anyMatch(this::leadsTheStandIn));
    SimNode holder = followers.stream().filter(this::leadsTheStandIn).findFirst().orElseThrow();
    Runnable mend = withholdEntriesFrom(followers.stream().filter(node -> node != holder).toList());
    Runnable mendRestored = separateFromAllBut(restored, holder);
    restored.start();
    scenario.pass(1_000);
    assertThat(put(event, "first")).isEqualTo(Answer.SAVED);

    List<Long> lost = List.of(holder.report().id());
    List.of(holder, restored).forEach(SimNode::cutPower);
    simulation.rollBack(restored, backup);
    mend.run();
    mendRestored.run();
    restored.start();
    scenario.pass(5_000);
    simulation.insist(() -> simulation.operator().admin("lost", admin -> admin.declareLost(lost)));
    scenario.pass(10_000);
    separate(scenario.cluster.holdersOf(slot.home));
    scenario.pass(2_000);

    assertThat(put(event, "second")).isNotEqualTo(Answer.SAVED);
  }

  /** The AWAY that followed the pledge is on the old owner's disk alone, and may come back. */
  @Test
  void aNewOwnerKeepsAPledgeThoughTheHomeIsFitAgain() {
    SimNode restored = slot.ownerOf(slot.standIn);
    List<SimNode> followers = slot.followersOf(slot.standIn);
    Runnable mendHome = separate(scenario.cluster.holdersOf(slot.home));
    scenario.pass(3_000);
    Runnable mend = withholdEntriesFrom(followers, () -> hasOpenPledge(restored));
    assertThat(put(event, "unruled")).isNotEqualTo(Answer.SAVED);
    assertThat(hasOpenPledge(restored)).isTrue();

    restored.kill();
    mend.run();
    mendHome.run();
    scenario.passUntil(() -> followers.stream().anyMatch(this::leadsTheStandIn));
    separate(scenario.cluster.holdersOf(slot.referee));
    scenario.pass(3_000);

    assertThat(put(event, "first")).isEqualTo(Answer.SAVED);
    assertThat(followers)
        .anyMatch(node -> standInOn(node).queries().begun(RUN, event))
        .noneMatch(this::hasOpenPledge);
  }

  private boolean hasOpenPledge(SimNode node) {
    RunConfig config = Objects.requireNonNull(standInOn(node).queries().config(RUN));
    Rulings.Slot key = new Rulings.Slot(RUN, config.duties().guestSlot());
    return !standInOn(node).events().rulings().pledgesOf(key).isEmpty();
  }

  private EventReplica standInOn(SimNode node) {
    return (EventReplica)
        node.replicas().stream().filter(each -> each.group == slot.standIn).findAny().orElseThrow();
  }

  private boolean leadsTheStandIn(SimNode node) {
    return node.replicas().stream()
        .anyMatch(replica -> replica.group == slot.standIn && replica.leads());
  }

  /** Those of the stand-in's log. */
  private Runnable withholdEntriesFrom(List<SimNode> nodes) {
    return withholdEntriesFrom(nodes, () -> true);
  }

  private Runnable withholdEntriesFrom(List<SimNode> nodes, BooleanSupplier now) {
    List<Long> ids = nodes.stream().map(node -> node.report().id()).toList();
    return simulation
        .network()
        .distort(
            packet ->
                ids.contains(packet.to())
                        && now.getAsBoolean()
                        && packet.messages().stream()
                            .anyMatch(
                                message ->
                                    message instanceof PeerMessage.Entries entries
                                        && entries.group() == slot.standIn)
                    ? packet.with(List.of())
                    : packet);
  }

  /** The judge rules on the event's range while the other group is stopped. */
  private void forgetTheRulingOf(int judge, int stopped) {
    SimNode owner = slot.ownerOf(judge);
    SimNode restored = slot.followersOf(judge).get(0);
    SimNode behind = slot.followersOf(judge).get(1);
    Runnable mendStopped = separate(scenario.cluster.holdersOf(stopped));
    Runnable mendBehind = separate(List.of(owner, behind));
    Runnable mendRestored = separateFromAllBut(restored, owner);
    scenario.pass(3_000);
    SimDisk.Backup backup = restored.disk().backUp();
    assertThat(put(event, "first")).isEqualTo(Answer.SAVED);

    List<Long> lost = List.of(owner.report().id());
    List.of(owner, restored).forEach(SimNode::cutPower);
    simulation.rollBack(restored, backup);
    mendBehind.run();
    mendRestored.run();
    mendStopped.run();
    restored.start();
    scenario.pass(5_000);
    simulation.insist(() -> simulation.operator().admin("lost", admin -> admin.declareLost(lost)));
    scenario.pass(10_000);
  }

  private Answer put(long event, String value) {
    var readout = simulation.newClient(Role.READOUT).unchecked();
    return scenario.await(readout.put(RUN, event, 0, Scenario.bytes(value))).answer();
  }

  /** Any other would notice the rollback by the node's sequence. */
  private Runnable separateFromAllBut(SimNode node, SimNode peer) {
    List<Runnable> mends =
        scenario.cluster.nodes().stream()
            .filter(other -> other != peer && other != node)
            .map(other -> separate(List.of(other, node)))
            .toList();
    return () -> mends.forEach(Runnable::run);
  }

  private Runnable separate(List<SimNode> nodes) {
    List<Host> hosts = nodes.stream().map(SimNode::host).toList();
    return simulation.network().cut((from, to) -> hosts.contains(from) && hosts.contains(to));
  }
}
