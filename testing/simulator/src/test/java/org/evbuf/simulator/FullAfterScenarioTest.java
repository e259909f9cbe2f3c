package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.FullBuffer.EARLY_BYTES;
import static org.evbuf.simulator.FullBuffer.ROUND_MS;
import static org.evbuf.simulator.FullBuffer.ids;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void alsoWhileFiltersKeepFailingOnOneEvent() {
    FullBuffer failing = new FullBuffer(3, TIMED.withQuarantineAfter(1_000));
    failing.putUntilRefused(RUN, 0, Long.MAX_VALUE);
    assertThat(failing.put(new Key(RUN, 0, 1), 1)).isEqualTo(Answer.SAVED);
    Timeline timeline = failing.scenario.simulation.timeline();
    long endMs = timeline.nowMs() + FULL_AFTER_MS + 3_000;
    while (timeline.nowMs() < endMs && givenUp(failing) == 0) {
      failing
          .scenario
          .claim(Scenario.options(Queue.READY).withWait(Duration.ofSeconds(1)))
          .forEach(claim -> failing.scenario.act(claim, Action.Kind.RELEASE));
    }
    assertThat(givenUp(failing)).isPositive();
  }

  @Test
  void alsoBesideAnotherRunsEventsThatNobodyAsksFor() {
    buffer.open(RUN + 1, TIMED);
    putInOtherRun(0);
    putInOtherRun(1);
    assertThatAClogIsGivenUpInTime();
  }

  @Test
  void alsoBesideAMorePatientRun() {
    buffer.open(RUN + 1, UNTIMED.withFullAfterMs(3_600_000));
    putInOtherRun(0);
    assertThatAClogIsGivenUpInTime();
    putInOtherRun(1);
  }

  @Test
  void alsoBesideKeptEvents() {
    keep(buffer, 20, EARLY_BYTES);
    assertThatAClogIsGivenUpInTime();
  }

  @Test
  void alsoWhileAnArchiverIsAtWork() {
    keep(buffer, 20, 1);
    buffer.clog(RUN, 0);
    for (int archived = 0; archived < 20 && givenUp(buffer) == 0; archived++) {
      scenario.act(scenario.claim(Scenario.options(Queue.KEPT)).get(0), Action.Kind.DELETE);
      scenario.pass(FULL_AFTER_MS / 10);
    }
    assertThat(givenUp(buffer)).isPositive();
  }

  @Test
  void alsoIfAFewHoldTheSignalUpAndNoPutIsRefused() {
    Layout usual = Layout.of(3, 1);
    FullBuffer paused =
        new FullBuffer(new Layout(usual.shape(), 1, 70, usual.sizes(), usual.indexBytes()), TIMED);
    Scenario obedient = paused.scenario;
    keep(paused, 900, 1);
    long event = 0;
    while (obedient.await(obedient.readout.unchecked().busy()).fillPermille() < 930) {
      assertThat(paused.put(new Key(RUN, event++, 0), 58_000)).isEqualTo(Answer.SAVED);
      obedient.pass(100);
    }
    obedient.pass(10_000);
    assertThat(givenUp(paused)).isZero();
    obedient.pass(FULL_AFTER_MS);
    assertThat(givenUp(paused)).isPositive();
  }

  private static void keep(FullBuffer in, int events, int bytes) {
    for (long event = 1_000_000; event < 1_000_000 + events; event++) {
      in.put(new Key(RUN, event, 0), bytes);
      in.put(new Key(RUN, event, 1), 1);
      assertThat(in.scenario.act(in.scenario.claimOne(), Action.Kind.KEEP)).isEqualTo(Answer.OK);
    }
  }

  private void assertThatAClogIsGivenUpInTime() {
    buffer.putUntilRefused(RUN, 0, Long.MAX_VALUE);
    scenario.pass(FULL_AFTER_MS + 3_000);
    assertThat(givenUp(buffer)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {30_000, 900_000})
  void alsoWhileGroupsOfOtherNodesFlow(int fullAfterMs) {
    Layout layout = Layout.of(5, 1);
    Simulation simulation = new Simulation(1, layout, null);
    simulation.cluster().sizeNextDisk((12 << 10) + 26L * layout.sizes().segmentBytes());
    FullBuffer uneven = new FullBuffer(simulation, UNTIMED.withFullAfterMs(fullAfterMs));
    SimNode small = simulation.cluster().nodes().get(0);
    long refused = fillGroupsOf(small, uneven, 0);
    long endMs = simulation.timeline().nowMs() + 11L * fullAfterMs / 10;
    // The first refusals end as late copies are made, and garbage is collected.
    for (long before = -1; refused != before; refused = fillGroupsOf(small, uneven, refused)) {
      before = refused;
      uneven.scenario.pass(4_000);
    }
    long event = 1_000_000;
    while (simulation.timeline().nowMs() <= endMs && givenUp(uneven) == 0) {
      do {
        event++;
      } while (simulation.cluster().holdersOf(uneven.scenario.groupOf(event)).contains(small));
      uneven.put(new Key(RUN, event, 0), 1);
      uneven.put(new Key(RUN, event, 1), 1);
      uneven.goOnFor(1, fullAfterMs / 10);
    }
    assertThat(uneven.whole).isNotEmpty();
    assertThat(givenUp(uneven)).isPositive();
  }

  /** Its share follows its size, so it fills first only if no other group gets events. */
  private static long fillGroupsOf(SimNode node, FullBuffer buffer, long firstEvent) {
    for (long next = firstEvent; ; next++) {
      if (buffer.scenario.cluster.holdersOf(buffer.scenario.groupOf(next)).contains(node)
          && buffer.putUntilRefused(RUN, next, next + 1) == next) {
        return next;
      }
    }
  }

  private static long givenUp(FullBuffer of) {
    return of.scenario
        .await(of.scenario.simulation.operator().unchecked().admin().ledger(RUN))
        .incomplete();
  }

  @Test
  void notAtOnceAfterAFreeze() {
    buffer.clog(RUN, 0);
    scenario.cluster.nodes().forEach(node -> node.host().program().pause());
    scenario.pass(2 * FULL_AFTER_MS);
    scenario.cluster.nodes().forEach(node -> node.host().program().resume());
    scenario.pass(2_000);
    assertThat(givenUp(buffer)).isZero();
    scenario.pass(FULL_AFTER_MS + 10_000);
    assertThat(givenUp(buffer)).isPositive();
  }

  @Test
  void norYoungOnesAfterARestart() {
    LongStream.range(1_000_000, 1_000_012).forEach(scenario::save);
    scenario.pass(2 * FULL_AFTER_MS);
    buffer.putUntilRefused(RUN, 0, Long.MAX_VALUE);
    for (int restart = 0; restart < 2; restart++) {
      buffer.restart(scenario.cluster.nodes().get(0));
      buffer.goOnFor(4_000, ROUND_MS);
    }
    assertThat(buffer.incomplete).isSubsetOf(ids(RUN, 1_000_000, 12));
    buffer.goOnFor(FULL_AFTER_MS + 10_000, ROUND_MS);
    assertThat(buffer.incomplete).containsAnyElementsOf(buffer.events);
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
