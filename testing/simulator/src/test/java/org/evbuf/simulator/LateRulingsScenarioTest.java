package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One of seven nodes is killed. All are so slow that a put takes about half its deadline. */
@Tag("slow")
class LateRulingsScenarioTest {
  private static final int WIDTH = 4;
  private static final int GAP_MS = 40;

  // As in the audit.
  private static final long MAX_STALL_MS = 5_000;
  private static final int GAP_IN_STALL_MS = 500;

  /** Beside a steady trigger, bursts follow each other that put to so many new ranges at once. */
  private record Load(int lagMs, int slowestSyncMs, int burstRanges, int jumpRanges) {}

  private static final Load STEADY = new Load(30, 100, 0, 0);
  private static final Load BURSTS = new Load(20, 120, 28, 0);

  /** No pace foretells where each burst begins, so its puts wait for their rulings. */
  private static final Load JUMPS = new Load(20, 80, 28, 1 << 20);

  @Test
  void withoutStandInsPutsAreSoonSavedAgain() {
    assertThat(longestStallMs(STEADY, false)).isLessThan(MAX_STALL_MS);
    assertThat(longestStallMs(BURSTS, false)).isLessThan(MAX_STALL_MS);
  }

  @Test
  void soAreSteadyPutsWithStandIns() {
    assertThat(longestStallMs(STEADY, true)).isLessThan(MAX_STALL_MS);
  }

  @Test
  void soAreBurstsWithStandIns() {
    assertThat(longestStallMs(BURSTS, true)).isLessThan(MAX_STALL_MS);
  }

  @Test
  void soAreBurstsWhoseNumbersJump() {
    assertThat(longestStallMs(JUMPS, true)).isLessThan(MAX_STALL_MS);
  }

  /** A stall is a row of unsaved puts, from when the first is made until the last ends. */
  private static long longestStallMs(Load load, boolean standIns) {
    Simulation simulation = new Simulation(1, Layout.of(7, 2), null);
    Scenario scenario =
        new Scenario(simulation, RunSettings.of(1).withRangeWidth(WIDTH).withStandIns(standIns));
    for (SimNode node : scenario.cluster.nodes()) {
      simulation.network().lag(node.host(), load.lagMs);
      node.disk().setSlowestUs(1_000 * load.slowestSyncMs);
    }
    Trigger trigger = new Trigger(scenario, load);
    trigger.run(15_000);
    scenario.cluster.nodes().get(3).kill();
    trigger.stallEndMs = 0;
    trigger.longestStallMs = 0;
    trigger.run(20_000);
    return trigger.longestStallMs;
  }

  private static final class Trigger {
    private final Scenario scenario;
    private final CheckedClient readout;
    private final Load load;
    private final Random random = new Random(1);
    private final List<Pending<PutResult>> burst = new ArrayList<>();
    private long nextEvent;
    private long stallStartMs;
    private long stallEndMs;
    private long longestStallMs;

    Trigger(Scenario scenario, Load load) {
      this.scenario = scenario;
      this.load = load;
      readout = scenario.simulation.newClient(Role.READOUT, 1_000);
    }

    void run(int durationMs) {
      for (int ms = 0; ms < durationMs; ms += GAP_MS) {
        putAndAdvance(1);
        if (burst.stream().allMatch(Pending::ended)) {
          burst.clear();
          nextEvent += (long) WIDTH * random.nextInt(1 + load.jumpRanges);
          while (burst.size() < load.burstRanges) {
            burst.add(putAndAdvance(WIDTH));
          }
        }
        scenario.pass(GAP_MS);
      }
    }

    private Pending<PutResult> putAndAdvance(int numbers) {
      Pending<PutResult> put = readout.put(Scenario.key(nextEvent, 0), new byte[8]);
      nextEvent += numbers;
      long madeMs = scenario.simulation.timeline().nowMs();
      return put.onEnd(answer -> onEnd(answer, madeMs));
    }

    private void onEnd(Answer answer, long madeMs) {
      if (answer != Answer.SAVED) {
        stallStartMs = madeMs - stallEndMs > GAP_IN_STALL_MS ? madeMs : stallStartMs;
        stallEndMs = scenario.simulation.timeline().nowMs();
        longestStallMs = Math.max(longestStallMs, stallEndMs - stallStartMs);
      }
    }
  }
}
