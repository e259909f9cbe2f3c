package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.DrainBesideStuckRuns.Cause;
import org.evbuf.simulator.DrainBesideStuckRuns.Plan;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What nobody takes out of the buffer stays within bounds, and holds up nothing else. */
class StuckRunsScenarioTest {
  private static final long OTHER = RUN + 1;
  private static final List<String> STAGES = List.of("a", "b");
  private static final ClaimOptions FILTER =
      Scenario.options(Queue.READY)
          .withLease(Duration.ofMinutes(5))
          .withWait(Duration.ofSeconds(1));

  private FullBuffer buffer;
  private Scenario scenario;
  private EvbufClient client;

  @ParameterizedTest
  @CsvSource({
    "HELD_STAGE, 1, false",
    "HELD_STAGE, 3, true",
    "STAGE_WITHOUT_WORKERS, 1, false",
    "NO_ARCHIVER, 1, false"
  })
  void aRunDrainsThroughTheWorkersThatItSharesWithStuckOnes(Cause cause, int runs, boolean closed) {
    drainBeside(1, cause, runs, closed);
  }

  @ParameterizedTest
  @Tag("slow")
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void aRunDrainsBesideSeveralThatAreStuckAndNotHeld(long seed) {
    drainBeside(seed, Cause.STAGE_WITHOUT_WORKERS, 3, false);
    drainBeside(seed, Cause.NO_ARCHIVER, 2, false);
  }

  /** The heap fills first, and leaves no room for results but the reserves. */
  @ParameterizedTest
  @CsvSource({"STAGE_WITHOUT_WORKERS, 3", "NO_ARCHIVER, 2"})
  void soItDoesWithSmallResultsInAFullIndex(Cause cause, int runs) {
    Layout usual = Layout.of(3, 1);
    Layout layout = new Layout(usual.shape(), 1, usual.segments(), usual.sizes(), 190_000);
    Simulation simulation = new Simulation(1, layout, null);
    simulation.form();
    new DrainBesideStuckRuns(simulation, new Plan(cause, runs, false, 208, 1)).demand();
  }

  private static void drainBeside(long seed, Cause cause, int runs, boolean closed) {
    Simulation simulation = new Simulation(seed, Layout.of(3, 1), null);
    simulation.form();
    int resultBytes = DrainBesideStuckRuns.largestResultBytes(simulation);
    new DrainBesideStuckRuns(simulation, new Plan(cause, runs, closed, resultBytes, 2)).demand();
  }

  @Test
  void resultsThatSpansSendToAbsentArchiversMakeNoRoomForMore() {
    start(RunSettings.of(1).withStages(STAGES));
    putSmall(RUN, 300, 1);
    buffer.open(OTHER, RunSettings.of(2));
    buffer.clog(OTHER, 0);

    long event = 0;
    while (pass(scenario.await(client.claim(RUN, event, FILTER)).orElseThrow(), 900) == Answer.OK) {
      scenario.await(
          client.admin().changeRun(RUN, RunChange.NONE.keeping(new KeptSpan(0, event++, "span"))));
      scenario.pass(100);
      assertThat(event).as("the results that a full buffer took").isLessThan(100);
    }
    assertThat(event).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultsStayNearTheirRunsShare(boolean closed) {
    start(RunSettings.of(1).withStages(STAGES).withHold("b", true).withMaxFillPercent(20));
    putSmall(RUN, 400, 1);
    if (closed) {
      scenario.await(client.admin().closeRun(RUN));
    }
    for (List<Claim> claims = claim(RUN);
        !claims.isEmpty() && pass(claims.get(0), 900) == Answer.OK;
        claims = claim(RUN)) {
      scenario.pass(20);
    }
    assertThat(scenario.await(client.busy()).fillPermille()).isBetween(170, 280);
  }

  @Test
  void deletedEventsFillOnlyTheirRunsShareThoughItsReadoutResends() {
    start(RunSettings.of(400).withRetryWindowMs(3_600_000).withMaxFillPercent(20));
    for (int event = 0, refusals = 0; refusals < 30; scenario.pass(100)) {
      if (scenario.await(client.put(RUN, event, 0, new byte[1])).answer() == Answer.SAVED) {
        scenario.await(client.admin().markIncomplete(RUN, event, event));
        scenario.await(claim(RUN).get(0).delete());
        event++;
        refusals = 0;
      } else {
        refusals++;
      }
    }
    assertThat(scenario.await(client.busy()).fillPermille()).isLessThan(300);
    assertThat(scenario.await(client.busy(RUN)).cause()).isEqualTo(BusySignal.Cause.SHARE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaveOutDoesNotWaitForAnotherRunsUntakenEvents(boolean held) {
    start(RunSettings.of(2).withRangeWidth(4));
    buffer.open(OTHER, RunSettings.of(1).withRangeWidth(4).withHold("", held));
    putSmall(OTHER, 300, 1);
    buffer.clog(RUN, 0);

    scenario.simulation.insist(() -> scenario.simulation.operator().leaveOut(RUN, 1, 0, 10_000));
    scenario.pass(5_000);
    assertThat(claim(RUN)).isNotEmpty();
  }

  @Test
  void fullAfterDoesNotWaitForAHeldLaterStage() {
    start(
        RunSettings.of(2)
            .withRangeWidth(1)
            .withStages(STAGES)
            .withHold("b", true)
            .withFullAfterMs(30_000));
    putSmall(RUN, 12, 2);
    for (int event = 0; event < 12; event++) {
      assertThat(pass(claim(RUN).get(0), 0)).isEqualTo(Answer.OK);
    }
    buffer.clog(RUN, 12);

    scenario.pass(40_000);
    assertThat(claim(RUN)).isNotEmpty();
  }

  @Test
  void aRunWithoutRoomForResultsKeepsItsHeadStart() {
    start(RunSettings.of(1).withRangeWidth(1).withStages(STAGES).withHeadStartMs(600_000));
    buffer.open(OTHER, RunSettings.of(1).withRangeWidth(1));
    putSmall(RUN, 300, 1);
    buffer.clog(OTHER, 0);
    for (int event = 0, refusals = 0; refusals < 12; event++) {
      Claim claim = scenario.await(client.claim(RUN, event, FILTER)).orElseThrow();
      refusals = pass(claim, 900) == Answer.OK ? 0 : refusals + 1;
    }

    assertThat(scenario.await(client.claim(FILTER)).get(0).grant().run()).isEqualTo(RUN);
  }

  @Test
  void anEventWithoutRoomForItsResultHasTwoTurnsBeforeItIsSetAside() {
    Collection<Integer> turns = setAside().values();

    assertThat(turns).allMatch(each -> each >= 2);
    assertThat(turns).filteredOn(each -> each > 2).hasSizeLessThan(turns.size() / 10);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/refused-verdicts-hold-the-farm.md",
      withExceptions = AssertionError.class)
  void aStuckRunsBacklogDoesNotDecideHowLongAnotherRunWaits() {
    int backlog = 400;
    start(RunSettings.of(1).withStages(STAGES).withHold("b", true).withMaxFillPercent(20));
    buffer.open(OTHER, RunSettings.of(1));
    putSmall(RUN, backlog, 1);
    scenario.pass(10_000);
    putSmall(OTHER, 1, 1);

    int refusals = 0;
    for (Claim claim = claimAny(); claim.run() == RUN; claim = claimAny()) {
      if (pass(claim, 900) == Answer.FULL) {
        assertThat(++refusals).as("the events filtered in vain").isLessThan(backlog / 4);
        scenario.await(claim.giveBack());
      }
      scenario.pass(20);
    }
  }

  private Claim claimAny() {
    return scenario.await(client.claim(FILTER)).get(0);
  }

  @Test
  void eventsThatWereSetAsideGoOnOnceThereIsRoom() {
    int events = setAside().size();
    scenario.await(client.admin().changeRun(RUN, RunChange.NONE.withMaxFillPercent(100)));
    scenario.pass(1_000);

    for (int event = 0; event < events; event++) {
      assertThat(pass(claim(RUN).get(0), 900)).isEqualTo(Answer.OK);
    }
  }

  @Test
  void soTheyDoIfTheirFilterNowDeletesThem() {
    int events = setAside().size();
    scenario.pass(10_000);

    for (int event = 0; event < events; event++) {
      assertThat(scenario.await(claim(RUN).get(0).delete()).answer()).isEqualTo(Answer.OK);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/stuck-runs-can-owe-a-whole-reserve.md",
      withExceptions = AssertionError.class)
  void theLastReserveHasRoomForEachRunsFirstResult() {
    start(RunSettings.of(9).withRangeWidth(1));
    for (long run = OTHER; run < OTHER + 30; run++) {
      buffer.open(run, RunSettings.of(1).withRangeWidth(1).withStages(STAGES));
      putSmall(run, 12, 1);
    }
    buffer.clog(RUN, 0);
    for (int fillers = 0, before = -1; fillers > before; scenario.pass(5_000)) {
      before = fillers;
      while (buffer.put(new Key(RUN, fillers / 7, 1 + fillers % 7), 2_000) == Answer.SAVED) {
        fillers++;
      }
    }

    for (long run = OTHER; run < OTHER + 30; run++) {
      List<Answer> answers = new ArrayList<>();
      for (int event = 0; event < 12; event++) {
        answers.add(pass(claim(run).get(0), 950));
        scenario.pass(200);
      }
      assertThat(answers).as("run %d", run).contains(Answer.OK);
    }
  }

  /** A worker gives back what is refused. Returns how often, for each event that is left. */
  private Map<Long, Integer> setAside() {
    start(RunSettings.of(1).withStages(STAGES).withHold("b", true).withMaxFillPercent(20));
    buffer.open(OTHER, RunSettings.of(1));
    putSmall(RUN, 400, 1);
    for (long event = 0; event < 400; event += 20) {
      // Slow workers hold these throughout.
      assertThat(scenario.await(client.claim(RUN, event, FILTER))).isPresent();
    }
    Map<Long, Integer> refusals = new HashMap<>();
    for (List<Claim> claims = claim(RUN); !claims.isEmpty(); claims = claim(RUN)) {
      Claim claim = claims.get(0);
      if (pass(claim, 900) == Answer.FULL) {
        assertThat(refusals.merge(claim.event(), 1, Integer::sum)).isLessThan(10);
        scenario.await(claim.giveBack());
      } else {
        refusals.remove(claim.event());
      }
      scenario.pass(20);
    }
    assertThat(refusals).hasSizeGreaterThan(50);
    return refusals;
  }

  private void start(RunSettings settings) {
    buffer = new FullBuffer(3, settings);
    scenario = buffer.scenario;
    client = scenario.simulation.operator().unchecked();
  }

  private void putSmall(long run, int events, int subdetectors) {
    for (int put = 0; put < events * subdetectors; put++) {
      assertThat(
              scenario
                  .await(client.put(run, put / subdetectors, put % subdetectors, new byte[1]))
                  .answer())
          .isEqualTo(Answer.SAVED);
    }
  }

  private List<Claim> claim(long run) {
    return scenario.await(client.claim(FILTER.withRun(run)));
  }

  private Answer pass(Claim claim, int resultBytes) {
    return scenario.await(claim.pass("b", new byte[resultBytes])).answer();
  }
}
