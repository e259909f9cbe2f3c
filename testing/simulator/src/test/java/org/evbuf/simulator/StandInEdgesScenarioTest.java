package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.AssertionFailedError;

/** Promises that a run without stand-ins keeps, and that one with them must keep too. */
@Tag("slow")
class StandInEdgesScenarioTest {
  @Test
  void aSlotWhoseJudgesWereBothSalvagedTakesPutsOrStopsTheTrigger() {
    JudgedSlot slot = new JudgedSlot();
    Scenario scenario = slot.scenario;
    Simulation simulation = scenario.simulation;
    salvage(slot, slot.standIn);
    assertThat(isBusy(scenario)).as("busy, though one judge is left").isFalse();
    salvage(slot, slot.referee);

    Answer answer = slot.put(slot.event(30));
    assertThat(answer == Answer.SAVED || isBusy(scenario))
        .as("%s, and no busy signal", answer)
        .isTrue();

    simulation.insist(() -> simulation.operator().openRun(RUN + 1, JudgedSlot.SETTINGS));
    simulation.insist(() -> simulation.operator().closeRun(RUN));
    scenario.pass(3_000);
    assertThat(isBusy(scenario)).as("busy in a new run").isFalse();
  }

  private static void salvage(JudgedSlot slot, int group) {
    Scenario scenario = slot.scenario;
    SimNode heir = scenario.cluster.holdersOf(group).get(0);
    Runnable restart = slot.killMajorityOf(group);
    scenario.pass(5_000);
    assertThat(SalvageScenarioTest.salvage(scenario, group, heir)).isEqualTo(Answer.OK);
    restart.run();
    scenario.pass(15_000);
  }

  private static boolean isBusy(Scenario scenario) {
    return scenario.await(scenario.readout.unchecked().busy()).busy();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/guests-make-a-dense-run-uncertain.md",
      withExceptions = AssertionFailedError.class)
  void aDrainedRunThatSkippedNoNumberCountsAnySpanExactly() {
    Scenario scenario = new Scenario(7, JudgedSlot.SETTINGS.withRetryWindowMs(1_000));
    Simulation simulation = scenario.simulation;
    long third = 8L * JudgedSlot.WIDTH * scenario.cluster.groupsOf(RUN).length;
    SimNode node = scenario.ownerOf(0);
    long next = 0;
    int guests = 0;
    for (Runnable then : List.<Runnable>of(node::kill, node::start, () -> {})) {
      for (long end = next + third; next < end; next++) {
        scenario.save(next);
        scenario.pass(100);
        guests += scenario.groupOf(next) == scenario.cluster.homeOf(RUN, next) ? 0 : 1;
      }
      scenario.drain();
      then.run();
      scenario.pass(15_000);
    }
    assumeTrue(guests > 0);
    simulation.insist(() -> simulation.operator().closeRun(RUN));
    scenario.pass(15_000);

    SpanLedger half = simulation.await(simulation.operator().ledger(RUN, 0, next / 2 - 1)).value();
    assertThat(List.of(half.finished(), half.uncertain())).containsExactly(next / 2, 0L);
  }
}
