package org.evbuf.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LinkMeterTest {
  @Test
  void aLinkKeepsItsRateWhileOnePacketTakesSeconds() {
    LinkMeter meter = new LinkMeter();
    meter.onData(2_000, 500, 500);
    for (int second = 0; second < 3; second++) {
      meter.nextSecond();
      assertThat(meter.bytesPerS()).isBetween(3_900, 4_000);
    }
  }
}
