package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a full buffer gives up its half-built events, and when it must not. */
@Tag("slow")
class LastResortScenarioTest {
  private static final long RUN = Scenario.RUN;
  private static final long OTHER_RUN = RUN + 1;
  private static final RunSettings SETTINGS = RunSettings.of(2).withRangeWidth(1);
  private static final int FULL_AFTER_MS = SETTINGS.fullAfterMs();
  private static final byte[] LARGE = new byte[8_000];
  private static final byte[] SMALL = new byte[1];

  private Scenario scenario;
  private long begun;

  @Test
  void notWhileFiltersGetEventsFromAnyOneGroup() {
    scenario = new Scenario(5, SETTINGS);
    clog();
    List<Long> ofOneGroup =
        LongStream.range(0, begun)
            .filter(event -> scenario.groupOf(event) == scenario.groupOf(0))
            .limit(6)
            .boxed()
            .toList();
    for (long event : ofOneGroup) {
      assertThat(scenario.put(event, 1, SMALL)).isEqualTo(Answer.SAVED);
      // A keep frees no space, so the buffer stays full.
      assertThat(scenario.act(scenario.claimOne(), Action.Kind.KEEP)).isEqualTo(Answer.OK);
      scenario.pass(FULL_AFTER_MS / 3);
      assertThat(givenUp()).isZero();
    }
    scenario.pass(FULL_AFTER_MS);
    assertThat(givenUp()).isPositive();
  }

  @Test
  void notUntilTheWholeTimeAfterTheLastEventWasTaken() {
    scenario = new Scenario(3, SETTINGS);
    completeOneInAnotherRun();
    clog();
    scenario.pass(2 * FULL_AFTER_MS);
    assertThat(scenario.act(scenario.claimOne(), Action.Kind.DELETE)).isEqualTo(Answer.OK);

    scenario.pass(FULL_AFTER_MS - 1_000);
    assertThat(givenUp()).isZero();
    scenario.pass(3_000);
    assertThat(givenUp()).isPositive();
  }

  @Test
  void althoughAnotherRunHasAnEventThatNobodyAsksFor() {
    scenario = new Scenario(3, SETTINGS);
    completeOneInAnotherRun();
    clog();

    ClaimOptions ofThisRun =
        Scenario.options(Queue.READY)
            .withRuns(RUN, RUN)
            .withWait(Duration.ofMillis(FULL_AFTER_MS + 5_000));
    assertThat(scenario.claim(ofThisRun))
        .singleElement()
        .matches(claim -> claim.grant().incomplete() == Incomplete.SPACE);
  }

  @Test
  void althoughFiltersKeepFailingOnOneEvent() {
    scenario = new Scenario(3, SETTINGS.withQuarantineAfter(1_000));
    clog();
    assertThat(scenario.put(0, 1, SMALL)).isEqualTo(Answer.SAVED);
    long endMs = scenario.simulation.timeline().nowMs() + FULL_AFTER_MS + 3_000;
    while (scenario.simulation.timeline().nowMs() < endMs && givenUp() == 0) {
      for (Claim claim :
          scenario.claim(Scenario.options(Queue.READY).withWait(Duration.ofSeconds(1)))) {
        scenario.act(claim, Action.Kind.RELEASE);
      }
    }
    assertThat(givenUp()).isPositive();
  }

  @Test
  void althoughManyTinyKeptEventsLieBesideTheFewThatHoldTheSignalUp() {
    Layout usual = Layout.of(3, 1);
    Layout layout = new Layout(usual.shape(), 1, 70, usual.sizes(), usual.indexBytes());
    scenario = new Scenario(new Simulation(1, layout, null), SETTINGS);
    byte[] large = new byte[58_000];
    for (long event = 1_000_000; event < 1_000_900; event++) {
      assertThat(List.of(scenario.put(event, 0, SMALL), scenario.put(event, 1, SMALL)))
          .containsOnly(Answer.SAVED);
    }
    for (int kept = 0; kept < 900; kept++) {
      assertThat(scenario.act(scenario.claimOne(), Action.Kind.KEEP)).isEqualTo(Answer.OK);
    }
    for (int busySeconds = 0; busySeconds < 10; scenario.pass(1_000)) {
      if (scenario.await(scenario.readout.unchecked().busy()).fillPermille() >= 930) {
        busySeconds++;
      } else {
        busySeconds = 0;
        assertThat(scenario.put(begun++, 0, large)).isEqualTo(Answer.SAVED);
      }
    }

    assertThat(givenUp()).isZero();
    scenario.pass(FULL_AFTER_MS);
    assertThat(givenUp()).isPositive();
  }

  @Test
  void althoughAnArchiverIsAtWork() {
    scenario = new Scenario(3, SETTINGS);
    for (long event = 1_000_000; event < 1_000_020; event++) {
      assertThat(List.of(scenario.put(event, 0, SMALL), scenario.put(event, 1, SMALL)))
          .containsOnly(Answer.SAVED);
      assertThat(scenario.act(scenario.claimOne(), Action.Kind.KEEP)).isEqualTo(Answer.OK);
    }
    clog();
    for (int archived = 0; archived < 20 && givenUp() == 0; archived++) {
      scenario.act(scenario.claim(Scenario.options(Queue.KEPT)).get(0), Action.Kind.DELETE);
      scenario.pass(FULL_AFTER_MS / 10);
    }
    assertThat(givenUp()).isPositive();
  }

  @Test
  void notWhileALateReadoutCatchesUpInGroupsOfOtherNodes() {
    List<SimNode> small = startWithOneSmallNode(SETTINGS);
    clog();
    List<Long> elsewhere =
        LongStream.range(0, begun)
            .filter(
                event -> !scenario.cluster.holdersOf(scenario.groupOf(event)).containsAll(small))
            .limit(6)
            .boxed()
            .toList();
    assertThat(elsewhere).hasSize(6);
    for (long event : elsewhere) {
      assertThat(scenario.put(event, 1, SMALL)).isEqualTo(Answer.SAVED);
      scenario.pass(FULL_AFTER_MS / 3);
      assertThat(scenario.act(scenario.claimOne(), Action.Kind.DELETE)).isEqualTo(Answer.OK);
      scenario.pass(FULL_AFTER_MS * 3 / 4);
      assertThat(givenUp()).isZero();
    }
    scenario.pass(FULL_AFTER_MS / 2);
    assertThat(givenUp()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {30_000, 900_000})
  void althoughGroupsOfOtherNodesFlow(int fullAfterMs) {
    List<SimNode> small =
        startWithOneSmallNode(
            new RunSettings(
                2, 1, 0, fullAfterMs, SETTINGS.retryWindowMs(), SETTINGS.quarantineAfter()));
    clog();
    long event = 1_000_000;
    for (int rounds = 0; rounds < 20 && givenUp() == 0; rounds++) {
      do {
        event++;
      } while (scenario.cluster.holdersOf(scenario.groupOf(event)).containsAll(small));
      scenario.put(event, 0, SMALL);
      scenario.put(event, 1, SMALL);
      scenario
          .claim(Scenario.options(Queue.READY))
          .forEach(claim -> scenario.act(claim, Action.Kind.DELETE));
      scenario.pass(fullAfterMs / 10);
    }
    assertThat(givenUp()).isPositive();
  }

  /** A readout that puts in order gets to the half-built events only past the earlier ones. */
  @Test
  void norBecauseAnEventBeforeTheHalfBuiltOnesIsRefused() {
    scenario = new Scenario(3, SETTINGS);
    begun = 1;
    clog();
    scenario.pass(1_000);

    assertThat(scenario.put(0, 1, SMALL)).isEqualTo(Answer.SAVED);
  }

  @Test
  void notAtOnceAfterARestart() {
    scenario = new Scenario(3, SETTINGS);
    LongStream.range(1_000_000, 1_000_012).forEach(scenario::save);
    scenario.pass(2 * FULL_AFTER_MS);
    clog();
    SimNode node = scenario.cluster.nodes().get(0);
    for (int restart = 0; restart < 2; restart++) {
      node.kill();
      node.start();
      scenario.pass(4_000);
    }

    assertThat(givenUp()).isZero();
    scenario.pass(FULL_AFTER_MS + 10_000);
    assertThat(givenUp()).isPositive();
  }

  @Test
  void notForANodeThatCannotHearThatTheBufferHasDrained() {
    scenario = new Scenario(3, SETTINGS);
    scenario.simulation.insist(() -> scenario.simulation.operator().openRun(OTHER_RUN, SETTINGS));
    for (long event = 0; event < 6; event++) {
      assertThat(putInOtherRun(event, 0)).isEqualTo(Answer.SAVED);
    }
    clog();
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

    for (long event = 0; event < 6; event++) {
      assertThat(putInOtherRun(event, 1)).isEqualTo(Answer.SAVED);
    }
  }

  private List<SimNode> startWithOneSmallNode(RunSettings settings) {
    Simulation simulation = new Simulation(1, Layout.of(5, 1), null);
    simulation.cluster().sizeNextDisk((12 << 10) + 26L * Layout.of(5, 1).sizes().segmentBytes());
    scenario = new Scenario(simulation, settings);
    return scenario.cluster.nodes().subList(0, 1);
  }

  private void completeOneInAnotherRun() {
    scenario.simulation.insist(() -> scenario.simulation.operator().openRun(OTHER_RUN, SETTINGS));
    assertThat(List.of(putInOtherRun(0, 0), putInOtherRun(0, 1))).containsOnly(Answer.SAVED);
  }

  private Answer putInOtherRun(long event, int subdetector) {
    Key key = new Key(OTHER_RUN, event, subdetector);
    return scenario.simulation.await(scenario.readout.put(key, SMALL)).answer();
  }

  /** Begins events until one is refused. */
  private void clog() {
    while (scenario.put(begun, 0, LARGE) == Answer.SAVED) {
      begun++;
    }
  }

  private long givenUp() {
    return scenario
        .await(scenario.simulation.operator().unchecked().admin().ledger(RUN))
        .incomplete();
  }
}
