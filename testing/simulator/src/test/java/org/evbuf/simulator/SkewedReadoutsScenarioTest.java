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
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One readout has filled the buffer with events that overtook its earlier ones. The others put in
 * order, and can hold only so many fragments that are refused.
 */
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
    List<Id> overtaken = overtake(RUN, RUN);
    new Readout(0, overtaken, OVERTAKEN, EARLY_BYTES);
    for (int subdetector = 1; subdetector < count; subdetector++) {
      new Readout(subdetector, events, window * subdetector, 12_000 / count);
    }

    goOnUntilAllAreDone();
    assertThat(givenUp).isEmpty();
  }

  @Test
  void norIfTheEarlyReadoutHasGoneOnToTheNextRun() {
    assertThat(givenUpIfItHasGoneOnTo(RUN + 1)).isEmpty();
  }

  @Test
  void norIfTheNextRunHasALowerNumber() {
    assertThat(givenUpIfItHasGoneOnTo(RUN - 1)).isEmpty();
  }

  private List<Id> givenUpIfItHasGoneOnTo(long nextRun) {
    startWithNextRun(nextRun);
    new Readout(0, overtake(RUN, nextRun), OVERTAKEN, EARLY_BYTES);
    new Readout(1, events, 4, 6_000);

    goOnUntilAllAreDone();
    return givenUp;
  }

  @Test
  @ExpectedToFail(
      value = "A readout that will go back to a run can't be told from one that has left it",
      withExceptions = AssertionError.class)
  void norIfTheyGoBackToARunThatWasOpenedEarlier() {
    startWithNextRun(RUN + 1);
    LongStream.range(0, 1_000).forEach(event -> events.add(new Id(RUN + 1, event)));
    new Readout(0, List.copyOf(events), 4, EARLY_BYTES);
    clog(RUN, 0);
    new Readout(1, events, 4, 6_000);

    goOnFor(45_000, ROUND_MS);
    assertThat(givenUp).isEmpty();
  }

  /** The next run must not live on the reserves for good, whatever its number. */
  @Test
  void theEventsOfARunThatAllHaveLeftAreGivenUp() {
    long nextRun = RUN - 1;
    startWithNextRun(nextRun);
    clog(RUN, 0);
    List<Id> next = LongStream.range(0, 10_000).mapToObj(event -> new Id(nextRun, event)).toList();
    new Readout(0, next, 8, 100);
    new Readout(1, next, 8, 100);

    goOnFor(45_000, ROUND_MS);
    assertThat(givenUp).isNotEmpty().isSubsetOf(events);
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

  /** The events that come in meanwhile are younger than the clog, and all in one group. */
  @Test
  void norIfItTakesLongToGetPastTheOvertakenEvents() {
    start(3, RunSettings.of(2).withRangeWidth(64));
    Readout early = new Readout(0, overtake(RUN, RUN), OVERTAKEN, EARLY_BYTES);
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
    List<Id> overtaken = overtake(RUN, RUN);
    for (int subdetector = 1; subdetector < count; subdetector++) {
      new Readout(subdetector, events, 4 * subdetector, 6_000);
    }

    goOnUntilAllAreDone();
    assertThat(givenUp).isNotEmpty().isSubsetOf(overtaken);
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

  private void start(int nodes, RunSettings settings) {
    scenario = new Scenario(nodes, settings);
  }

  private void startWithNextRun(long nextRun) {
    RunSettings settings = RunSettings.of(2).withRangeWidth(4);
    start(3, settings);
    scenario.simulation.insist(() -> scenario.simulation.operator().openRun(nextRun, settings));
  }

  /** Returns the first events, which the early readout hasn't put. */
  private List<Id> overtake(long firstRun, long clogRun) {
    IntStream.range(0, OVERTAKEN).forEach(event -> events.add(new Id(firstRun, event)));
    clog(clogRun, 64);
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
    for (var claim :
        scenario.claim(
            Scenario.options(Queue.READY).withMax(64).withLease(Duration.ofSeconds(20)))) {
      if (claim.grant().incomplete() != Incomplete.NO) {
        givenUp.add(new Id(claim.grant().run(), claim.grant().event()));
      }
      scenario.act(claim, Action.Kind.DELETE);
    }
  }
}
