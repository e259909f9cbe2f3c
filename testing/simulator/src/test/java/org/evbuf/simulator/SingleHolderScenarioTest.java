package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.rulings.Condition;
import org.evbuf.server.rulings.Part;
import org.evbuf.server.rulings.RulingMessage;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each test tempts both of a slot's groups with one range. The simulator's rules do the rest. */
@Tag("slow")
public class SingleHolderScenarioTest {
  static final String TWO_HOLDERS = "two holders";

  private final JudgedSlot slot = new JudgedSlot();
  private final Scenario scenario = slot.scenario;
  private final Network network = scenario.simulation.network();
  private final long event = slot.event(20);

  @Test
  public void aHomeThatReturnsLeavesARangeWithItsStandIn() {
    Runnable restart = slot.stop(slot.home);
    saveIn(slot.standIn, event);
    restart.run();
    scenario.simulation.awaitFullCopies();
    // A new owner has heard no ruling, and a client that finds it at once asks no other group.
    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(15_000);
    scenario.save(slot.event(0));
    scenario.save(event + 1);
    assertThat(scenario.groupOf(event + 1)).isEqualTo(slot.standIn);
  }

  @Test
  public void aRefereesLateAwayGivesTheStandInNothing() {
    network.distort(
        new FalseConditions(from -> from.group() == slot.home ? Condition.SLOW : Condition.FIT));
    // The home takes itself for fit, and would ask the referee first.
    Host home = slot.ownerOf(slot.home).host();
    List<Host> referee =
        scenario.cluster.holdersOf(slot.referee).stream().map(SimNode::host).toList();
    network.cut((from, to) -> from == home && referee.contains(to));
    Runnable heal = stopCommitsOf(slot.referee);
    saveIn(slot.home, event);
    heal.run();
    scenario.pass(1_500);

    slot.followersOf(slot.home).get(0).kill();
    slot.ownerOf(slot.home).kill();
    assertThat(slot.put(event + 1)).isNotEqualTo(Answer.SAVED);
  }

  @Test
  public void aStandInGetsOnlyTheRangesAroundOneThatTheRefereeGaveToTheHome() {
    saveAtHomeByTheRefereeAlone();
    Runnable restart = slot.stop(slot.home);
    for (long round = 0; round < 20; round++) {
      scenario.save(slot.event(round));
    }
    assertThat(slot.put(event + 1)).isNotEqualTo(Answer.SAVED);
    saveIn(slot.standIn, slot.event(22));
    restart.run();
    saveIn(slot.home, event + 1);
  }

  @Test
  public void aRulingThatNeverCommitsIsNeverUsed() {
    Runnable restart = slot.stop(slot.standIn);
    SimNode deposed = slot.ownerOf(slot.referee);
    stopCommitsOf(slot.referee);
    scenario.readout.put(Scenario.key(event, 0), new byte[8]);
    scenario.pass(300);

    deposed.cutPower();
    scenario.cluster.holdersOf(slot.home).forEach(SimNode::kill);
    restart.run();
    saveIn(slot.standIn, event + 1);
  }

  @Test
  public void aSalvagedRefereeDoesNotRuleAgain() {
    SimNode heir = slot.followersOf(slot.referee).get(0);
    heir.kill();
    saveAtHomeByTheRefereeAlone();
    scenario.cluster.holdersOf(slot.referee).forEach(SimNode::kill);
    heir.start();
    scenario.pass(5_000);
    assertThat(SalvageScenarioTest.salvage(scenario, slot.referee, heir)).isEqualTo(Answer.OK);
    saveIn(slot.home, slot.event(30));

    slot.stop(slot.home);
    assertThat(slot.put(event + 1)).isNotEqualTo(Answer.SAVED);
  }

  @Test
  public void aLateRequestGetsNoNewRulingInAClosedRun() {
    saveAtHomeByTheRefereeAlone();
    List<Runnable> repeats = new ArrayList<>();
    network.tap(
        (from, to, message) -> {
          if (message instanceof Packet packet
              && packet.messages().stream().anyMatch(SingleHolderScenarioTest::asksForAway)) {
            byte[] frame = Packet.CODEC.encode(packet);
            repeats.add(() -> network.repeat(from, to, frame));
          }
        });
    Runnable restart = slot.stop(slot.home);
    assertThat(slot.put(event + 1)).isNotEqualTo(Answer.SAVED);
    restart.run();
    scenario.simulation.insist(() -> scenario.simulation.operator().closeRun(RUN));

    repeats.get(0).run();
    scenario.pass(2_000);
    assertThat(slot.mostSpans()).isZero();
    assertThat(slot.put(slot.event(40))).isEqualTo(Answer.RUN_CLOSED);
  }

  private static boolean asksForAway(PeerMessage message) {
    return message instanceof PeerMessage.OfRulings sent
        && sent.message().from().part() == Part.STAND_IN
        && sent.message().body() instanceof RulingMessage.Ask;
  }

  private void saveAtHomeByTheRefereeAlone() {
    Runnable restart = slot.stop(slot.standIn);
    saveIn(slot.home, event);
    scenario.pass(500);
    restart.run();
  }

  private Runnable stopCommitsOf(int group) {
    Host owner = slot.ownerOf(group).host();
    return network.cutDataLinks((from, to) -> from == owner);
  }

  private void saveIn(int group, long number) {
    assertThat(slot.put(number)).isEqualTo(Answer.SAVED);
    assertThat(scenario.groupOf(number)).isEqualTo(group);
  }
}
