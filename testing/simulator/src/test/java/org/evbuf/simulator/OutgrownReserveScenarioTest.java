package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.FullBuffer.EARLY_BYTES;
import static org.evbuf.simulator.FullBuffer.ROUND_MS;
import static org.evbuf.simulator.FullBuffer.ids;
import static org.evbuf.simulator.Scenario.RUN;

import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each event of a full buffer lacks more than the last reserve holds. */
@Tag("slow")
class OutgrownReserveScenarioTest {
  private static final int SUBDETECTORS = 40;
  private static final int LATE_BYTES = 12_000;

  @Test
  void roomThatComesFreeBitByBitBuildsTheFirstEvent() {
    freeRoomWhileReadoutsSend(1);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/event-that-outgrows-the-last-reserve.md",
      withExceptions = AssertionError.class)
  void alsoIfReadoutsGoOnToLaterOnes() {
    freeRoomWhileReadoutsSend(20);
  }

  private static void freeRoomWhileReadoutsSend(int events) {
    FullBuffer buffer = new FullBuffer(3, RunSettings.of(SUBDETECTORS).withRangeWidth(1));
    buffer.clog(RUN, 0);
    for (int subdetector = 1; subdetector < SUBDETECTORS; subdetector++) {
      buffer.readout(subdetector, ids(RUN, 0, events), 1, LATE_BYTES);
    }
    buffer.goOnFor(10_000, ROUND_MS);

    // The newest events go, until they have freed more than one event takes in all.
    Simulation simulation = buffer.scenario.simulation;
    long end = buffer.events.size();
    while (buffer.incomplete.size() * EARLY_BYTES < SUBDETECTORS * LATE_BYTES * 5 / 4) {
      end -= 3;
      long first = end;
      simulation.insist(() -> simulation.operator().markIncomplete(RUN, first, -1));
      buffer.goOnFor(1, ROUND_MS);
    }
    buffer.goOnFor(25_000, ROUND_MS);

    assertThat(buffer.whole).isNotEmpty();
  }
}
