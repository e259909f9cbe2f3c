package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Counts and simulated times, which don't depend on the machine. */
@Tag("slow")
class FarmModelTest {
  @Test
  void aFarmThatKeepsUpSendsUnderHalfARequestAnEvent() {
    FarmModel.Result result = FarmModel.run(1, 8, new FarmModel.Farm(200, 4, 32, 250, 0, 0));
    assertThat(result.requests().get("ALL")).isLessThan(64);
    assertThat(result.requests().get("Claim")).isLessThan(16);
    assertThat(result.waitP99Ms()).isLessThan(100);
  }

  @Test
  void aFewWorkersTakeABacklogInOrder() {
    FarmModel.Result result = FarmModel.run(1, 24, new FarmModel.Farm(25, 0.5, 32, 250, 0, 10_000));
    assertThat(result.orderP99Ms()).isLessThan(2_000);
    assertThat(result.drain()).isGreaterThan(1.4);
    assertThat(result.busiestOverMean()).isLessThan(2);
  }
}
