package org.evbuf.server.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FillWarningTest {
  private final FillWarning warning = new FillWarning();
  private int permille = 600;
  private long nowMs;

  /** Returns whether it warns afterwards. */
  private boolean grow(int ticks, int permillePerTick) {
    for (int i = 0; i < ticks; i++) {
      permille += permillePerTick;
      nowMs += 25;
      warning.update(permille, permille, 0, 0, nowMs);
    }
    return warning.raised();
  }

  @Test
  void aTriggerThatResumesNearTheTopIsWarnedAtOnce() {
    assertThat(grow(30, 7)).isTrue();
    assertThat(grow(30, 0)).isFalse();
    assertThat(grow(1, 7)).isTrue();
  }

  @Test
  void anOldBurstIsNotHeldAgainstSlowGrowth() {
    assertThat(grow(30, 7)).isTrue();
    assertThat(grow(130, 0)).isFalse();
    assertThat(grow(10, 1)).isFalse();
  }
}
