package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.SeededRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs that have a share of the buffer. */
public class ShareScenarioTest {
  private static final long OTHER = RUN + 1;
  private static final byte[] FRAGMENT = new byte[8_000];

  private Scenario scenario;
  private long nextEvent;

  @Test
  public void aWaitingRunStopsOnlyItself() {
    start(12, RunSettings.of(1).withRangeWidth(4));
    BusySignal signal = signalOf(RUN);
    for (; !signal.busy(); signal = signalOf(RUN)) {
      assertThat(putNext()).as("an obedient trigger's put").isEqualTo(Answer.SAVED);
    }
    assertThat(signal.cause()).isEqualTo(BusySignal.Cause.SHARE);
    assertThat(signalOf(RUN).cause()).as("asked again").isEqualTo(BusySignal.Cause.SHARE);
    fillShare();
    assertOthersGoOn();

    scenario.cluster.nodes().forEach(SimNode::cutPower);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(10_000);
    assertThat(signalOf(RUN).cause()).isEqualTo(BusySignal.Cause.SHARE);

    scenario.drain();
    scenario.pass(2_000);
    assertThat(signalOf(RUN).busy()).isFalse();
    assertThat(putNext()).isEqualTo(Answer.SAVED);
  }

  @Test
  public void resendsDoNotGetPastAShareOfKeptEvents() {
    start(3, RunSettings.of(1).withRangeWidth(4));
    int refusals = 0;
    for (int put = 0; put < 800 && refusals < 30; put++) {
      if (scenario.put(nextEvent, 0, FRAGMENT) == Answer.SAVED) {
        assertThat(scenario.act(scenario.claimOne(), Action.Kind.KEEP))
            .isIn(Answer.OK, Answer.FULL);
        nextEvent++;
        refusals = 0;
      } else {
        refusals++;
      }
      scenario.pass(100);
    }
    assertOthersGoOn();
  }

  @Test
  void resendsDoNotGetPastAShareOfHalfBuiltEvents() {
    start(3, RunSettings.of(2).withRangeWidth(4));
    int refusals = 0;
    for (int put = 0; put < 800 && refusals < 30; put++) {
      if (scenario.put(nextEvent, 0, FRAGMENT) == Answer.SAVED) {
        nextEvent++;
        refusals = 0;
      } else {
        refusals++;
      }
      scenario.pass(100);
    }
    assertOthersGoOn();
  }

  @Test
  void halfBuiltEventsCompleteBeyondTheShare() {
    start(3, RunSettings.of(2));
    fillShare();
    for (long event = 0; event < nextEvent - 1; event++) {
      assertThat(scenario.put(event, 1, FRAGMENT)).isEqualTo(Answer.SAVED);
    }
    scenario.drain();
  }

  @Test
  public void aShareFullOfHalfBuiltEventsDrains() {
    for (long seed = 0; seed < 3; seed++) {
      Simulation simulation = new Simulation(seed, Layout.of(3, 1), null);
      simulation.form();
      new FullBufferDrain(simulation, new SeededRandom(seed)).demand(true);
    }
  }

  @Test
  void onlyFullAfterGivesUpWhatFillsAShare() {
    start(3, RunSettings.of(2).withFullAfterMs(60_000));
    fillShare();
    scenario.pass(30_000);
    assertThat(scenario.claim(Scenario.options(Queue.READY))).isEmpty();
    scenario.pass(30_000);
    List<Claim> claims = scenario.claim(Scenario.options(Queue.READY));
    assertThat(claims)
        .extracting(claim -> claim.grant().incomplete())
        .containsExactly(Incomplete.SPACE);
  }

  @Test
  public void aShareWithRoomGivesNothingUp() {
    start(3, RunSettings.of(2).withFullAfterMs(100));
    while (nextEvent < 45) {
      scenario.readout.put(Scenario.key(nextEvent++, 0), FRAGMENT);
      scenario.pass(10);
    }
    assertThat(signalOf(RUN).cause()).as("the early warning").isEqualTo(BusySignal.Cause.SHARE);
    scenario.pass(10_000);
    assertThat(signalOf(RUN).fillPermille()).isLessThan(BusySignal.FALL_PERMILLE);
    assertThat(scenario.claim(Scenario.options(Queue.READY))).isEmpty();
  }

  @Test
  void aHeldStageFillsOnlyItsRunsShare() {
    start(3, RunSettings.of(1).withRangeWidth(4).withHold("", true));
    fillShare();
    for (int resends = 0; resends < 30; resends++) {
      scenario.pass(100);
      assertThat(scenario.put(nextEvent - 1, 0, FRAGMENT)).isEqualTo(Answer.FULL);
    }
    assertOthersGoOn();

    scenario.simulation.insist(
        () -> scenario.simulation.operator().changeRun(RUN, RunChange.NONE.withHold("", false)));
    scenario.drain();
    scenario.pass(2_000);
    assertThat(putNext()).isEqualTo(Answer.SAVED);
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 8000", "3, 64, 8000", "3, 1, 30000", "9, 1, 8000", "9, 64, 8000"})
  void aBurstStaysNearItsShare(int nodes, int rangeWidth, int bytes) {
    scenario =
        new Scenario(nodes, RunSettings.of(1).withRangeWidth(rangeWidth).withMaxFillPercent(5));
    List<EvbufClient> readouts =
        Stream.generate(() -> scenario.simulation.newClient(Role.READOUT).unchecked())
            .limit(16)
            .toList();
    readouts.forEach(readout -> scenario.await(readout.prepare(RUN)));
    for (int round = 0; round < 2 * nodes; round++) {
      readouts.forEach(readout -> readout.put(RUN, nextEvent++, 0, new byte[bytes], result -> {}));
      scenario.pass(2);
    }
    scenario.pass(10_000);

    assertThat(scenario.await(readouts.get(0).busy()).fillPermille()).isLessThan(150);
  }

  @Test
  void soDoesABurstOfResults() {
    scenario =
        new Scenario(
            3,
            RunSettings.of(1)
                .withRangeWidth(1)
                .withStages(List.of("a", "b"))
                .withHold("b", true)
                .withMaxFillPercent(5));
    EvbufClient client = scenario.simulation.operator().unchecked();
    List<Claim> claims = new ArrayList<>();
    ClaimOptions options = Scenario.options(Queue.READY).withLease(Duration.ofMinutes(5));
    while (nextEvent < 120) {
      assertThat(scenario.await(client.put(RUN, nextEvent, 0, new byte[1])).saved()).isTrue();
      claims.add(scenario.await(client.claim(RUN, nextEvent++, options)).orElseThrow());
    }
    List<? extends CompletableFuture<?>> passes =
        claims.stream().map(claim -> claim.pass("b", new byte[950])).toList();
    scenario.pass(10_000);

    assertThat(passes).allMatch(CompletableFuture::isDone);
    assertThat(scenario.await(client.busy()).fillPermille()).isLessThan(70);
  }

  private void start(int nodes, RunSettings settings) {
    scenario = new Scenario(nodes, settings.withMaxFillPercent(30));
    scenario.simulation.insist(
        () -> scenario.simulation.operator().openRun(OTHER, RunSettings.of(1)));
  }

  private Answer putNext() {
    scenario.pass(100);
    return scenario.put(nextEvent++, 0, FRAGMENT);
  }

  private void fillShare() {
    Answer answer;
    do {
      answer = putNext();
    } while (answer == Answer.SAVED);
    assertThat(answer).isEqualTo(Answer.FULL);
  }

  private void assertOthersGoOn() {
    assertThat(signalOf(OTHER).fillPermille()).as("the buffer's fill").isBetween(270, 380);
    assertThat(signalOf(OTHER).busy()).isFalse();
    assertThat(
            scenario
                .simulation
                .await(scenario.readout.put(new Key(OTHER, 0, 0), FRAGMENT))
                .answer())
        .isEqualTo(Answer.SAVED);
  }

  private BusySignal signalOf(long run) {
    return scenario.await(scenario.readout.unchecked().busy(run));
  }
}
