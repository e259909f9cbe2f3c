package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Counts and simulated times, which don't depend on the machine. */
class OverloadModelTest {
  @Test
  void atTwiceTheCapacityWholeEventsAreSavedAndFinishedAtNearlyTheFullRate() {
    OverloadModel.Result result = OverloadModel.run(1, OverloadModel.CASES.get("twice"));
    assertThat(result.unsavedPuts()).isPositive();
    assertThat(result.inWholePercent()).isGreaterThan(85);
    assertThat(result.wholePerS()).isGreaterThan(1_700);
    assertThat(result.finishedPerS()).isGreaterThan(1_600);
  }
}
