package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Late copies leave the ends of segments unused, and must not take the room for grants. */
@Tag("slow")
class LateCopyRoomScenarioTest {
  private static final long OTHER_RUN = RUN + 1;
  private static final Layout USUAL = Layout.of(3, 1);
  private static final RunSettings SETTINGS = RunSettings.of(3).withRangeWidth(1);

  private FullBuffer buffer;

  @ParameterizedTest
  @ValueSource(ints = {34, 40, 51, 60})
  void equalFragmentsGetAllTheirCopiesAndTheBufferDrains(int percent) {
    fillAtOnce(percent);

    assertThat(buffer.scenario.cluster.reports())
        .extracting(report -> report.gauges().lateCopyBytes())
        .containsOnly(0L);
    assertThat(buffer.scenario.cluster.reports())
        .extracting(report -> report.gauges().fitness().reason())
        .doesNotContain(Fitness.Reason.OVERFULL);
    assertThatItDrains();
  }

  @ParameterizedTest
  @CsvSource({"51, 51", "51, 50", "35, 33", "80, 24", "90, 12"})
  void itAlsoDrainsIfTheyPackWorseThanWasBooked(int largePercent, int smallPercent) {
    fillAtOnce(largePercent, smallPercent);
    assertThatItDrains();
  }

  /** A built event keeps the node from counting as overfull while it makes its copies. */
  @ParameterizedTest
  @ValueSource(ints = {20, 30, 40})
  void copiesThatNobodyHasSeenToLeaveRoomForGrants(int missedEvents) {
    Simulation simulation = new Simulation(1, USUAL, null);
    simulation.cluster().sizeNextDisk((12 << 10) + 28L * USUAL.sizes().segmentBytes());
    buffer = new FullBuffer(simulation, SETTINGS);
    buffer.open(OTHER_RUN, RunSettings.of(1));
    assertThat(buffer.put(new Key(OTHER_RUN, 0, 0), 100)).isEqualTo(Answer.SAVED);
    buffer.clog(RUN, 0);

    SimNode small = simulation.cluster().nodes().get(0);
    small.kill();
    buffer.scenario.pass(3_000);
    long end = (long) buffer.events.size() + missedEvents;
    assertThat(buffer.putUntilRefused(RUN, buffer.events.size(), end)).isEqualTo(end);
    small.start();
    buffer.scenario.pass(15_000);
    simulation.cluster().nodes().get(1).kill();
    buffer.scenario.pass(5_000);

    assertThatItDrains();
  }

  /**
   * So fast that many copies are still due. The fragments take turns at these shares of a segment.
   */
  private void fillAtOnce(int... percents) {
    buffer =
        new FullBuffer(
            new Layout(USUAL.shape(), 1, 80, USUAL.sizes(), USUAL.indexBytes()), SETTINGS);
    for (int refusals = 0; refusals < 4; ) {
      int event = buffer.events.size();
      int bytes = USUAL.sizes().segmentBytes() * percents[event % percents.length] / 100;
      if (buffer.put(new Key(RUN, event, 0), bytes) == Answer.SAVED) {
        buffer.events.add(new FullBuffer.EventId(RUN, event));
        refusals = 0;
      } else {
        refusals++;
        buffer.scenario.pass(20);
      }
    }
    buffer.scenario.pass(15_000);
  }

  private void assertThatItDrains() {
    buffer.readout(1, buffer.events, 4, 20_000);
    buffer.readout(2, buffer.events, 4, 20_000);
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.whole).containsAll(buffer.events);
  }
}
