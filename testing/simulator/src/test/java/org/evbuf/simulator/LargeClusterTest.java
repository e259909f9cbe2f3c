package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LargeClusterTest {
  /**
   * The limits are in simulated time, so they count rounds and timeouts, not this machine's speed.
   */
  @Test
  void twoHundredNodesFormOpenARunAndSurviveTheLossOfAMachine() {
    LargeCluster.Result result = LargeCluster.run(1, 200, 1);

    assertThat(result.savedEvents()).isEqualTo(400);
    assertThat(result.formMs()).isLessThan(60_000);
    assertThat(result.openMs()).isLessThan(2_000);
    assertThat(result.slowestPutMs()).isLessThan(2_000);
    assertThat(result.repairMs()).isLessThan(60_000);
  }
}
