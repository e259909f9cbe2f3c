package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

/** Entries without payload travel whole, also to a follower that is far behind. */
class CatchUpScenarioTest {
  private static final ByteLimits LIMITS = new ByteLimits(1 << 10);

  @Test
  void aReturningNodeGetsClaimsAndKeepsInMessagesWithinTheLimit() {
    Layout usual = Layout.of(3, 1);
    Layout layout =
        new Layout(usual.shape(), 1, usual.segments(), usual.sizes(), usual.indexBytes(), LIMITS);
    Scenario scenario = new Scenario(new Simulation(1, layout, null), RunSettings.of(1));
    for (long event = 0; event < 90; event++) {
      scenario.save(event);
    }
    SimNode away = scenario.followersOf(0).get(0);
    away.kill();
    for (long event = 0; event < 90; event++) {
      assertThat(scenario.act(scenario.claimOne(), Action.Kind.KEEP)).isEqualTo(Answer.OK);
      assertThat(scenario.claim(Scenario.options(Queue.KEPT)))
          .singleElement()
          .matches(kept -> scenario.act(kept, Action.Kind.DELETE) == Answer.OK);
    }
    AtomicInteger largest = new AtomicInteger();
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Packet packet
                  && packet.isBulk()
                  && packet.messages().get(0) instanceof PeerMessage.Entries append
                  && append.group() != ClusterMap.CONTROLLER) {
                largest.accumulateAndGet(Packet.CODEC.size(packet), Math::max);
              }
            });
    away.start();
    scenario.simulation.awaitFullCopies();
    scenario.pass(2_000);
    assertThat(largest.get()).isBetween(LIMITS.appendMessage() / 2, 2 * LIMITS.appendMessage());
  }
}
