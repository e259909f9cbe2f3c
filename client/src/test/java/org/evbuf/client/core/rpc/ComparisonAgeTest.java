package org.evbuf.client.core.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ComparisonAgeTest {
  private static final int TIMEOUT_MS = 5_000;

  private final ComparisonAge age = new ComparisonAge();

  private long afterShedding(int fromMs, int toMs) {
    for (int nowMs = fromMs; nowMs <= toMs; nowMs += 500) {
      age.onShed(nowMs);
    }
    return age.ms(TIMEOUT_MS, toMs);
  }

  @Test
  void itFallsWhileTheNodeShedsAndTheNextBurstHasItsFullTimeAgain() {
    assertThat(afterShedding(0, 0)).isEqualTo(3_000);
    assertThat(afterShedding(500, 2_000)).isEqualTo(2_000);
    assertThat(afterShedding(2_500, 60_000)).isEqualTo(500);
    assertThat(age.ms(TIMEOUT_MS, 62_000)).isEqualTo(3_000);
    assertThat(afterShedding(70_000, 70_000)).isEqualTo(3_000);
  }
}
