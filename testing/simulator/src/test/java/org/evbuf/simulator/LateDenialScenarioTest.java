package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Test;

/**
 * Two copies are damaged, and the third's disk is behind with its reads. An old denial that comes
 * again and again stands for those that have piled up on a slow link.
 */
class LateDenialScenarioTest {
  private static final byte[] MARK = Scenario.bytes("the one that rots");
  private static final int STEP_MS = 100;

  private final Scenario scenario = CongestedHolderScenarioTest.withLargeSegments();

  @Test
  void aLateDenialIsNotTakenForTheHoldersAnswer() {
    byte[] value = new byte[256 << 10];
    System.arraycopy(MARK, 0, value, value.length / 2, MARK.length);
    assertThat(scenario.put(0, 0, value)).isEqualTo(Answer.SAVED);
    scenario.pass(10_000);
    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(10_000);
    SimNode holder = scenario.followersOf(0).get(0);
    SimNode denier = scenario.followersOf(0).get(1);
    holder.disk().stallReads();
    assertThat(List.of(scenario.ownerOf(0), denier)).allMatch(node -> node.disk().rot(MARK) > 0);

    Host owner = scenario.ownerOf(0).host();
    Network network = scenario.simulation.network();
    List<byte[]> denials = new ArrayList<>();
    List<Answer> refusals = new ArrayList<>();
    network.tap(
        (from, to, message) -> {
          if (to == owner
              && message instanceof Packet packet
              && packet.messages().stream().anyMatch(PeerMessage.HavePayloads.class::isInstance)) {
            denials.add(Packet.CODEC.encode(packet));
          } else if (message instanceof Response response
              && response.reply() instanceof Reply.Busy busy) {
            refusals.add(busy.ifItLasts());
          }
        });
    read();
    scenario.passUntil(() -> !denials.isEmpty());

    for (int ms = 0; ms < 3_000; ms += STEP_MS) {
      network.repeat(denier.host(), owner, denials.get(0));
      scenario.pass(STEP_MS);
    }

    assertThat(refusals).doesNotContain(Answer.DAMAGED);
    holder.disk().resumeReads();
    assertThat(scenario.simulation.await(read()).answer()).isEqualTo(Answer.OK);
  }

  private Pending<?> read() {
    return scenario.worker.get(Scenario.key(0, 0));
  }
}
