package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node returns to an empty buffer, and is heard before it gets any entry. */
@Tag("slow")
class StaleShortageScenarioTest {
  private static final int REACTION_MS = 50;
  private static final long LATER_EVENTS = 2_048;

  private final FullBuffer buffer = new FullBuffer(3, RunSettings.of(1).withRangeWidth(4096));
  private final Scenario scenario = buffer.scenario;
  private final Network network = scenario.simulation.network();

  @Test
  void putsAreSavedIfItLeftAnEmptyBuffer() {
    scenario.save(0);
    assertThat(answersAtItsReturn()).containsOnly(Answer.SAVED);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/returning-node-refuses-puts.md",
      withExceptions = AssertionError.class)
  void alsoIfItLeftAFullOne() {
    buffer.clog(RUN, 0);
    assertThat(answersAtItsReturn()).doesNotContain(Answer.FULL);
  }

  /** Of a trigger that obeys the busy signal. */
  private List<Answer> answersAtItsReturn() {
    SimNode away = scenario.followersOf(0).get(0);
    away.kill();
    scenario.pass(2_000);
    scenario.drain();
    scenario.pass(10_000);
    scenario.save(LATER_EVENTS);
    assertThat(isBusy()).isFalse();

    Runnable letEntriesIn = network.cutDataLinks((from, to) -> to == away.host());
    away.start();
    List<Pending<PutResult>> puts = new ArrayList<>();
    boolean busy = false;
    for (int ms = 0; ms < 1_000 && !busy; ms += REACTION_MS) {
      busy = isBusy();
      scenario.pass(REACTION_MS);
      puts.add(
          scenario.readout.put(Scenario.key(LATER_EVENTS + 1 + puts.size(), 0), new byte[1_000]));
    }
    scenario.pass(REACTION_MS);
    letEntriesIn.run();
    return puts.stream().map(put -> scenario.simulation.await(put).answer()).toList();
  }

  private boolean isBusy() {
    return scenario.await(scenario.worker.unchecked().busy()).busy();
  }
}
