package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Promises that a run without stand-ins keeps, and that one with them must keep too. */
@Tag("slow")
class StandInEdgesScenarioTest {
  /** Longer than the default retry window. */
  private static final int RETIRED_MS = 320_000;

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
  void aDrainedRunThatSkippedNoNumberCountsAnySpanExactly() {
    JudgedSlot slot = new JudgedSlot();
    Scenario scenario = slot.scenario;
    Simulation simulation = scenario.simulation;
    long guest = slot.event(4);
    Runnable restart = slot.stop(slot.home);
    scenario.save(guest);
    restart.run();
    assertThat(scenario.groupOf(guest)).isEqualTo(slot.standIn);
    scenario.pass(15_000);
    long next = 24 * slot.eventsPerRound();
    LongStream.range(0, next).forEach(scenario::save);
    assertThat(scenario.groupOf(slot.event(0))).isEqualTo(slot.home);
    scenario.drain();
    simulation.insist(() -> simulation.operator().closeRun(RUN));
    scenario.pass(RETIRED_MS);

    SpanLedger half = simulation.await(simulation.operator().ledger(RUN, 0, next / 2 - 1)).value();
    assertThat(List.of(half.finished(), half.uncertain())).containsExactly(next / 2, 0L);
    assertThat(slot.put(slot.event(8))).isEqualTo(Answer.FINISHED);
  }

  @Test
  void soDoesOneWhoseSlotChangedHandsMoreOftenThanItsGroupsRemember() {
    JudgedSlot slot = drainedAfterManyYields(-1);
    Simulation simulation = slot.scenario.simulation;
    long first = slot.event(3) + 1;
    long last = slot.event(300);

    SpanLedger span = simulation.await(simulation.operator().ledger(RUN, first, last)).value();
    assertThat(List.of(span.finished(), span.uncertain())).containsExactly(2L * (300 - 3), 0L);
    assertThat(LongStream.range(100, 116).map(slot::event).mapToObj(slot::put))
        .containsOnly(Answer.FINISHED);
  }

  @Test
  void aNumberThatSuchARunSkippedIsNotCalledFinished() {
    JudgedSlot slot = drainedAfterManyYields(104);
    Simulation simulation = slot.scenario.simulation;
    long skipped = slot.event(104);

    assertThat(slot.put(skipped)).isEqualTo(Answer.TOO_LATE);
    assertThat(simulation.await(simulation.operator().ledger(RUN, skipped, skipped)).value())
        .returns(0L, SpanLedger::finished);
  }

  /** The slot's ranges go to its two groups by turns. One may lack its first event. */
  private static JudgedSlot drainedAfterManyYields(long roundWithGap) {
    int turns = 70;
    int roundsPerTurn = 8;
    JudgedSlot slot = new JudgedSlot(JudgedSlot.SETTINGS.withRetryWindowMs(10_000));
    Scenario scenario = slot.scenario;
    long skipped = roundWithGap < 0 ? -1 : slot.event(roundWithGap);
    for (int turn = turns - 1; turn >= 0; turn--) {
      scenario.save(slot.event((long) turn * roundsPerTurn) + 1);
      scenario.pass(300);
    }
    Runnable restart = slot.stop(slot.home);
    for (int turn = turns - 1; turn >= 0; turn--) {
      long guest = slot.event((long) turn * roundsPerTurn + 5);
      scenario.save(guest);
      assertThat(scenario.groupOf(guest)).isEqualTo(slot.standIn);
      scenario.pass(300);
    }
    restart.run();
    scenario.pass(15_000);
    LongStream.range(0, (long) turns * roundsPerTurn)
        .flatMap(round -> LongStream.of(slot.event(round), slot.event(round) + 1))
        .filter(event -> event != skipped)
        .mapToObj(
            event ->
                scenario.readout.put(
                    Scenario.key(event, 0), Scenario.bytes("the fragment of event " + event)))
        .toList()
        .forEach(
            put -> assertThat(scenario.simulation.await(put).answer()).isEqualTo(Answer.SAVED));
    scenario.drain();
    scenario.simulation.insist(() -> scenario.simulation.operator().closeRun(RUN));
    scenario.pass(20_000);
    return slot;
  }
}
