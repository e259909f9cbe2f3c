package org.evbuf.server.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.server.support.ByteLimits;
import org.junit.jupiter.api.Test;

class SpeedMeterTest {
  private final SpeedMeter speed = new SpeedMeter(ByteLimits.DEFAULT);

  @Test
  void aSlowMachineShowsAfterAFewRanges() {
    readRanges(20, 10);
    assertThat(speed.rangeMs()).isEqualTo(10);

    readRanges(8, 30);
    assertThat(speed.rangeMs()).isBetween(20, 30);
  }

  @Test
  void onePauseDoesNotPassForASlowMachine() {
    readRanges(20, 10);
    readRanges(1, 5_000);

    assertThat(speed.rangeMs()).isLessThan(13);
  }

  private void readRanges(int ranges, int eachMs) {
    for (int range = 0; range < ranges; range++) {
      for (int put = 0; put < 400; put++) {
        speed.onPut(26_000);
      }
      speed.onPutsRead(eachMs);
    }
  }
}
