package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An owner freezes in a burst, and its groups move on without a needless step. */
class FailoverScenarioTest {
  @Test
  void aFailoverInABurstWaitsForNoPutAndRepeatsNothing() {
    FailoverModel.Result result = FailoverModel.run(1, 1_300);

    assertThat(result.electedAfterMs()).isLessThan(600);
    assertThat(result.longestPutMs()).isLessThan(2_000);
    assertThat(result.unsavedPuts()).isZero();
    assertThat(result.falseElections()).isZero();
    assertThat(result.rejections()).isZero();
    assertThat(result.bytesToLostNode()).isZero();
    assertThat(result.repeatedPuts()).isZero();
    assertThat(result.lostLeases()).isZero();
  }
}
