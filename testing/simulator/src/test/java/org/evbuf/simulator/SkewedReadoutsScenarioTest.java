package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.FullBuffer.EARLY_BYTES;
import static org.evbuf.simulator.FullBuffer.ROUND_MS;
import static org.evbuf.simulator.FullBuffer.ids;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.FullBuffer.EventId;
import org.evbuf.simulator.FullBuffer.Readout;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.SeededRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One readout has filled the buffer with events that overtook its earlier ones. The others put in
 * order, and complete every event.
 */
@Tag("slow")
class SkewedReadoutsScenarioTest {
  private static final int OVERTAKEN = 48;
  private static final int LARGE_EVENTS = 48;
  private static final RunSettings TWO = RunSettings.of(2).withRangeWidth(4);

  private FullBuffer buffer;

  @ParameterizedTest
  @CsvSource({"3, 2, 1, 16", "3, 2, 64, 1", "3, 3, 8, 4", "5, 4, 16, 8", "3, 12, 4, 2"})
  void theyCompleteEveryEvent(int nodes, int count, int width, int window) {
    buffer = new FullBuffer(nodes, RunSettings.of(count).withRangeWidth(width));
    buffer.readout(0, overtake(), OVERTAKEN, EARLY_BYTES);
    for (int subdetector = 1; subdetector < count; subdetector++) {
      buffer.readout(subdetector, buffer.events, window * subdetector, 12_000 / count);
    }
    assertThatAllAreCompleted();
  }

  @ParameterizedTest
  @CsvSource({"7, 8", "8, 7"})
  void alsoIfTheyMustFirstPutThoseOfAnotherRun(long firstRun, long cloggedRun) {
    buffer = new FullBuffer(3, TWO);
    buffer.open(RUN + 1, TWO);
    buffer.events.addAll(ids(firstRun, 0, 1_000));
    buffer.readout(0, buffer.events, 4, EARLY_BYTES);
    buffer.clog(cloggedRun, 0);
    buffer.readout(1, buffer.events, 4, 6_000);
    buffer.goOnUntilAllAreDone(2_000, 25_000);
    assertThat(buffer.whole).hasSameElementsAs(buffer.events);
  }

  @Test
  void alsoIfTheLowestEventsOfAllGroupsLackMoreThanTheReserves() {
    clogManyGroupsWithLargeEvents(0, 24);
    assertThatTheLargeOnesAreCompleted(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void alsoIfOneOfThemPutsSeveralSubdetectorsOneByOne(int width) {
    buffer = new FullBuffer(3, RunSettings.of(5).withRangeWidth(width));
    buffer.readout(0, overtake(), OVERTAKEN, 1_000);
    buffer.readout(1, buffer.events, 120, 4_000);
    buffer.goOnFor(10_000, ROUND_MS);
    Readout late = buffer.readout(2, List.of(), 1, 500);
    for (EventId id : buffer.events) {
      IntStream.range(2, 5).forEach(each -> late.unsent.add(new Key(RUN, id.event(), each)));
    }
    buffer.goOnUntilAllAreDone(10, 25_000);
    assertThat(buffer.whole).hasSameElementsAs(buffer.events);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 40, 60})
  void alsoIfANodeReturnsToMoreThanItHasRoomFor(int missedEvents) {
    Layout layout = Layout.of(3, 1);
    Simulation simulation = new Simulation(1, layout, null);
    simulation.cluster().sizeNextDisk((12 << 10) + 28L * layout.sizes().segmentBytes());
    buffer = new FullBuffer(simulation, RunSettings.of(4).withRangeWidth(1));
    buffer.clog(RUN, 0);
    SimNode small = simulation.cluster().nodes().get(0);
    small.kill();
    buffer.scenario.pass(2_000);
    buffer.putUntilRefused(RUN, buffer.events.size(), (long) buffer.events.size() + missedEvents);
    small.start();
    buffer.scenario.pass(10_000);
    IntStream.range(1, 4).forEach(each -> buffer.readout(each, buffer.events, 4, 12_000));
    assertThatAllAreCompleted();
    simulation.awaitFullCopies();
  }

  @Test
  void alsoIfOneOfTheirReadoutsComesVeryLate() {
    clogManyGroupsWithLargeEvents(0, 24);
    Readout last = buffer.readouts.remove(buffer.readouts.size() - 1);
    buffer.goOnFor(20_000, 1_000);
    buffer.readouts.add(last);
    assertThatTheLargeOnesAreCompleted(0);
  }

  @Test
  void aSkippedEventDoesNotKeepLargeOnesOut() {
    clogManyGroupsWithLargeEvents(1, 1);
    assertThatTheLargeOnesAreCompleted(1);
  }

  private void assertThatTheLargeOnesAreCompleted(int skipped) {
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.whole).hasSameElementsAs(buffer.events.subList(skipped, LARGE_EVENTS));
  }

  private void clogManyGroupsWithLargeEvents(int skipped, int window) {
    int count = 12;
    buffer = new FullBuffer(Layout.of(3, 8), RunSettings.of(count).withRangeWidth(1));
    buffer.clog(RUN, 0);
    for (int subdetector = 1; subdetector < count; subdetector++) {
      buffer.readout(subdetector, buffer.events.subList(skipped, LARGE_EVENTS), window, 4_000);
    }
  }

  /** The events that come in meanwhile are younger than the clog, and all in one group. */
  @Test
  void alsoIfItTakesLongToGetPastTheOvertakenEvents() {
    buffer = new FullBuffer(3, RunSettings.of(2).withRangeWidth(64));
    overtakeASlowReadout();
    assertThatAllAreCompleted();
  }

  @Test
  void alsoIfThoseLackASubdetectorThatIsLeftOut() {
    buffer = new FullBuffer(3, RunSettings.of(3).withRangeWidth(64));
    leaveOut(2);
    overtakeASlowReadout();
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.incomplete).hasSameElementsAs(buffer.events);
  }

  private void overtakeASlowReadout() {
    buffer.readout(0, overtake(), OVERTAKEN, EARLY_BYTES);
    buffer.readout(1, buffer.events, 1, 6_000);
    buffer.goOnFor(60_000, 3_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoAfterOneOfThoseHasWaitedForAPausedFarm(boolean ownerDies) {
    buffer = new FullBuffer(3, RunSettings.of(2).withRangeWidth(64));
    buffer.readout(0, overtake(), OVERTAKEN, EARLY_BYTES);
    buffer.readout(1, buffer.events, 1, 6_000);
    buffer.scenario.pass(15_000);
    for (int second = 0; second < 45; second++) {
      buffer.readouts.forEach(Readout::send);
      if (ownerDies && second == 3) {
        buffer.scenario.ownerOf(0).kill();
      }
      buffer.scenario.pass(1_000);
    }
    assertThatAllAreCompleted();
  }

  /** Their index is on disk for the whole retry window. */
  @Test
  void alsoWhileThoseThatWereDeletedTakeAllTheReserves() {
    int count = 1_000;
    buffer = new FullBuffer(3, RunSettings.of(count).withRangeWidth(64).withRetryWindowMs(50_000));
    IntStream.range(2, count).forEach(this::leaveOut);
    buffer.events.addAll(ids(RUN, 0, 12));
    buffer.readout(0, buffer.events, 4, 10);
    buffer.clog(RUN, 64);
    buffer.readout(1, buffer.events, 4, 10);
    buffer.goOnUntilAllAreDone(1_000, 75_000);
    assertThat(buffer.incomplete).hasSameElementsAs(buffer.events);
  }

  /** The overtaken events are all in one group, and every group is full. */
  @Test
  void theyGetOnAlsoBesideNodesThatShareNoGroupWithThatOne() {
    overtakeOnManyNodes();
    buffer.readout(0, ids(RUN, 0, OVERTAKEN), OVERTAKEN, EARLY_BYTES);
    buffer.readout(1, buffer.events, 1, 6_000);
    buffer.goOnFor(60_000, 3_000);
    assertThat(buffer.whole).containsAll(ids(RUN, 0, 3));
  }

  @Test
  void thereALeaveOutCostsOnlyTheEventsThatWereAbandoned() {
    overtakeOnManyNodes();
    buffer.readout(1, buffer.events, 4, 6_000);
    buffer.goOnFor(10_000, ROUND_MS);
    assertThat(buffer.leaveOutWhatIsNotOffered(RUN)).containsExactly(0);
    buffer.goOnFor(45_000, ROUND_MS);
    assertThat(buffer.incomplete).isNotEmpty().isSubsetOf(ids(RUN, 0, OVERTAKEN));
  }

  private void overtakeOnManyNodes() {
    int nodes = 16;
    int width = 64;
    Layout usual = Layout.of(nodes, 1);
    Layout small = new Layout(usual.shape(), 1, 24, usual.sizes(), usual.indexBytes());
    buffer = new FullBuffer(small, RunSettings.of(2).withRangeWidth(width));
    buffer.events.addAll(ids(RUN, 0, OVERTAKEN));
    long range = 1;
    for (int before = -1; buffer.events.size() != before; ) {
      before = buffer.events.size();
      buffer.scenario.pass(1_000);
      for (long end = range + 2L * nodes; range < end; range++) {
        buffer.putUntilRefused(RUN, range * width, range * width + width / 4);
      }
    }
  }

  @Test
  void theyCompleteTheEventsAheadOfThemThoughMostOthersAreAbandoned() {
    buffer = new FullBuffer(3, TWO);
    List<EventId> ahead = ids(RUN, 101_000, 40);
    ahead.forEach(id -> buffer.put(new Key(RUN, id.event(), 0), EARLY_BYTES));
    buffer.clog(RUN, 0);
    buffer.readout(0, ids(RUN, 100_000, 1_000), 4, 100);
    buffer.readout(1, ids(RUN, 100_000, 1_000 + ahead.size()), 4, 100);
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.whole).hasSize(1_000 + ahead.size()).containsAll(ahead);
  }

  @ParameterizedTest
  @ValueSource(ints = {17_000, 25_000, 33_000, 40_000})
  void theyGetOnHoweverSeldomTheyTry(int pauseMs) {
    buffer = new FullBuffer(3, TWO);
    buffer.clog(RUN, 1_000);
    buffer.readout(0, ids(RUN, 0, 8), 4, 6_000);
    buffer.readout(1, ids(RUN, 0, 8), 4, 6_000);
    buffer.goOnUntilAllAreDone(pauseMs, 12 * pauseMs);
    assertThat(buffer.whole).hasSize(8);
  }

  @Test
  void oneDroppedFragmentDoesNotStopThemInAGroupThatTheClogMissed() {
    buffer = new FullBuffer(3, RunSettings.of(2).withRangeWidth(1_024));
    assertThat(buffer.scenario.groupOf(0)).isNotEqualTo(buffer.scenario.groupOf(1_024));
    buffer.clog(RUN, 1_024);
    buffer.readout(0, ids(RUN, 0, 1_024), 4, 100);
    Readout late = buffer.readout(1, ids(RUN, 1, 1_023), 4, 100);
    buffer.goOnFor(15_000, 1_000);
    int unsent = late.unsent.size();
    // An event takes three rounds.
    buffer.goOnFor(3 * 10_000, 1_000);
    assertThat(late.unsent.size()).isLessThan(unsent - 16);
  }

  /** No filter takes the whole events, so all that is granted to them stays taken. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void wholeEventsLeaveRoomToCompleteThoseOfAnotherRun(boolean wildNumber) {
    buffer = new FullBuffer(3, TWO);
    buffer.open(RUN + 1, TWO);
    List<EventId> halfBuilt = ids(RUN + 1, 0, 4);
    halfBuilt.forEach(id -> buffer.put(new Key(id.run(), id.event(), 0), EARLY_BYTES));
    if (wildNumber) {
      buffer.put(new Key(RUN, 1L << 40, 0), 1);
    }
    buffer.readout(0, ids(RUN, 0, 10_000), 16, EARLY_BYTES);
    buffer.readout(1, ids(RUN, 0, 10_000), 16, EARLY_BYTES);
    for (int round = 0; round < 100; round++) {
      buffer.readouts.forEach(Readout::send);
      buffer.scenario.pass(ROUND_MS);
    }
    assertThat(buffer.readouts).allMatch(readout -> !readout.held.isEmpty());
    assertThat(halfBuilt)
        .allMatch(id -> buffer.put(new Key(id.run(), id.event(), 1), EARLY_BYTES) == Answer.SAVED);
  }

  /** Each of them is lower than all before it, and none will be completed. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 8_000})
  void eventsInFallingOrderLeaveRoomToCompleteTheOthers(int bytes) {
    buffer = new FullBuffer(3, RunSettings.of(2).withRangeWidth(1));
    long first = 100_000;
    buffer.clog(RUN, first);
    IntStream.range(1, 400).forEach(back -> buffer.put(new Key(RUN, first - back, 0), bytes));
    assertThat(buffer.put(new Key(RUN, first, 1), 6_000)).isEqualTo(Answer.SAVED);
  }

  /** {@code -Devbuf.drainSeeds} tries more. */
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("evbuf.drainSeeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyClusterDrainsForAnySuchReadouts(long seed) {
    SeededRandom random = new SeededRandom(seed);
    Simulation simulation = new Simulation(seed, Layout.draw(random), null);
    simulation.form();
    new FullBufferDrain(simulation, random).demand(false);
    assertThat(simulation.checker().savedEvents()).isPositive();
  }

  /** Returns the first events, which the early readout hasn't put. */
  private List<EventId> overtake() {
    buffer.events.addAll(ids(RUN, 0, OVERTAKEN));
    buffer.clog(RUN, 64);
    return ids(RUN, 0, OVERTAKEN);
  }

  private void leaveOut(int subdetector) {
    Simulation simulation = buffer.scenario.simulation;
    simulation.insist(() -> simulation.operator().expect(RUN, subdetector, 0, false));
  }

  private void assertThatAllAreCompleted() {
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.whole).hasSameElementsAs(buffer.events);
  }
}
