package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One readout has filled the buffer with events that overtook its earlier ones. The others put in
 * order, and can hold only so many fragments that are refused.
 */
@Tag("slow")
class SkewedReadoutsScenarioTest {
  private static final long RUN = Scenario.RUN;
  private static final int OVERTAKEN = 48;
  private static final int EARLY_BYTES = 8_000;
  private static final int ROUND_MS = 250;

  private record Id(long run, long event) {}

  private final List<Id> events = new ArrayList<>();
  private final List<Id> givenUp = new ArrayList<>();
  private final List<Readout> readouts = new ArrayList<>();
  private Scenario scenario;
  private ClaimOptions claimOptions =
      Scenario.options(Queue.READY).withMax(64).withLease(Duration.ofSeconds(20));

  private final class Readout {
    final Deque<Key> unsent = new ArrayDeque<>();
    final List<Key> held = new ArrayList<>();
    final int window;
    final int bytes;

    Readout(int subdetector, List<Id> ids, int window, int bytes) {
      ids.forEach(id -> unsent.add(new Key(id.run, id.event, subdetector)));
      this.window = window;
      this.bytes = bytes;
      readouts.add(this);
    }

    /** A writer's resends go round, so they start anywhere. */
    void send() {
      while (held.size() < window && !unsent.isEmpty()) {
        held.add(unsent.remove());
      }
      Collections.rotate(held, 7);
      held.removeIf(key -> put(key, bytes) != Answer.FULL);
    }

    boolean done() {
      return held.isEmpty() && unsent.isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 2, 1, 16", "3, 2, 64, 1", "3, 3, 8, 4", "5, 4, 16, 8", "3, 12, 4, 2"})
  void noEventIsGivenUpThatTheyCanComplete(int nodes, int count, int width, int window) {
    start(nodes, RunSettings.of(count).withRangeWidth(width));
    List<Id> overtaken = overtake();
    new Readout(0, overtaken, OVERTAKEN, EARLY_BYTES);
    for (int subdetector = 1; subdetector < count; subdetector++) {
      new Readout(subdetector, events, window * subdetector, 12_000 / count);
    }

    goOnUntilAllAreDone();
    assertThat(givenUp).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The reserves are lent only for the half-built events of the same run",
      withExceptions = AssertionError.class)
  void norIfTheEarlyReadoutHasGoneOnToTheNextRun() {
    startWithNextRun(RUN + 1);
    events.addAll(ids(RUN, 0, 1_000));
    new Readout(0, List.copyOf(events), 4, EARLY_BYTES);
    clog(RUN + 1, 0);
    new Readout(1, events, 4, 6_000);

    goOnFor(45_000, ROUND_MS);
    assertThat(givenUp).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A readout that will go back to a run can't be told from one that has left it",
      withExceptions = AssertionError.class)
  void norIfTheyGoBackToARunThatWasOpenedEarlier() {
    startWithNextRun(RUN + 1);
    events.addAll(ids(RUN + 1, 0, 1_000));
    new Readout(0, List.copyOf(events), 4, EARLY_BYTES);
    clog(RUN, 0);
    new Readout(1, events, 4, 6_000);

    goOnFor(45_000, ROUND_MS);
    assertThat(givenUp).isEmpty();
  }

  /** A healthy run must not live on the reserves for good, whichever of the two is older. */
  @ParameterizedTest
  @CsvSource({"7, 8", "8, 7"})
  void theEventsOfARunThatAllHaveLeftAreGivenUp(long leftRun, long healthyRun) {
    startWithNextRun(RUN + 1);
    clog(leftRun, 0);

    assertThatTheClogIsGivenUpBeside(healthyRun, 0);
  }

  @ParameterizedTest
  @ValueSource(longs = {RUN, RUN + 1})
  void soAreTheyBesideAnEventWithAWildNumber(long healthyRun) {
    startWithNextRun(RUN + 1);
    put(new Key(healthyRun, 1L << 40, 0), 1);
    events.add(new Id(healthyRun, 1L << 40));
    clog(RUN, 0);

    assertThatTheClogIsGivenUpBeside(healthyRun, 100_000);
  }

  @Test
  void andBesideManyWithWildNumbers() {
    start(3, RunSettings.of(2).withRangeWidth(4));
    events.addAll(ids(RUN, 1L << 40, 200));
    events.forEach(id -> put(new Key(RUN, id.event, 0), 1));
    clog(RUN, 0);

    assertThatTheClogIsGivenUpBeside(RUN, 100_000);
  }

  /** Only time tells these readouts from ones that are on their way to the half-built events. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readoutsThatNeverGetToWildNumbersDontLiveOnTheReservesForGood(boolean inAnotherRun) {
    startWithNextRun(RUN + 1);
    events.addAll(ids(RUN, 1L << 40, inAnotherRun ? 200 : 0));
    events.forEach(id -> put(new Key(RUN, id.event, 0), 1));
    clog(inAnotherRun ? RUN + 1 : RUN, 1L << 41);
    new Readout(0, ids(RUN, 0, 10_000), 8, 100);
    new Readout(1, ids(RUN, 0, 10_000), 8, 100);

    goOnFor(300_000, 2_000);
    assertThat(givenUp).isEmpty();
    goOnFor(45_000, 2_000);
    assertThat(givenUp).hasSizeGreaterThan(events.size() / 8).isSubsetOf(events);
    assertThat(put(new Key(RUN, 1L << 42, 0), EARLY_BYTES)).isEqualTo(Answer.SAVED);
  }

  @Test
  void lateReadoutsKeepTheEventsAheadOfThemThoughMostOthersAreAbandoned() {
    start(3, RunSettings.of(2).withRangeWidth(4));
    List<Id> ahead = ids(RUN, 101_000, 40);
    ahead.forEach(id -> put(new Key(RUN, id.event, 0), EARLY_BYTES));
    clog(RUN, 0);
    new Readout(0, ids(RUN, 100_000, 1_000), 4, 100);
    new Readout(1, ids(RUN, 100_000, 1_000 + ahead.size()), 4, 100);

    goOnUntilAllAreDone();
    assertThat(givenUp).isNotEmpty().isSubsetOf(events);
  }

  @Test
  void oneDroppedFragmentDoesNotStopThemInAGroupThatTheClogMissed() {
    start(3, RunSettings.of(2).withRangeWidth(1_024));
    assertThat(scenario.groupOf(0)).isNotEqualTo(scenario.groupOf(1_024));
    clog(RUN, 1_024);
    new Readout(0, ids(RUN, 0, 1_024), 4, 100);
    Readout late = new Readout(1, ids(RUN, 1, 1_023), 4, 100);
    goOnFor(15_000, 1_000);
    int unsent = late.unsent.size();

    goOnFor(10_000, 1_000);
    assertThat(late.unsent.size()).isLessThan(unsent - 16);
  }

  private void assertThatTheClogIsGivenUpBeside(long run, long first) {
    new Readout(0, ids(run, first, 10_000), 8, 100);
    new Readout(1, ids(run, first, 10_000), 8, 100);

    goOnFor(45_000, ROUND_MS);
    assertThat(givenUp).hasSizeGreaterThan(events.size() / 8).isSubsetOf(events);
  }

  @ParameterizedTest
  @ValueSource(ints = {17_000, 25_000, 33_000, 40_000})
  void roomIsMadeHoweverSeldomALateReadoutTries(int pauseMs) {
    start(3, RunSettings.of(2).withRangeWidth(4));
    clog(RUN, 1_000);
    Readout late = new Readout(1, ids(RUN, 0, 1_000), 200, 6_000);
    for (int sinceMs = 0; sinceMs < 120_000 && givenUp.isEmpty(); sinceMs += pauseMs) {
      late.send();
      scenario.pass(pauseMs);
      filter();
    }

    assertThat(givenUp).isNotEmpty();
  }

  @Test
  void aPatientRunDoesNotMakeAnotherWait() {
    RunSettings usual = RunSettings.of(2).withRangeWidth(4);
    start(
        3,
        new RunSettings(
            usual.subdetectors(),
            usual.rangeWidth(),
            usual.incompleteAfterMs(),
            3_600_000,
            usual.retryWindowMs(),
            usual.quarantineAfter(),
            usual.eventSpacing(),
            usual.maxStoppedPercent()));
    scenario.simulation.insist(() -> scenario.simulation.operator().openRun(RUN + 1, usual));
    ids(RUN, 1_000, 100).forEach(id -> put(new Key(RUN, id.event, 0), 1));
    clog(RUN + 1, 0);
    new Readout(1, ids(RUN, 0, 1_000), 100, 6_000);

    goOnFor(45_000, 1_000);
    assertThat(givenUp).isNotEmpty().isSubsetOf(events);
  }

  /** No filter takes the whole events, so all that is lent to them stays lent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wholeEventsLeaveRoomToCompleteThoseOfAnotherRun(boolean wildNumber) {
    startWithNextRun(RUN + 1);
    List<Id> halfBuilt = ids(RUN + 1, 0, 4);
    halfBuilt.forEach(id -> put(new Key(id.run, id.event, 0), EARLY_BYTES));
    if (wildNumber) {
      put(new Key(RUN, 1L << 40, 0), 1);
    }
    new Readout(0, ids(RUN, 0, 10_000), 16, EARLY_BYTES);
    new Readout(1, ids(RUN, 0, 10_000), 16, EARLY_BYTES);
    for (int round = 0; round < 100; round++) {
      readouts.forEach(Readout::send);
      scenario.pass(ROUND_MS);
    }
    assertThat(readouts).allMatch(readout -> !readout.held.isEmpty());

    assertThat(halfBuilt)
        .allMatch(id -> put(new Key(id.run, id.event, 1), EARLY_BYTES) == Answer.SAVED);
  }

  @Test
  @ExpectedToFail(
      value = "The reserves don't grow with what an event lacks",
      withExceptions = AssertionError.class)
  void norIfEachEventLacksMoreThanTheReservesHold() {
    int count = 40;
    start(3, RunSettings.of(count).withRangeWidth(1));
    clog(RUN, 0);
    for (int subdetector = 1; subdetector < count; subdetector++) {
      new Readout(subdetector, events, 1, 12_000);
    }

    goOnFor(45_000, 1_000);
    assertThat(givenUp).isEmpty();
  }

  @Test
  void norIfTheLowestEventsOfAllGroupsTogetherDo() {
    clogManyGroupsWithLargeEvents(0, 24);

    goOnFor(45_000, 1_000);
    assertThat(givenUp).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The lowest event has the first call on the reserves for only half the time",
      withExceptions = AssertionError.class)
  void norIfOneOfTheirReadoutsComesVeryLate() {
    clogManyGroupsWithLargeEvents(0, 24);
    Readout last = readouts.remove(readouts.size() - 1);
    goOnFor(20_000, 1_000);
    readouts.add(last);

    goOnFor(25_000, 1_000);
    assertThat(givenUp).isEmpty();
  }

  @Test
  void aSkippedEventDoesNotKeepLargeOnesOut() {
    clogManyGroupsWithLargeEvents(1, 1);

    goOnFor(45_000, 1_000);
    assertThat(givenUp).isEmpty();
  }

  private void clogManyGroupsWithLargeEvents(int skipped, int window) {
    int count = 12;
    int groupsPerNode = 8;
    Layout layout = Layout.of(3, groupsPerNode);
    scenario =
        new Scenario(new Simulation(1, layout, null), RunSettings.of(count).withRangeWidth(1));
    clog(RUN, 0);
    for (int subdetector = 1; subdetector < count; subdetector++) {
      new Readout(subdetector, events.subList(skipped, events.size()), window, 4_000);
    }
  }

  /** The events that come in meanwhile are younger than the clog, and all in one group. */
  @Test
  void norIfItTakesLongToGetPastTheOvertakenEvents() {
    start(3, RunSettings.of(2).withRangeWidth(64));

    assertThatASlowReadoutLosesNothing();
  }

  @Test
  void norIfThoseLackASubdetectorThatIsLeftOut() {
    start(3, RunSettings.of(3).withRangeWidth(64));
    scenario.simulation.insist(() -> scenario.simulation.operator().expect(RUN, 2, 0, false));

    assertThatASlowReadoutLosesNothing();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWhileOneOfThoseWaitsForAPausedFarm(boolean ownerDies) {
    start(3, RunSettings.of(2).withRangeWidth(64));
    new Readout(0, overtake(), OVERTAKEN, EARLY_BYTES);
    new Readout(1, events, 1, 6_000);
    scenario.pass(15_000);
    for (int second = 0; second < 45; second++) {
      readouts.forEach(Readout::send);
      if (ownerDies && second == 3) {
        scenario.ownerOf(0).kill();
      }
      scenario.pass(1_000);
    }

    goOnUntilAllAreDone();
    assertThat(givenUp).isEmpty();
  }

  /** Their index is on disk for the whole retry window. */
  @Test
  void norWhileThoseThatWereDeletedTakeAllTheReserves() {
    int count = 1_000;
    start(3, RunSettings.of(count).withRangeWidth(64).withRetryWindowMs(50_000));
    for (int subdetector = 2; subdetector < count; subdetector++) {
      int leftOut = subdetector;
      scenario.simulation.insist(
          () -> scenario.simulation.operator().expect(RUN, leftOut, 0, false));
    }
    events.addAll(ids(RUN, 0, 12));
    new Readout(0, List.copyOf(events), 4, 10);
    clog(RUN, 64);
    new Readout(1, events, 4, 10);
    // Or the readouts would send again more seldom than a writer does.
    claimOptions = claimOptions.withWait(Duration.ZERO);

    goOnUntilAllAreDone();
    assertThat(givenUp).isEmpty();
  }

  private void assertThatASlowReadoutLosesNothing() {
    Readout early = new Readout(0, overtake(), OVERTAKEN, EARLY_BYTES);
    Readout late = new Readout(1, events, 1, 6_000);
    for (int round = 0; round < 20; round++) {
      late.send();
      early.send();
      filter();
      scenario.pass(3_000);
    }

    goOnUntilAllAreDone();
    assertThat(givenUp).isEmpty();
  }

  @Test
  void norOnNodesThatShareNoGroupWithThatOne() {
    new Readout(0, overtakeOnManyNodes(), OVERTAKEN, EARLY_BYTES);
    new Readout(1, events, 1, 6_000);

    goOnFor(45_000, 3_000);
    assertThat(givenUp).isEmpty();
  }

  @Test
  void norThereWhileAbandonedEventsHoldTheLateReadoutUp() {
    List<Id> overtaken = overtakeOnManyNodes();
    new Readout(1, events, 4, 6_000);

    goOnFor(45_000, ROUND_MS);
    assertThat(givenUp).isNotEmpty().isSubsetOf(overtaken);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "2, 64", "3, 8"})
  void onlyTheEventsThatTheEarlyReadoutGaveUpAreGivenUp(int count, int width) {
    start(3, RunSettings.of(count).withRangeWidth(width));
    List<Id> overtaken = overtake();
    for (int subdetector = 1; subdetector < count; subdetector++) {
      new Readout(subdetector, events, 4 * subdetector, 6_000);
    }

    goOnUntilAllAreDone();
    assertThat(givenUp).isNotEmpty().isSubsetOf(overtaken);
  }

  /** Those that skipped them get no fragment in, so only their refusals show where they are. */
  @ParameterizedTest
  @CsvSource({"3, 1", "4, 1", "3, 1024"})
  void onlySkippedEventsAreGivenUpThoughTheyHaveAllTheLoans(int count, int width) {
    int skipped = 30;
    start(3, RunSettings.of(count).withRangeWidth(width));
    claimOptions = claimOptions.withWait(Duration.ZERO);
    clog(RUN, 0);
    new Readout(1, events, 16, EARLY_BYTES);
    goOnFor(4_000, 1_000);
    for (int subdetector = 2; subdetector < count; subdetector++) {
      new Readout(subdetector, events.subList(skipped, events.size()), 4, 4_000);
    }

    goOnUntilAllAreDone();
    assertThat(givenUp).isNotEmpty().isSubsetOf(events.subList(0, skipped));
  }

  @Test
  @ExpectedToFail(
      value = "A group knows only of the readouts that it refuses itself",
      withExceptions = AssertionError.class)
  void soTooIfThoseThatSkippedThemWaitAtDifferentGroups() {
    int skipped = 30;
    start(3, RunSettings.of(4).withRangeWidth(1));
    claimOptions = claimOptions.withWait(Duration.ZERO);
    clog(RUN, 0);
    new Readout(1, events, 16, EARLY_BYTES);
    goOnFor(4_000, 1_000);
    new Readout(2, events.subList(skipped - 2, events.size()), 1, 4_000);
    new Readout(3, events.subList(skipped, events.size()), 1, 4_000);

    goOnFor(60_000, ROUND_MS);
    assertThat(givenUp).isNotEmpty().isSubsetOf(events.subList(0, skipped));
  }

  /** The late readout is left with room to hold only one or two that it can complete. */
  @Test
  @ExpectedToFail(
      value = "Nothing is given up while the filters get any event at all",
      withExceptions = AssertionError.class)
  void eventsThatOneReadoutSkippedDontThrottleAnother() {
    start(3, RunSettings.of(3).withRangeWidth(4));
    clog(RUN, 0);
    new Readout(2, events.subList(40, events.size()), events.size(), 10).send();
    Readout late = new Readout(1, events, 28, EARLY_BYTES);

    goOnFor(48_000, 4_000);
    assertThat(late.unsent).hasSizeLessThan(events.size() / 2);
  }

  /** Each of them is lower than all before it, and none will be completed. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 8_000})
  void eventsInFallingOrderLeaveRoomToCompleteTheOthers(int bytes) {
    start(3, RunSettings.of(2).withRangeWidth(1));
    long first = 100_000;
    clog(RUN, first);
    IntStream.range(1, 400).forEach(back -> put(new Key(RUN, first - back, 0), bytes));

    assertThat(scenario.put(first, 1, new byte[6_000])).isEqualTo(Answer.SAVED);
  }

  private static List<Id> ids(long run, long first, int count) {
    return LongStream.range(first, first + count).mapToObj(event -> new Id(run, event)).toList();
  }

  private void start(int nodes, RunSettings settings) {
    scenario = new Scenario(nodes, settings);
  }

  private void startWithNextRun(long nextRun) {
    RunSettings settings = RunSettings.of(2).withRangeWidth(4);
    start(3, settings);
    scenario.simulation.insist(() -> scenario.simulation.operator().openRun(nextRun, settings));
  }

  /** Returns the first events, which the early readout hasn't put. */
  private List<Id> overtake() {
    IntStream.range(0, OVERTAKEN).forEach(event -> events.add(new Id(RUN, event)));
    clog(RUN, 64);
    return List.copyOf(events.subList(0, OVERTAKEN));
  }

  /** The overtaken events are all in one group, and every group is full. */
  private List<Id> overtakeOnManyNodes() {
    int nodes = 16;
    int width = 64;
    Layout usual = Layout.of(nodes, 1);
    Layout small = new Layout(usual.shape(), 1, 24, usual.sizes(), usual.indexBytes());
    scenario =
        new Scenario(new Simulation(1, small, null), RunSettings.of(2).withRangeWidth(width));
    IntStream.range(0, OVERTAKEN).forEach(event -> events.add(new Id(RUN, event)));
    long range = 1;
    for (int before = -1; events.size() != before; ) {
      before = events.size();
      scenario.pass(1_000);
      for (long end = range + 2L * nodes; range < end; range++) {
        putUntilRefused(RUN, range * width, range * width + width / 4);
      }
    }
    return List.copyOf(events.subList(0, OVERTAKEN));
  }

  private void clog(long run, long first) {
    long event = first;
    // The first refusals end as late copies are made, and garbage is collected.
    for (long before = -1; event != before; ) {
      before = event;
      scenario.pass(4_000);
      event = putUntilRefused(run, event, Long.MAX_VALUE);
    }
  }

  /** Returns the first event that it hasn't begun. */
  private long putUntilRefused(long run, long first, long end) {
    long event = first;
    while (event < end && put(new Key(run, event, 0), EARLY_BYTES) == Answer.SAVED) {
      events.add(new Id(run, event++));
    }
    return event;
  }

  private Answer put(Key key, int bytes) {
    return scenario.simulation.await(scenario.readout.put(key, new byte[bytes])).answer();
  }

  private void goOnUntilAllAreDone() {
    for (int round = 0; readouts.stream().anyMatch(Predicate.not(Readout::done)); round++) {
      assertThat(round * ROUND_MS).as("the time that they take").isLessThan(300_000);
      goOnFor(ROUND_MS, ROUND_MS);
    }
  }

  private void goOnFor(int durationMs, int roundMs) {
    long endMs = scenario.simulation.timeline().nowMs() + durationMs;
    while (scenario.simulation.timeline().nowMs() < endMs) {
      readouts.forEach(Readout::send);
      filter();
      scenario.pass(roundMs);
    }
  }

  private void filter() {
    for (var claim : scenario.claim(claimOptions)) {
      if (claim.grant().missing().length > 0) {
        givenUp.add(new Id(claim.grant().run(), claim.grant().event()));
      }
      scenario.act(claim, Action.Kind.DELETE);
    }
  }
}
