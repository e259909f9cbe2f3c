package org.evbuf.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PutDelayTest {
  private final PutDelay delay = new PutDelay();

  @Test
  void waitsBeforeASpareWasChosenDoNotExcuseTheNextLateDisk() {
    delay.onPut(75, 0);
    delay.tick();

    assertThat(delay.usualMs()).isEqualTo(75);
    assertThat(delay.withChosenFollowersMs()).isZero();
  }

  @Test
  void waitsThatASpareDidNotEndCount() {
    delay.onPut(300, 200);
    delay.onPut(100, 20_000);
    delay.tick();

    assertThat(delay.withChosenFollowersMs()).isEqualTo(150);
  }
}
