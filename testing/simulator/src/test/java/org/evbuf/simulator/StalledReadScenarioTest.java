package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

class StalledReadScenarioTest {
  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(1));

  @Test
  void anOwnerWhoseDiskWritesButNeverReadsGivesUpItsGroups() {
    for (long event = 0; event < 60; event++) {
      assertThat(scenario.put(event, 0, new byte[12 << 10])).isEqualTo(Answer.SAVED);
    }
    scenario.pass(10_000);
    SimNode stalled = scenario.ownerOf(0);
    stalled.disk().stallReads();
    scenario.simulation.await(scenario.worker.get(Scenario.key(0, 0)));

    for (int second = 0; second < 60; second++) {
      assertThat(scenario.simulation.await(scenario.worker.get(Scenario.key(0, 0))).answer())
          .isEqualTo(Answer.OK);
      assertThat(scenario.ownerOf(0)).isNotEqualTo(stalled);
      scenario.pass(1_000);
    }
    assertThat(stalled.report().gauges().slowestReadMs()).isGreaterThan(30_000);
    assertThat(stalled.report().gauges().slowestSyncMs()).isLessThan(1_000);
    scenario.drain();
  }
}
