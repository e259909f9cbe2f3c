package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of four racks is lost, and the others have no room for all its copies. */
@Tag("slow")
class LostRackScenarioTest {
  private static final byte[] FRAGMENT = new byte[8_000];

  private Scenario scenario;
  private long nextEvent;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aTriggerThatIgnoresTheSignalLosesNoEventWhileTheFarmKeepsPace(int nodesPerRack) {
    loseARackAt84Percent(nodesPerRack);

    for (int oldest = 0; oldest < 600; oldest++) {
      trigger();
      var claims = scenario.worker.claim(Scenario.RUN, oldest, Scenario.options(Queue.READY));
      finish(scenario.simulation.await(claims).value().get(0));
    }

    assertThat(busy()).isTrue();
  }

  @Test
  void alsoIfALoneWorkerFinishesThemOutOfOrder() {
    loseARackAt84Percent(1);

    for (int round = 0; round < 600; round++) {
      trigger();
      finish(scenario.claimOne());
    }
  }

  @Test
  void theSignalPausesATriggerUntilAllCopiesFit() {
    loseARackAt84Percent(1);

    for (int round = 0; round < 900; round++) {
      if (!busy()) {
        trigger();
      }
      finish(scenario.claimOne());
    }

    assertThat(scenario.cluster.degradedGroups()).isEmpty();
    assertThat(busy()).isFalse();
  }

  private void loseARackAt84Percent(int nodesPerRack) {
    Layout usual = Layout.of(4 * nodesPerRack, 8);
    Layout layout = new Layout(usual.shape(), nodesPerRack, 120, usual.sizes(), usual.indexBytes());
    scenario = new Scenario(new Simulation(1, layout, null), RunSettings.of(1).withRangeWidth(1));
    while (scenario.cluster.reports().stream()
        .allMatch(each -> each.gauges().fillPermille() < 840)) {
      trigger();
      scenario.pass(20);
    }
    scenario.pass(10_000);
    List<SimNode> nodes = scenario.cluster.nodes();
    String rack = nodes.get(nodes.size() - 1).report().zone();
    nodes.stream().filter(node -> node.report().zone().equals(rack)).forEach(SimNode::kill);
  }

  private void trigger() {
    assertThat(scenario.put(nextEvent++, 0, FRAGMENT))
        .as(scenario.cluster::describe)
        .isEqualTo(Answer.SAVED);
  }

  private void finish(Claim claim) {
    assertThat(scenario.act(claim, Action.Kind.DELETE)).isEqualTo(Answer.OK);
    scenario.pass(100);
  }

  private boolean busy() {
    return scenario.await(scenario.worker.unchecked().busy()).busy();
  }
}
