package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Test;

/**
 * Only a deposed owner's log has a learner's promotion. Its successor reaches only that learner,
 * and dies. The deposed owner now has the best log of the voters, and needs the learner's vote.
 */
class LostPromotionScenarioTest {
  private final Scenario scenario = new Scenario(4, RunSettings.of(1).withRangeWidth(4096));
  private final Network network = scenario.simulation.network();
  private final int group = scenario.groupOf(0);

  @Test
  void theTwoVotersThatAreLeftElectAnOwner() {
    scenario.pass(3_000);
    scenario.save(0);
    SimNode deposed = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    Runnable reconnect = isolateAtPromotion(deposed, followers.get(0));

    SimNode successor = electAndCutOffFromItsVoter(followers);
    scenario.pass(500);
    successor.cutPower();
    scenario.awaitThat("no owner is left", () -> scenario.cluster.ownerOf(group).isEmpty());
    reconnect.run();

    scenario.awaitThat("the group has an owner", () -> scenario.cluster.ownerOf(group).isPresent());
    scenario.pass(1_000);
    scenario.save(1);
    assertThat(scenario.scanAll().value()).hasSize(2);
  }

  private Runnable isolateAtPromotion(SimNode owner, SimNode drained) {
    long id = drained.report().id();
    Runnable endLag = network.lag(owner.host(), 5);
    scenario.simulation.operator().admin("drain", admin -> admin.drain(id, true));
    passUntil(() -> votersInLogOf(owner) == 4);
    endLag.run();
    return network.isolate(List.of(owner.host()));
  }

  private SimNode electAndCutOffFromItsVoter(List<SimNode> voters) {
    List<Host> elected = new ArrayList<>();
    network.tap(
        (voter, candidate, message) -> {
          if (elected.isEmpty() && grantsVote(message)) {
            elected.add(candidate);
            network.cut((from, to) -> from == candidate && to == voter);
          }
        });
    scenario.awaitThat("a vote is given", () -> !elected.isEmpty());
    assertThat(voters).allMatch(voter -> votersInLogOf(voter) == 3);
    return voters.stream().filter(node -> node.host() == elected.get(0)).findAny().orElseThrow();
  }

  private boolean grantsVote(Object message) {
    return message instanceof Packet packet
        && packet.messages().stream()
            .anyMatch(
                each ->
                    each instanceof PeerMessage.Raft raft
                        && raft.group() == group
                        && raft.message() instanceof RaftMessage.VoteReply vote
                        && vote.granted()
                        && !vote.pre());
  }

  /** Looks each millisecond, since the entry must not get out. */
  private void passUntil(BooleanSupplier done) {
    for (int leftMs = 20_000; !done.getAsBoolean(); leftMs--) {
      assertThat(leftMs).as(scenario.cluster::describe).isPositive();
      scenario.pass(1);
    }
  }

  private int votersInLogOf(SimNode node) {
    return node.replicas().stream()
        .filter(replica -> replica.group == group)
        .mapToInt(replica -> replica.members().voters().size())
        .sum();
  }
}
