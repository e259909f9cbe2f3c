package org.evbuf.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RationsTest {
  private static final int MB = 1 << 20;

  private final Rations rations = new Rations();

  /** How many megabytes a greedy farm gets while 10 MB of puts a tick each take this long. */
  private int claimedMb(int ticks, long putMs) {
    int claimed = 0;
    for (int put = 0; put < 10 * ticks; put++) {
      rations.onPut(MB, putMs);
      for (int tries = 0; tries < 10 && rations.left(); tries++, claimed++) {
        rations.spend(MB);
      }
      if (put % 10 == 9) {
        rations.tick();
      }
    }
    return claimed;
  }

  @Test
  void workersYieldOnlyWhilePutsAreSlowAndStillOutrunThem() {
    assertThat(claimedMb(10, 5)).isEqualTo(1000);
    claimedMb(1, 200);
    assertThat(claimedMb(10, 200)).isBetween(140, 160);
    claimedMb(1, 5);
    assertThat(claimedMb(10, 5)).isEqualTo(1000);
  }

  @Test
  void disksThatAreAlwaysSlowHoldNobodyBack() {
    assertThat(claimedMb(10, 200)).isEqualTo(1000);
  }
}
