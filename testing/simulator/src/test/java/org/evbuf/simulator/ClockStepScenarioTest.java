package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.evbuf.client.Admin;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The clocks are set while the nodes run, which shows when those restart. */
class ClockStepScenarioTest {
  private static final int HOUR_MS = 3_600_000;
  private static final int OUTAGE_MS = 20_000;

  private final Scenario scenario = new Scenario(5, RunSettings.of(1));
  private final List<SimNode> nodes = scenario.cluster.nodes();
  private final Admin admin = scenario.simulation.operator().unchecked().admin();

  @ParameterizedTest
  @ValueSource(ints = {HOUR_MS, -HOUR_MS})
  void aZoneStaysOutForItsTime(int stepMs) {
    scenario.await(admin.takeOut(nodes.get(4).zone(), Duration.ofMinutes(3)));
    scenario.pass(60_000);
    long untilMs = outUntilMs();
    nodes.forEach(SimNode::cutPower);
    startAll(stepMs);
    scenario.pass(100_000);
    assertThat(outUntilMs() - untilMs - stepMs).isBetween(OUTAGE_MS - 10_000L, OUTAGE_MS + 20_000L);
    scenario.pass(45_000);
    assertThat(outUntilMs()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {HOUR_MS, -HOUR_MS})
  void anOutageCountsForAsLongAsItLasted(int stepMs) {
    scenario.pass(15_000);
    nodes.forEach(SimNode::kill);
    startAll(stepMs);
    scenario.pass(15_000);
    assertThat(scenario.await(admin.summary(Scenario.RUN)).busy().stoppedMs())
        .isBetween(OUTAGE_MS - 500L, OUTAGE_MS + 13_000L);
  }

  private void startAll(int stepMs) {
    scenario.pass(OUTAGE_MS);
    nodes.forEach(node -> node.setClockErrorMs(stepMs));
    nodes.forEach(SimNode::start);
  }

  private long outUntilMs() {
    return scenario.cluster.map().nodes().stream().mapToLong(ClusterMap.Node::outUntilMs).sum();
  }
}
