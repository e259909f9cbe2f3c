package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverloadDetectorTest {
  private static final int DEADLINE_MS = 5_000;

  /** The shortest wait for which a put can be shed. */
  private static final int SHED_MS = 3_000;

  private static final int SPREAD_MS = 150;

  private final OverloadDetector detector = new OverloadDetector();
  private long nowMs;

  @BeforeEach
  void setTheDeadline() {
    detector.onPut(DEADLINE_MS);
  }

  private void putsWait(int waitMs, int forMs) {
    for (long endMs = nowMs + forMs; nowMs < endMs; ) {
      nowMs += Ticks.TICK_MS;
      detector.tick(waitMs, true, nowMs);
    }
  }

  /** A node that saves at a fixed rate, under a trigger that is some times faster. */
  @ParameterizedTest
  @ValueSource(doubles = {1.1, 1.5, 2, 2.5})
  void itIsBusyAfterOrdinaryWaitsAndBeforeAnyPutCouldBeShed(double times) {
    while (!detector.busy() && nowMs < 60_000) {
      putsWait((int) ((nowMs + Ticks.TICK_MS) * (1 - 1 / times)), Ticks.TICK_MS);
    }
    assertThat(nowMs * (times - 1)).as("the longest wait if it stopped now").isGreaterThan(1_000);
    assertThat((nowMs + SPREAD_MS) * (times - 1)).as("the last put's wait").isLessThan(SHED_MS);
  }

  @Test
  void aPatientReadoutNeitherDelaysTheSignalNorEndsIt() {
    detector.onPut(60_000);
    putsWait(1_500, 200);
    assertThat(detector.busy()).isTrue();
    putsWait(1_000, 20_000);
    assertThat(detector.busy()).as("while the hasty one is paused").isTrue();

    putsWait(0, 6_000);
    putsWait(1_500, 200);
    assertThat(detector.busy()).as("once the hasty one has gone").isFalse();
  }

  @Test
  void aHastyClientThatHasGoneIsForgottenThoughItsDeadlineKeepsRaisingTheSignal() {
    detector.onPut(100);
    detector.onPut(DEADLINE_MS);
    for (int bursts = 0; bursts < 10; bursts++) {
      putsWait(300, 500);
      putsWait(0, 500);
    }
    putsWait(300, 500);
    assertThat(detector.busy()).isFalse();
  }

  @Test
  void aVeryShortDeadlinePausesNobodyAtOrdinaryWaits() {
    for (int puts = 0; puts < 100; puts++) {
      detector.onPut(20);
      putsWait(50, 100);
      assertThat(detector.busy()).isFalse();
    }
  }

  @Test
  void aTriggerThatPausedInTimeDoesNotCountAsIgnoringIt() {
    putsWait(1_500, 200);
    long pausedMs = nowMs + SPREAD_MS;
    putsWait(3_000, 3_500);

    assertThat(detector.isIgnored(pausedMs)).isFalse();
    assertThat(detector.isIgnored(pausedMs + 1_000)).isTrue();
  }

  @Test
  void theSignalLastsThroughTheShortQueueThatSheddingLeaves() {
    putsWait(3_000, 1_000);
    putsWait(500, 10_000);
    assertThat(detector.busy()).isTrue();

    putsWait(200, Ticks.TICK_MS);
    assertThat(detector.busy()).isFalse();
  }
}
