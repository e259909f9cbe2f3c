package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One readout has filled the buffer, the filters keep every event, and no archiver runs yet. */
@Tag("slow")
class LateArchiverScenarioTest {
  private static final int BYTES = 8_000;
  private static final int WAIT_MS = 60_000;
  private static final int ROUND_MS = 500;

  private Scenario scenario;

  /** By subdetector. */
  private long[] nextEvents;

  @ParameterizedTest
  @CsvSource({"3, 2, false", "3, 4, false", "5, 3, false", "3, 3, true"})
  void noEventIsGivenUpWhileKeptOnesHoldTheReserves(int nodes, int readouts, boolean restart) {
    start(Layout.of(nodes, 2), RunSettings.of(readouts).withRangeWidth(1));
    long end = clog(BYTES);
    Runnable lateReadouts = () -> putBefore(end, readouts, BYTES);
    if (restart) {
      goOnFor(WAIT_MS / 3, lateReadouts);
      scenario.cluster.nodes().forEach(SimNode::kill);
      scenario.cluster.nodes().forEach(SimNode::start);
    }

    assertThatTheyWaitForTheArchiver(lateReadouts);
  }

  @ParameterizedTest
  @CsvSource({"1, 1024", "8, 1"})
  void norWhileTheyHoldTheReserveOfAFullIndex(int groupsPerNode, int width) {
    Layout usual = Layout.of(3, groupsPerNode);
    start(
        new Layout(usual.shape(), 1, usual.segments(), usual.sizes(), 256 << 10),
        RunSettings.of(2).withRangeWidth(width).withRetryWindowMs(1_000));
    long firstHalfBuilt = 1_024;
    nextEvents[0] = firstHalfBuilt;
    clog(10);
    nextEvents[0] = 0;

    assertThatTheyWaitForTheArchiver(() -> putBefore(firstHalfBuilt, 2, 10));
  }

  @Test
  void anOvertakenFragmentThatIsSentAgainIsAwaited() {
    resendAnOvertakenFragmentEvery(1_000);

    assertThat(ledger().incomplete()).isZero();
  }

  @Test
  void soItIsIfARoundOfResendsIsSlow() {
    resendAnOvertakenFragmentEvery(8_000);

    assertThat(ledger().incomplete()).isZero();
  }

  @Test
  void soItIsIfAnotherReadoutGetsTheFirstRoom() {
    start(Layout.of(3, 2), RunSettings.of(3).withRangeWidth(1));
    long end = clog(BYTES);
    nextEvents[1] = 1;
    nextEvents[2] = 1;
    goOnUntilStopped(() -> putBefore(end, 3, BYTES));
    goOnFor(WAIT_MS, this::eitherGetsIntoTheFirstEvent, () -> putBefore(end, 3, BYTES));
    if (ledger().incomplete() > 0) {
      throw new IllegalStateException("an event was given up before the archiver came");
    }
    while (!eitherGetsIntoTheFirstEvent()) {
      ClaimOptions one = Scenario.options(Queue.KEPT).withMax(1);
      scenario.act(scenario.claim(one).get(0), Action.Kind.DELETE);
      scenario.pass(ROUND_MS);
    }
    // A writer's longest pause.
    scenario.pass(1_000);

    assertThat(ledger().incomplete()).isZero();
  }

  private boolean eitherGetsIntoTheFirstEvent() {
    return scenario.put(0, 1, new byte[BYTES]) == Answer.SAVED
        || scenario.put(0, 2, new byte[BYTES]) == Answer.SAVED;
  }

  private void resendAnOvertakenFragmentEvery(int periodMs) {
    start(Layout.of(3, 2), RunSettings.of(2).withRangeWidth(1));
    long end = clog(BYTES);
    // Those that were sent after it arrive first, and take the last room.
    nextEvents[1] = 1;
    goOnUntilStopped(() -> putUntilRefused(1, end, BYTES));
    for (int waitedMs = 0; waitedMs < WAIT_MS; waitedMs += periodMs) {
      assertThat(scenario.put(0, 1, new byte[BYTES])).isNotEqualTo(Answer.SAVED);
      putUntilRefused(1, end, BYTES);
      scenario.pass(periodMs);
    }
  }

  private void assertThatTheyWaitForTheArchiver(Runnable readouts) {
    goOnUntilStopped(readouts);
    Ledger waiting = ledger();
    goOnFor(WAIT_MS, readouts);
    assertThat(ledger().incomplete()).isZero();
    assertThat(ledger().begun()).isEqualTo(waiting.begun());
    assertThat(ledger().filling()).isEqualTo(waiting.filling());

    goOnFor(WAIT_MS, readouts, this::archive);
    assertThat(ledger().incomplete()).isZero();
    assertThat(ledger().archived()).isGreaterThan(2 * waiting.kept());
  }

  private void start(Layout layout, RunSettings settings) {
    scenario = new Scenario(new Simulation(1, layout, null), settings);
    nextEvents = new long[settings.subdetectors()];
  }

  /** Returns the first event that hasn't begun. */
  private long clog(int bytes) {
    // The first refusals end as late copies are made, and garbage is collected.
    for (long before = -1; nextEvents[0] != before; ) {
      before = nextEvents[0];
      scenario.pass(4_000);
      putUntilRefused(0, Long.MAX_VALUE, bytes);
    }
    return nextEvents[0];
  }

  /** So many readouts each put their next few fragments. */
  private void putBefore(long end, int readouts, int bytes) {
    for (int subdetector = 0; subdetector < readouts; subdetector++) {
      putUntilRefused(subdetector, Math.min(end, nextEvents[subdetector] + 2), bytes);
    }
  }

  private void putUntilRefused(int subdetector, long end, int bytes) {
    while (nextEvents[subdetector] < end
        && scenario.put(nextEvents[subdetector], subdetector, new byte[bytes]) == Answer.SAVED) {
      nextEvents[subdetector]++;
    }
  }

  private void goOnFor(int durationMs, Runnable... clients) {
    long endMs = scenario.simulation.timeline().nowMs() + durationMs;
    while (scenario.simulation.timeline().nowMs() < endMs) {
      for (Runnable client : clients) {
        client.run();
      }
      finishAll(Queue.READY, Action.Kind.KEEP);
      scenario.pass(ROUND_MS);
    }
  }

  private void goOnUntilStopped(Runnable readouts) {
    Ledger before = null;
    for (int waits = 0; !ledger().equals(before); waits++) {
      assertThat(waits).as("the waits for the reserves to run out").isLessThan(10);
      before = ledger();
      goOnFor(WAIT_MS / 2, readouts);
    }
  }

  private void archive() {
    finishAll(Queue.KEPT, Action.Kind.DELETE);
  }

  private void finishAll(Queue queue, Action.Kind verdict) {
    ClaimOptions options =
        Scenario.options(queue)
            .withMax(64)
            .withLease(Duration.ofSeconds(20))
            .withWait(Duration.ZERO);
    for (Claim claim : scenario.claim(options)) {
      scenario.act(claim, verdict);
    }
  }

  private Ledger ledger() {
    return scenario.await(scenario.simulation.operator().unchecked().admin().ledger(Scenario.RUN));
  }
}
