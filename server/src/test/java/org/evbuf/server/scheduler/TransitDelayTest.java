package org.evbuf.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransitDelayTest {
  private static final long START_MS = 1_000_000;

  private final TransitDelay transit = new TransitDelay();

  @ParameterizedTest
  @ValueSource(longs = {-500_000, 0, 3_600_000})
  void theDifferenceOfTheClocksCancelsOut(long senderAheadMs) {
    long sentMs = START_MS + senderAheadMs;

    assertThat(transit.onMessage(sentMs, START_MS + 2)).isZero();
    assertThat(transit.onMessage(sentMs + 100, START_MS + 172)).isEqualTo(70);
  }

  @Test
  void aDelayShowsThroughABurstButIsTakenForDriftInTheEnd() {
    transit.onMessage(START_MS, START_MS);
    for (int second = 1; second <= 60; second++) {
      long sentMs = START_MS + 1_000L * second;
      assertThat(transit.onMessage(sentMs, sentMs + 300))
          .as("after %d s", second)
          .isEqualTo(second < 40 ? 300 : 0);
    }
  }

  @Test
  void aMessageWithoutATimeHasNoDelay() {
    transit.onMessage(START_MS, START_MS);

    assertThat(transit.onMessage(0, START_MS + 500)).isZero();
  }
}
