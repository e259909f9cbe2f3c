package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class LargeClusterTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneOfThreeServersOfEightNodesIsLostInABurstAndReturns(boolean empty) {
    Layout large = Layout.large(24, 4);
    Layout layout =
        new Layout(large.shape(), 8, large.segments(), large.sizes(), large.indexBytes());
    List<SimNode> back = new ArrayList<>();

    LargeCluster.Result result =
        LargeCluster.run(
            1,
            layout,
            2_000,
            node -> {
              assertThat(back)
                  .allSatisfy(
                      each -> assertThat(each.replicas().size()).isLessThanOrEqualTo(3 * 4 + 1));
              if (empty) {
                node.disk().wipe();
              }
              node.start();
              back.add(node);
            });

    assertThat(back).hasSize(8);
    assertThat(result.savedEvents()).isEqualTo(2_000);
    assertThat(result.slowestPutMs()).isLessThan(2_000);
    assertThat(result.repairMs()).isLessThan(60_000);
  }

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
