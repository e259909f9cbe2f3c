package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.Replica;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.api.Test;

/**
 * Half-built events of many runs fill the index, and each run has late readouts that offer earlier
 * ones.
 */
class ManyGrantsScenarioTest {
  private static final long INDEX_BYTES = 256 << 10;
  private static final int RUNS = 24;
  private static final long FIRST_HALF_BUILT = 1_000;
  private static final RunSettings SETTINGS = RunSettings.of(40).withRangeWidth(1);

  private final Scenario scenario = new Scenario(new Simulation(1, layout(), null), SETTINGS);

  private static Layout layout() {
    Layout usual = Layout.of(3, 1);
    return new Layout(usual.shape(), 1, 8 * usual.segments(), usual.sizes(), INDEX_BYTES);
  }

  @Test
  void allRunsTogetherAreGrantedNoMoreThanTheHeapHolds() {
    for (int i = 1; i < RUNS; i++) {
      long run = Scenario.RUN + i;
      scenario.simulation.insist(() -> scenario.simulation.operator().openRun(run, SETTINGS));
    }
    for (long event = FIRST_HALF_BUILT; savedInAllRuns(event, 1) == RUNS; event++) {
      scenario.pass(100);
    }

    int granted = 0;
    for (long event = 0; event < 20; event++) {
      for (int round = 0; round < 3; round++) {
        granted += savedInAllRuns(event, SETTINGS.subdetectors());
      }
    }

    assertThat(granted).isPositive();
    assertThat(scenario.cluster.upNodes())
        .extracting(node -> node.replicas().stream().mapToLong(Replica::indexBytes).sum())
        .allSatisfy(bytes -> assertThat(bytes).isBetween(INDEX_BYTES / 4, INDEX_BYTES));
  }

  /** Puts so many fragments of the event at once. */
  private int savedInAllRuns(long event, int fragments) {
    int saved = 0;
    for (int i = 0; i < RUNS; i++) {
      for (int subdetector = 1; subdetector < fragments; subdetector++) {
        scenario.readout.put(new Key(Scenario.RUN + i, event, subdetector), new byte[10]);
      }
      Key key = new Key(Scenario.RUN + i, event, 0);
      Answer answer = scenario.simulation.await(scenario.readout.put(key, new byte[10])).answer();
      saved += answer == Answer.SAVED ? 1 : 0;
    }
    return saved;
  }
}
