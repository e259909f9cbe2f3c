package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.FullBuffer.EARLY_BYTES;
import static org.evbuf.simulator.FullBuffer.ROUND_MS;
import static org.evbuf.simulator.FullBuffer.ids;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** When a run with {@code --full-after} gives up its half-built events, and when it must not. */
@Tag("slow")
class FullAfterScenarioTest {
  private static final int FULL_AFTER_MS = 30_000;
  private static final RunSettings UNTIMED = RunSettings.of(2).withRangeWidth(1);
  private static final RunSettings TIMED = UNTIMED.withFullAfterMs(FULL_AFTER_MS);

  private final FullBuffer buffer = new FullBuffer(3, TIMED);
  private final Scenario scenario = buffer.scenario;

  @Test
  void onceTheyAreThatOld() {
    long dueMs = scenario.simulation.timeline().nowMs() + FULL_AFTER_MS;
    buffer.putUntilRefused(RUN, 0, Long.MAX_VALUE);
    buffer.goOnFor((int) (dueMs - 1_000 - scenario.simulation.timeline().nowMs()), ROUND_MS);
    assertThat(buffer.incomplete).isEmpty();
    scenario.pass(2_000);
    assertThat(scenario.claimOne().grant().incomplete()).isEqualTo(Incomplete.SPACE);
  }

  @Test
  void againAndAgainIfAReadoutTakesTheirRoom() {
    buffer.clog(RUN, 0);
    buffer.readout(0, ids(RUN, buffer.events.size(), 10_000), 16, EARLY_BYTES);
    for (int round = 0; round < 3; round++) {
      buffer.incomplete.clear();
      buffer.goOnFor(FULL_AFTER_MS + 5_000, 500);
      assertThat(buffer.incomplete).isNotEmpty();
    }
  }

  @Test
  void alsoWhileANodeIsInACrashLoop() {
    buffer.putUntilRefused(RUN, 0, Long.MAX_VALUE);
    for (int restart = 0; restart < 4; restart++) {
      buffer.restart(scenario.cluster.nodes().get(0));
      buffer.goOnFor(12_000, 500);
    }
    assertThat(buffer.incomplete).isNotEmpty();
  }

  @Test
  void onlyUntilTheBufferIsUnder85Percent() {
    buffer.clog(RUN, 0);
    buffer.goOnFor(3 * FULL_AFTER_MS, ROUND_MS);
    assertThat(buffer.incomplete).hasSizeBetween(1, buffer.events.size() * 2 / 3);
    assertThat(scenario.await(scenario.readout.unchecked().busy()).busy()).isFalse();
  }

  @Test
  void notInAGroupThatHasOneReady() {
    buffer.clog(RUN, 0);
    assertThat(buffer.put(new Key(RUN, 0, 1), 1)).isEqualTo(Answer.SAVED);
    scenario.pass(2 * FULL_AFTER_MS);
    assertThat(ids(RUN, 1, 11))
        .filteredOn(id -> scenario.groupOf(id.event()) == scenario.groupOf(0))
        .isNotEmpty()
        .allMatch(id -> buffer.put(new Key(RUN, id.event(), 1), 1) == Answer.SAVED);
  }

  @Test
  void norInAnotherRunThatLacksTheSetting() {
    buffer.open(RUN + 1, UNTIMED);
    putInOtherRun(0);
    buffer.clog(RUN, 0);
    scenario.pass(3 * FULL_AFTER_MS);
    putInOtherRun(1);
  }

  @Test
  void norForANodeThatCannotHearThatTheBufferHasDrained() {
    buffer.open(RUN + 1, TIMED);
    putInOtherRun(0);
    buffer.putUntilRefused(RUN, 0, Long.MAX_VALUE);
    SimNode deaf = scenario.cluster.nodes().get(0);
    Runnable heal = scenario.simulation.network().refuse((from, to) -> to == deaf.host());
    Runnable linksBroken = scenario.simulation.network().isolate(List.of(deaf.host()));
    scenario.pass(3_000);
    linksBroken.run();
    scenario.pass(3_000);
    scenario.simulation.insist(() -> scenario.simulation.operator().closeRun(RUN));
    scenario.simulation.insist(() -> scenario.simulation.operator().discardRun(RUN));
    scenario.pass(2 * FULL_AFTER_MS);
    heal.run();
    scenario.pass(5_000);
    putInOtherRun(1);
  }

  private void putInOtherRun(int subdetector) {
    for (long event = 0; event < 6; event++) {
      assertThat(buffer.put(new Key(RUN + 1, event, subdetector), 1)).isEqualTo(Answer.SAVED);
    }
  }
}
