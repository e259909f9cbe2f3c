package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;
import static org.evbuf.simulator.Scenario.key;

import org.evbuf.protocol.RunSettings;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While one group gathers entries for its spare, the node's other groups fill the log's memory. */
@Isolated("coverage marks count for the whole process")
class SpareEntriesScenarioTest {
  private static final int EVENTS = 1500;

  @ParameterizedTest
  @ValueSource(longs = {1, 3, 10, 15})
  void aSpareGetsItsEntriesWithoutAReadFromTheOwnersDisk(long seed) {
    Scenario scenario =
        new Scenario(
            new Simulation(seed, Layout.of(3, 8), null), RunSettings.of(1).withRangeWidth(16));
    scenario.pass(3_000);
    long reads = scenario.simulation.coverage().count(CoverageMark.ENTRIES_READ_FROM_DISK);

    for (int event = 0; event < EVENTS; event++) {
      scenario.readout.put(key(event, 0), bytes("event " + event));
      scenario.pass(1);
    }
    scenario.pass(1_000);

    assertThat(scenario.simulation.checker().savedEvents()).isEqualTo(EVENTS);
    assertThat(scenario.simulation.coverage().count(CoverageMark.ENTRIES_READ_FROM_DISK))
        .isEqualTo(reads);
  }
}
