package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.server.session.ClientSession;
import org.evbuf.server.support.ByteLimits;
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

  private final SaveRate rate = new SaveRate(ByteLimits.DEFAULT, () -> 0);
  private final OverloadDetector detector = new OverloadDetector(rate);
  private ClientSession link;
  private int deadlineMs;
  private long nowMs;

  @BeforeEach
  void setTheDeadline() {
    putFromNewLink(DEADLINE_MS);
  }

  private ClientSession putFromNewLink(int deadlineMs) {
    this.deadlineMs = deadlineMs;
    link = new ClientSession(null, null);
    detector.onPut(link, deadlineMs);
    return link;
  }

  /** The newest link's puts wait at the node. */
  private void putsWait(int waitMs, int forMs) {
    for (long endMs = nowMs + forMs; nowMs < endMs; ) {
      detector.onWait(link, waitMs, 0, deadlineMs);
      rate.onCommitted(100_000, waitMs, 0, nowMs);
      pass(Ticks.TICK_MS);
    }
  }

  private void pass(int ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; ) {
      nowMs += Ticks.TICK_MS;
      rate.tick();
      detector.tick(nowMs);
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
    putFromNewLink(60_000);
    putsWait(1_500, 200);
    assertThat(detector.busy()).isTrue();
    putsWait(1_000, 20_000);
    assertThat(detector.busy()).as("while the hasty one is paused").isTrue();

    putsWait(0, 6_000);
    putsWait(1_500, 1_000);
    assertThat(detector.busy()).as("once the hasty one has gone").isFalse();
  }

  @Test
  void aHastyClientThatHasGoneIsForgottenThoughItsDeadlineKeepsRaisingTheSignal() {
    putFromNewLink(100);
    putFromNewLink(DEADLINE_MS);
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
      putFromNewLink(20);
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
  void aHastyClientThatClosesIsForgottenAtOnce() {
    ClientSession hasty = putFromNewLink(1_000);
    putFromNewLink(DEADLINE_MS);
    putsWait(400, 1_000);
    assertThat(detector.busy()).isTrue();

    detector.forget(hasty);
    putsWait(400, 300);
    assertThat(detector.busy()).isFalse();
  }

  @Test
  void theSignalLastsThroughTheQueueThatSheddingLeavesAndNotThroughAnOrdinaryOne() {
    putsWait(3_000, 1_000);
    putsWait(2_000, 10_000);
    assertThat(detector.busy()).isTrue();

    putsWait(500, 300);
    assertThat(detector.busy()).isFalse();
  }

  @Test
  void thePutsThatOneStallHeldUpRaiseNoSignal() {
    putsWait(3_000, 100);
    for (int tick = 0; tick < Ticks.PER_SECOND; tick++) {
      pass(Ticks.TICK_MS);
      assertThat(detector.busy()).isFalse();
    }
  }

  @Test
  void oneSlowLinkRaisesItHoweverSeldomItsPutsArriveAmongQuickOnes() {
    ClientSession slow = putFromNewLink(DEADLINE_MS);
    putFromNewLink(DEADLINE_MS);
    for (int put = 0; put < 5; put++) {
      detector.onWait(slow, 1_500, 900, DEADLINE_MS);
      putsWait(5, 900);
      assertThat(detector.busy()).isEqualTo(put > 0);
    }

    putsWait(5, 300);
    assertThat(detector.busy()).isFalse();
  }

  @Test
  void aSlowLinkIsJudgedByItsOwnDeadline() {
    ClientSession slow = putFromNewLink(60_000);
    putFromNewLink(DEADLINE_MS);
    for (int put = 0; put < 20; put++) {
      detector.onWait(slow, 10_000, 900, 60_000);
      putsWait(5, 100);
    }

    assertThat(detector.busy()).isFalse();
  }
}
