package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StalledReadScenarioTest {
  /** Enough to need no copying forward, which would wait for the dead sector too. */
  private static final int SEGMENTS = 200;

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

  /** With three replicas, the sector is dead on each. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aSectorThatIsSlowToFailStopsNoPutIfNoOtherOwnerWouldDoBetter(int replicas) {
    Layout usual = Layout.of(3, 1);
    Layout layout =
        new Layout(
            new ClusterMap.Shape(3, replicas, 1),
            usual.nodesPerZone(),
            SEGMENTS,
            usual.sizes(),
            usual.indexBytes());
    Scenario dead = new Scenario(new Simulation(1, layout, null), RunSettings.of(1));
    byte[] unreadable = Scenario.bytes("lies in a dead sector");
    assertThat(dead.put(0, 0, unreadable)).isEqualTo(Answer.SAVED);
    for (long event = 1; event < 20; event++) {
      assertThat(dead.put(event, 0, new byte[12 << 10])).isEqualTo(Answer.SAVED);
    }
    dead.pass(15_000);
    for (SimNode node : dead.cluster.nodes()) {
      node.disk().setFailingMs(40_000);
      node.disk().failReadsOf(unreadable);
    }

    long longestReadMs = 0;
    for (long event = 20; event < 100; event++) {
      long startMs = dead.simulation.timeline().nowMs();
      dead.save(event);
      assertThat(dead.simulation.timeline().nowMs() - startMs).isLessThan(1_000);
      dead.pass(1_000);
      longestReadMs = Math.max(longestReadMs, dead.ownerOf(0).report().gauges().slowestReadMs());
    }
    assertThat(longestReadMs).isGreaterThan(10_000);
  }
}
