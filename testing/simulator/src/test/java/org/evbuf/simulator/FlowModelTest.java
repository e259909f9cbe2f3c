package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FlowModelTest {
  @Test
  void slowMachinesHoldUpNoBurstThoughCommitsAreSlow() {
    FlowModel.Result result = FlowModel.run(1, FlowModel.Case.SLOW_MACHINES);

    assertThat(result.putP99Ms()).isLessThan(1_500);
    assertThat(result.unsavedPuts()).isZero();
    assertThat(result.elections()).isZero();
  }

  @Test
  void aFarmThatStartsOnABacklogHoldsUpNoBurstAndCatchesUp() {
    FlowModel.Result result = FlowModel.run(1, FlowModel.Case.LATE_FARM);

    assertThat(result.longestPutMs()).isLessThan(1_500);
    assertThat(result.unsavedPuts()).isZero();
    assertThat(result.unclaimedEvents()).isZero();
    assertThat(result.lostLeases()).isZero();
  }
}
