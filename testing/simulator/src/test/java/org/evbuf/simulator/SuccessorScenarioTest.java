package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Test;

/**
 * A member whose data doesn't reach a majority keeps up as a follower, but doesn't stand for
 * election. Each handover that is offered to it stops the group's puts for a moment.
 */
class SuccessorScenarioTest {
  private final Scenario scenario =
      new Scenario(new Simulation(1, fiveReplicas(), null), RunSettings.of(2).withRangeWidth(1));
  private final Network network = scenario.simulation.network();
  private final List<Host> askedToStand = new ArrayList<>();
  private final long event;
  private final int group;
  private final SimNode owner;
  private final List<Host> followers;

  SuccessorScenarioTest() {
    scenario.pass(10_000);
    SimNode controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    event = scenario.eventHeldAwayFrom(List.of(controller));
    scenario.save(event);
    group = scenario.groupOf(event);
    owner = scenario.ownerOf(event);
    followers = scenario.followersOf(event).stream().map(SimNode::host).toList();
    network.tap(
        (from, to, message) -> {
          if (asksToStand(message)) {
            askedToStand.add(to);
          }
        });
  }

  @Test
  void anOwnerThatMustLeavePassesOverASuccessorThatCannotSendData() {
    SimNode mute = firstSuccessor();
    Sickness.DATA_LINKS_FROM.afflict(mute, network);

    takeOwnerOut();
    assertThat(askedToStand).isNotEmpty().doesNotContain(mute.host());
  }

  @Test
  void anOwnerThatMustLeavePassesOverASuccessorWhoseDataReachesOnlyIt() {
    SimNode mute = firstSuccessor();
    network.cutDataLinks((from, to) -> from == mute.host() && followers.contains(to));

    takeOwnerOut();

    assertThat(askedToStand).isNotEmpty().doesNotContain(mute.host());
  }

  /** All its links seem to work, so only a failed handover gives it away. */
  @Test
  void anOwnerThatMustLeaveTriesAnotherOnceASuccessorHasFailedToTakeOver() {
    SimNode mute = firstSuccessor();
    long id = mute.report().id();
    network.distort(
        packet -> packet.to() == id && asksToStand(packet) ? packet.with(List.of()) : packet);

    takeOwnerOut();
    assertThat(askedToStand).contains(mute.host());
  }

  @Test
  void aGroupIsNotOfferedBackToAnOwnerWhoseDataDoesNotReachIt() {
    network.cutDataLinks((from, to) -> from == owner.host() && followers.contains(to));
    scenario.readout.put(Scenario.key(event, 1), new byte[1]);
    awaitAnotherOwner();
    scenario.pass(5_000);
    askedToStand.clear();
    scenario.pass(30_000);

    assertThat(askedToStand).isEmpty();
  }

  private static Layout fiveReplicas() {
    Layout usual = Layout.of(12, 2);
    return new Layout(
        new ClusterMap.Shape(12, 5, 2), 1, usual.segments(), usual.sizes(), usual.indexBytes());
  }

  private SimNode firstSuccessor() {
    return scenario.followersOf(event).stream()
        .filter(node -> node.report().id() == record().target().get(1))
        .findAny()
        .orElseThrow();
  }

  private void takeOwnerOut() {
    scenario.pass(6_000);
    assertThat(scenario.ownerOf(event)).isEqualTo(owner);
    scenario
        .simulation
        .operator()
        .admin("out", admin -> admin.takeOut(owner.zone(), Duration.ofMinutes(10)));
    awaitAnotherOwner();
  }

  private void awaitAnotherOwner() {
    scenario.awaitThat(
        "another node owns the group",
        () -> scenario.cluster.ownerOf(group).filter(node -> node != owner).isPresent());
  }

  private ClusterMap.Group record() {
    return scenario.cluster.map().groups().get(group);
  }

  private boolean asksToStand(Object message) {
    return message instanceof Packet packet
        && packet.messages().stream()
            .anyMatch(
                each ->
                    each instanceof PeerMessage.Raft raft
                        && raft.group() == group
                        && raft.message() instanceof RaftMessage.TimeoutNow);
  }
}
