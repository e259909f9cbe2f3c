package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.FullBuffer.EARLY_BYTES;
import static org.evbuf.simulator.FullBuffer.ids;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.FullBuffer.EventId;
import org.evbuf.simulator.FullBuffer.Readout;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Events that no readout will complete fill the buffer. It gives none up, says what they lack, and
 * drains once an operator leaves that out.
 */
@Tag("slow")
public class StoppedBufferScenarioTest {
  private static final RunSettings TWO = RunSettings.of(2).withRangeWidth(4);

  private FullBuffer buffer;

  @Test
  public void aDeadReadoutStopsItUntilThatIsLeftOut() {
    loseAReadoutAfterDeleting(0);
    assertThatItStopsUntilTheCommand();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8})
  void alsoAfterOthersWereDeletedAndANodeRestarts(int restarts) {
    loseAReadoutAfterDeleting(500);
    for (int restart = 0; restart < restarts; restart++) {
      buffer.goOnFor(12_000, 500);
      buffer.restart(buffer.scenario.cluster.nodes().get(0));
    }
    assertThatItStopsUntilTheCommand();
  }

  @Test
  void alsoBesideKeptEventsThatNoArchiverTakes() {
    start(3);
    for (int event = 0; event < 10; event++) {
      putWhole(event, EARLY_BYTES);
      buffer.scenario.act(buffer.scenario.claimOne(), Action.Kind.KEEP);
    }
    buffer.clog(RUN, 10);
    buffer.readout(1, buffer.events, 4, 12_000);
    assertThatItStopsUntilTheCommand();
  }

  /** The checker lets no event go on that lacks more than was left out. */
  private void assertThatItStopsUntilTheCommand() {
    buffer.goOnFor(90_000, 500);
    assertThat(buffer.incomplete).isEmpty();
    assertThat(buffer.holdup(RUN).event()).isEqualTo(buffer.events.get(0).event());
    assertThat(buffer.leaveOutWhatIsNotOffered(RUN)).containsExactly(2);
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.incomplete).hasSameElementsAs(buffer.events);
  }

  private void loseAReadoutAfterDeleting(int events) {
    start(3);
    for (int event = 0; event < events; event++) {
      putWhole(event, 0);
      buffer.filter();
    }
    buffer.clog(RUN, events);
    buffer.readout(1, buffer.events, 4, 12_000);
  }

  private void putWhole(long event, int bytes) {
    IntStream.range(0, 3).forEach(each -> buffer.put(new Key(RUN, event, each), bytes));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aSkippedEventCostsNoOther(int restarts) {
    start(4);
    buffer.clog(RUN, 0);
    buffer.readout(1, buffer.events, 4, 12_000);
    buffer.goOnFor(4_000, 500);
    buffer.readout(2, from(1), 1, 1_000);
    buffer.readout(3, from(1), 1, 1_000);
    for (SimNode node : buffer.scenario.cluster.nodes().subList(0, restarts)) {
      buffer.goOnFor(8_000, 500);
      buffer.restart(node);
    }
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.whole).hasSameElementsAs(from(1));
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "2, 64", "3, 8"})
  void theCommandCostsOnlyTheEventsThatTheEarlyReadoutGaveUp(int count, int width) {
    buffer = new FullBuffer(3, RunSettings.of(count).withRangeWidth(width));
    List<EventId> overtaken = ids(RUN, 0, 48);
    buffer.events.addAll(overtaken);
    buffer.clog(RUN, 64);
    for (int subdetector = 1; subdetector < count; subdetector++) {
      buffer.readout(subdetector, buffer.events, 4 * subdetector, 6_000);
    }
    buffer.goOnFor(45_000, 1_000);
    assertThat(buffer.leaveOutWhatIsNotOffered(RUN)).containsExactly(0);
    assertThatOnlyTheFirstAreIncomplete(overtaken.size());
  }

  /** Those that skipped them get no fragment in, so only their refusals show where they are. */
  @ParameterizedTest
  @CsvSource({"1, 4, 30", "1024, 4, 30", "1, 1, 28"})
  void orThoseThatLateOnesSkipped(int width, int window, int skippedByOne) {
    int skipped = 30;
    buffer = new FullBuffer(3, RunSettings.of(4).withRangeWidth(width));
    buffer.clog(RUN, 0);
    buffer.readout(1, buffer.events, 16, EARLY_BYTES);
    buffer.goOnFor(4_000, 1_000);
    buffer.readout(2, from(skippedByOne), window, 4_000);
    buffer.readout(3, from(skipped), window, 4_000);
    buffer.goOnFor(60_000, 1_000);
    assertThat(buffer.leaveOutWhatIsNotOffered(RUN)).containsExactly(2, 3);
    assertThatOnlyTheFirstAreIncomplete(skipped);
  }

  /** The late readout is left with room to hold only one or two that it can complete. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theCommandOrEmptyFragmentsKeepSkippedEventsFromThrottlingAnother(boolean command) {
    buffer = new FullBuffer(3, RunSettings.of(3).withRangeWidth(4));
    buffer.clog(RUN, 0);
    buffer.readout(2, from(40), buffer.events.size(), 10).send();
    Readout late = buffer.readout(1, buffer.events, 28, EARLY_BYTES);
    buffer.goOnFor(12_000, 4_000);
    if (command) {
      assertThat(buffer.leaveOutWhatIsNotOffered(RUN)).containsExactly(2);
    } else {
      buffer.readout(2, ids(RUN, 0, 40), 40, 0);
    }
    buffer.goOnFor(48_000, 4_000);
    assertThat(late.unsent).hasSizeLessThan(buffer.events.size() / 2);
    assertThatOnlyTheFirstAreIncomplete(command ? 40 : 0);
  }

  private void assertThatOnlyTheFirstAreIncomplete(int count) {
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.incomplete).containsExactlyInAnyOrderElementsOf(ids(RUN, 0, count));
    assertThat(buffer.whole).hasSameElementsAs(from(count));
  }

  @ParameterizedTest
  @CsvSource({"7, 8, 0", "8, 7, 0", "7, 7, 1099511627776"})
  void readoutsThatHaveLeftThoseEventsGoOnInTheReserve(long leftRun, long healthyRun, long first) {
    buffer = new FullBuffer(3, TWO);
    buffer.open(RUN + 1, TWO);
    buffer.clog(leftRun, first);
    buffer.readout(0, ids(healthyRun, 0, 200), 8, 100);
    buffer.readout(1, ids(healthyRun, 0, 200), 8, 100);
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.whole).hasSize(200);
    assertThat(buffer.incomplete).isEmpty();

    assertThat(buffer.leaveOutWhatIsNotOffered(leftRun)).containsExactly(1);
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.incomplete).hasSameElementsAs(buffer.events);
  }

  @Test
  void eventsThatEachLackMoreThanTheReservesHoldWaitWithoutLoss() {
    int count = 40;
    buffer = new FullBuffer(3, RunSettings.of(count).withRangeWidth(1));
    buffer.clog(RUN, 0);
    for (int subdetector = 1; subdetector < count; subdetector++) {
      buffer.readout(subdetector, ids(RUN, 0, 3), 1, 12_000);
    }
    buffer.goOnFor(45_000, 1_000);
    assertThat(buffer.incomplete).isEmpty();
    assertThat(buffer.holdup(RUN).unoffered()).isEmpty();
    assertThat(buffer.holdup(RUN).offeredBytes()).isGreaterThan(200_000);

    Simulation simulation = buffer.scenario.simulation;
    simulation.insist(() -> simulation.operator().markIncomplete(RUN, 100, -1));
    buffer.farmTakesAllInEachRound = true;
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.whole).hasSize(3);
  }

  private void start(int subdetectors) {
    buffer = new FullBuffer(Layout.of(3, 8), RunSettings.of(subdetectors).withRangeWidth(1));
  }

  private List<EventId> from(int first) {
    return buffer.events.subList(first, buffer.events.size());
  }
}
