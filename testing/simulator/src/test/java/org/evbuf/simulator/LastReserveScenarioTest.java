package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One readout has filled the buffer, and the others put large fragments in order. */
@Tag("slow")
class LastReserveScenarioTest {
  private static final ClaimOptions CLAIM =
      Scenario.options(Queue.READY)
          .withMax(64)
          .withLease(Duration.ofSeconds(20))
          .withWait(Duration.ZERO);

  private final List<Long> givenUp = new ArrayList<>();
  private Scenario scenario;

  /** By subdetector. */
  private long[] nextEvents;

  @Test
  void aSkippedEventCostsNoOther() {
    skipAnEventAndRestart(0);

    assertThat(givenUp).isSubsetOf(0L);
    assertThat(nextEvents[2]).isGreaterThan(10);
  }

  @Test
  void norDoesItInARollingRestart() {
    skipAnEventAndRestart(2);

    assertThat(givenUp).isSubsetOf(0L);
    assertThat(nextEvents[2]).isGreaterThan(10);
  }

  @Test
  void theEventsOfADeadReadoutAreGivenUpInTime() {
    loseAReadoutAfter(0);

    assertThat(givenUp).isNotEmpty();
  }

  @Test
  void soAreTheyIfOthersWereDeletedBefore() {
    loseAReadoutAfter(500);

    assertThat(givenUp).isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A node that starts full takes all its deleted events for borrowers",
      withExceptions = AssertionError.class)
  void andIfANodeThenRestarts() {
    clogAfterDeleting(500);
    goOnFor(10_000, 2, 12_000);
    SimNode node = scenario.cluster.nodes().get(0);
    node.kill();
    node.start();
    goOnFor(80_000, 2, 12_000);

    assertThat(givenUp).isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Each start gives the lowest event a turn, for which the last resort waits",
      withExceptions = AssertionError.class)
  void aNodeInACrashLoopDoesNotPutOffTheLastResort() {
    start(40);
    clog();
    goOnFor(2_000, 2, 1_000);
    SimNode node = scenario.cluster.nodes().get(0);
    for (int restart = 0; restart < 8; restart++) {
      node.kill();
      node.start();
      goOnFor(12_000, 2, 1_000);
    }

    assertThat(givenUp).isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The events of the first round are taken to have used up the reserves",
      withExceptions = AssertionError.class)
  void theLastResortComesAgainInABufferThatStaysFull() {
    start(40);
    clog();
    goOnFor(20_000, 2, 12_000);
    scenario.pass(15_000);
    // Beyond the events that have just been marked. It takes up their room as they are deleted.
    nextEvents[1] = nextEvents[0] / 2;
    for (var claims = scenario.claim(CLAIM); !claims.isEmpty(); claims = scenario.claim(CLAIM)) {
      for (var claim : claims) {
        scenario.act(claim, Action.Kind.DELETE);
        scenario.pass(100);
        putUntilRefused(1, 12_000);
      }
    }
    goOnFor(90_000, 2, 12_000);

    assertThat(givenUp).isNotEmpty();
  }

  private void skipAnEventAndRestart(int restarts) {
    start(4);
    clog();
    goOnFor(4_000, 2, 12_000);
    Arrays.fill(nextEvents, 2, nextEvents.length, 1);
    for (SimNode node : scenario.cluster.nodes().subList(0, restarts)) {
      goOnFor(8_000, nextEvents.length, 1_000);
      node.kill();
      node.start();
    }
    goOnFor(45_000 - 8_000 * restarts, nextEvents.length, 1_000);
  }

  private void loseAReadoutAfter(int events) {
    clogAfterDeleting(events);
    goOnFor(90_000, 2, 12_000);
  }

  private void clogAfterDeleting(int events) {
    start(3);
    for (int event = 0; event < events; event++) {
      for (int subdetector = 0; subdetector < nextEvents.length; subdetector++) {
        scenario.put(nextEvents[subdetector]++, subdetector, new byte[0]);
      }
      filter();
    }
    clog();
  }

  private void start(int subdetectors) {
    scenario =
        new Scenario(
            new Simulation(1, Layout.of(3, 8), null),
            RunSettings.of(subdetectors).withRangeWidth(1));
    nextEvents = new long[subdetectors];
  }

  private void clog() {
    // The first refusals end as late copies are made, and garbage is collected.
    for (long before = -1; nextEvents[0] != before; ) {
      before = nextEvents[0];
      scenario.pass(4_000);
      putUntilRefused(0, 8_000);
    }
  }

  private void goOnFor(int durationMs, int readouts, int bytes) {
    long endMs = scenario.simulation.timeline().nowMs() + durationMs;
    while (scenario.simulation.timeline().nowMs() < endMs) {
      for (int subdetector = 1; subdetector < readouts; subdetector++) {
        putUntilRefused(subdetector, bytes);
      }
      filter();
      scenario.pass(500);
    }
  }

  private void putUntilRefused(int subdetector, int bytes) {
    while (scenario.put(nextEvents[subdetector], subdetector, new byte[bytes]) == Answer.SAVED) {
      nextEvents[subdetector]++;
    }
  }

  private void filter() {
    for (var claim : scenario.claim(CLAIM)) {
      if (claim.grant().incomplete() == Incomplete.SPACE) {
        givenUp.add(claim.grant().event());
      }
      scenario.act(claim, Action.Kind.DELETE);
    }
  }
}
