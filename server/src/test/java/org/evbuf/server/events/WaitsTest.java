package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Events 1 to 9 lack only the fragment of a late readout. */
class WaitsTest extends GroupFixture {
  private static final int LATE = 1;

  private final Waits waits = new Waits();

  @BeforeEach
  void begin() {
    LongStream.rangeClosed(1, 9).forEach(event -> put(event, 0));
  }

  @Test
  void aReadoutIsAtItsLowestEventOnceItsResendsHaveComeRound() {
    assertThat(reachAfter(0, 7, 7, 8, 5)).isZero();
    assertThat(reachAfter(Front.RESEND_MS, 6, 7, 8)).isZero();
    assertThat(reachAfter(Front.RESEND_MS, 5, 6)).isEqualTo(5);
  }

  @Test
  void oneThatGoesBackHasPassedNothing() {
    reachAfter(0, 5);

    assertThat(reachAfter(Front.RESEND_MS, 5, 2, 5)).isZero();
  }

  @Test
  void oneThatWasServedMaySkipLaterEvents() {
    reachAfter(0, 2);
    put(2, LATE);

    assertThat(reachAfter(Front.RESEND_MS, 8)).isZero();
    assertThat(reachAfter(2 * Front.RESEND_MS, 8)).isEqualTo(8);
  }

  private long reachAfter(int nowMs, long... offered) {
    Run run = Objects.requireNonNull(machine.index.runs.active(RUN));
    LongStream.of(offered).forEach(event -> waits.onOffered(run, event, LATE, nowMs));
    long[] reach = new long[run.subdetectors()];
    waits.extend(reach);
    return reach[LATE];
  }
}
