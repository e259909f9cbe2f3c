package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;
import static org.evbuf.simulator.Scenario.key;

import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node's groups get their ranges in turn, so they meet its slow disk one after another. */
@Tag("slow")
class SlowDiskScenarioTest {
  private static final int CALM_EVENTS = 1000;
  private static final int EVENTS = 3000;

  /**
   * A fifth of the smallest real disk. With the usual 40, each group's index credit is so small
   * that puts miss the limit without any fault.
   */
  private static final int SEGMENTS = 400;

  private long longestMs;

  @ParameterizedTest
  @ValueSource(ints = {16, 32, 64})
  void noGroupsPutWaitsOverATenthOfASecond(int rangeWidth) {
    Layout usual = Layout.of(3, 8);
    Layout layout =
        new Layout(
            usual.shape(), usual.nodesPerZone(), SEGMENTS, usual.sizes(), usual.indexBytes());
    Scenario scenario =
        new Scenario(new Simulation(1, layout, null), RunSettings.of(1).withRangeWidth(rangeWidth));
    Timeline timeline = scenario.simulation.timeline();
    scenario.pass(3_000);

    for (int event = 0; event < EVENTS; event++) {
      if (event == CALM_EVENTS) {
        scenario.ownerOf(0).disk().setSlowestUs(400_000);
        longestMs = 0;
      }
      long startMs = timeline.nowMs();
      scenario
          .readout
          .put(key(event, 0), bytes("event " + event))
          .onEnd(answer -> longestMs = Math.max(longestMs, timeline.nowMs() - startMs));
      scenario.pass(1);
    }
    scenario.pass(1_000);

    assertThat(scenario.simulation.checker().savedEvents()).isEqualTo(EVENTS);
    assertThat(longestMs).isLessThanOrEqualTo(100);
  }
}
