package org.evbuf.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PutDelayTest {
  private final PutDelay delay = new PutDelay();

  @Test
  void oneStallIsNotUsualButALastingDelayIs() {
    periods(10, 10, 10, 10, 900);
    assertThat(delay.usualMs()).isEqualTo(10);
    assertThat(delay.longestMs()).isEqualTo(900);

    periods(80, 80);
    assertThat(delay.usualMs()).isEqualTo(80);
  }

  @Test
  void timeInTheClientSaysNothingOfThisNode() {
    for (int period = 0; period < 5; period++) {
      delay.onPut(10, 2_010, 9_000);
      endPeriod();
    }

    assertThat(delay.usualMs()).isEqualTo(10);
    assertThat(delay.longestMs()).isEqualTo(2_010);
  }

  private void periods(int... tookMs) {
    for (int each : tookMs) {
      delay.onPut(each, each, each);
      endPeriod();
    }
  }

  private void endPeriod() {
    for (int tick = 0; tick < PutDelay.PERIOD_TICKS; tick++) {
      delay.tick();
    }
  }
}
