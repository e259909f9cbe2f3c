package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.options;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.load.CheckedClient;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A worker's link is full of the payloads that the node has agreed to send it. */
class CrowdedLinkScenarioTest {
  private final Scenario scenario =
      new Scenario(
          new Simulation(1, withSmallLinks(), null),
          RunSettings.of(1).withRangeWidth(64).withStages(List.of("first", "second")));
  private final CheckedClient worker = scenario.worker;

  @ParameterizedTest
  @EnumSource
  void itsActionsAreNotRefused(Action.Kind kind) {
    scenario.save(0);
    assertThat(scenario.put(1, 0, new byte[30_000])).isEqualTo(Answer.SAVED);
    ClaimOptions options = options(Queue.READY).withLease(Duration.ofSeconds(10));
    Claim claim =
        scenario.simulation.insist(() -> worker.claim(Scenario.RUN, 0, options)).value().get(0);
    scenario.simulation.network().lag(worker.host(), 50);
    List<Reply.Busy> refusals = new ArrayList<>();
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Response sent && sent.reply() instanceof Reply.Busy busy) {
                refusals.add(busy);
              }
            });

    worker.get(Scenario.key(1, 0));
    scenario.pass(10);

    assertThat(scenario.act(claim, kind)).isEqualTo(Answer.OK);
    assertThat(refusals).as("what a nearer deadline would have made the answer").isEmpty();
  }

  private static Layout withSmallLinks() {
    Layout usual = Layout.of(3, 1);
    return new Layout(
        usual.shape(), 1, usual.segments(), usual.sizes(), usual.indexBytes(), new ByteLimits(384));
  }
}
