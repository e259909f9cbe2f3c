package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs and their leave-outs take room in every replica, and must not take that for claims. */
@Tag("slow")
class RunsInAFullBufferScenarioTest {
  private static final long FIRST_RUN = 100;
  private static final int SUBDETECTORS = 400;

  private final Scenario scenario =
      new Scenario(new Simulation(1, Layout.of(3, 8), null), RunSettings.of(1).withRangeWidth(1));
  private final Simulation simulation = scenario.simulation;

  @BeforeEach
  void fill() {
    for (long run = FIRST_RUN; run < FIRST_RUN + 2; run++) {
      long own = run;
      simulation.insist(() -> simulation.operator().openRun(own, RunSettings.of(SUBDETECTORS)));
    }
    long event = 0;
    while (scenario.put(event, 0, new byte[8 << 10]) == Answer.SAVED) {
      event++;
    }
    scenario.pass(10_000);
  }

  @Test
  void manyLeaveOutsWaitForRoomWhileTheBufferDrains() {
    leaveManyOutAtOnce();
    scenario.pass(10_000);

    scenario.drain();

    simulation.insist(() -> leaveOut(FIRST_RUN, 300));
  }

  @Test
  void aRunWhoseLeaveOutsWaitCanBeClosed() {
    leaveManyOutAtOnce();

    simulation.insist(() -> simulation.operator().closeRun(FIRST_RUN));
    simulation.insist(() -> simulation.operator().closeRun(FIRST_RUN + 1));

    scenario.drain();
  }

  @Test
  void aFewNeedNoRoom() {
    assertThat(simulation.await(leaveOut(FIRST_RUN, 10)).answer()).isEqualTo(Answer.OK);
  }

  @Test
  void aRunWhoseLeaveOutsWaitTakesAnotherChange() {
    leaveManyOutAtOnce();
    scenario.pass(10_000);
    RunChange change = RunChange.NONE.withIncompleteAfterMs(1_000);

    assertThat(List.of(FIRST_RUN, FIRST_RUN + 1))
        .extracting(run -> simulation.await(simulation.operator().changeRun(run, change)).answer())
        .containsOnly(Answer.OK);
  }

  @Test
  void aRunThatTheGroupsHaveNoRoomForIsFullAndTakesChanges() {
    LongStream.range(1_000, 1_200)
        .mapToObj(run -> simulation.operator().openRun(run, RunSettings.of(2)))
        .toList()
        .forEach(simulation::await);
    long last =
        scenario.cluster.map().runTable().unclosed().stream()
            .mapToLong(RunRecord::run)
            .max()
            .orElseThrow();
    Key key = new Key(last, 0, 0);

    assertThat(simulation.await(scenario.readout.put(key, new byte[1])).answer())
        .isEqualTo(Answer.FULL);
    assertThat(simulation.await(simulation.operator().expect(last, 1, 0, false)).answer())
        .isEqualTo(Answer.OK);

    scenario.drain();
    scenario.pass(20_000);
    assertThat(simulation.await(scenario.readout.put(key, new byte[1])).answer())
        .isEqualTo(Answer.SAVED);
    assertThat(scenario.claimOne().grant().leftOut()).containsExactly(1);
  }

  /** The controller takes the second order before any node has counted the first. */
  private void leaveManyOutAtOnce() {
    List.of(leaveOut(FIRST_RUN, 300), leaveOut(FIRST_RUN + 1, 300)).forEach(simulation::await);
  }

  private Pending<RunRecord> leaveOut(long run, int count) {
    List<Integer> subdetectors = IntStream.range(0, count).boxed().toList();
    return simulation
        .operator()
        .admin("leave out", admin -> admin.expect(run, subdetectors, 0, false));
  }
}
