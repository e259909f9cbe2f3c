package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.CpuCost;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Puts wait too long, though every group has its majority. */
@Tag("slow")
class StallScenarioTest {
  private static final CpuCost COST = new CpuCost(50, 0.07);

  /** A put that takes longer is not normal service. */
  private static final int NORMAL_MS = 1_000;

  /** On steady machines this burst's longest put takes 0.9 s. */
  @Test
  @ExpectedToFail(
      value = "Groups leave a slowed node too late",
      withExceptions = AssertionError.class)
  void hostsThatTakeCpuAwayDoNotStallAFullBurst() {
    BurstModel model = wideEvents();
    SharedHosts.start(1, model.timeline, model.nodes, COST);
    assertThat(longestPutMs(model, 180)).isLessThan(1_100);
  }

  /** On steady machines this burst's longest put takes 0.6 s. */
  @Test
  @ExpectedToFail(
      value = "A node at half speed is fit, and keeps its groups",
      withExceptions = AssertionError.class)
  void nodesThatLoseHalfTheirCpuDoNotStallABurst() {
    assertThat(
            Stream.of(List.of(0, 4, 8), List.of(1, 5, 6), List.of(2, 3, 7))
                .parallel()
                .map(StallScenarioTest::longestPutMsBeside))
        .allMatch(longestMs -> longestMs < 900);
  }

  private static long longestPutMsBeside(List<Integer> slowed) {
    BurstModel model = wideEvents();
    slowed.forEach(node -> model.nodes.get(node).setCost(COST.times(2)));
    return longestPutMs(model, 150);
  }

  private static BurstModel wideEvents() {
    BurstModel model = new BurstModel(9, RunSettings.of(20).withRangeWidth(4), 8_000, COST);
    model.trigger(75, 2_000);
    return model;
  }

  private static long longestPutMs(BurstModel model, int eventsPerS) {
    return Math.max(
        model.trigger(eventsPerS, 5_000).longestPutMs(),
        model.trigger(eventsPerS / 2, 2_000).longestPutMs());
  }

  /** With quick syncs the same load's longest put takes 0.15 s. */
  @Test
  void threeNodesNearTheirCapacityDoNotCollapseWhenTheirDisksSlow() {
    OverloadModel.Case slowDisks = new OverloadModel.Case(2_000, 8_000, 0.05, 300, false);
    assertThat(OverloadModel.run(1, slowDisks).wholePerS()).isGreaterThan(1_500);
  }

  @Test
  void windowsWidenForSlowSyncs() {
    OverloadModel.Case slowDisks = new OverloadModel.Case(2_000, 8_000, 0.05, 300, false);
    assertThat(OverloadModel.run(1, slowDisks.withRoom()).unsavedPuts()).isZero();
  }

  /** Without the restart, the longest put takes 0.5 s. */
  @Test
  void putsAreNormalTenSecondsAfterARestartOfAll() {
    BurstModel model =
        new BurstModel(9, RunSettings.of(40).withRangeWidth(16), 125, new CpuCost(700, 0.11));
    model.trigger(200, 2_000);
    model.nodes.forEach(SimNode::kill);
    model.trigger(200, 4_000);
    model.nodes.forEach(SimNode::start);
    model.trigger(200, 10_000);
    assertThat(model.trigger(200, 2_000).longestPutMs()).isLessThan(NORMAL_MS);
  }

  /** A cut stands for the slow handshakes of a few readouts. */
  @Test
  void aGroupReturnsToARestartedNodeOnlyOnceEveryReadoutIsConnected() {
    BurstModel model = new BurstModel(3, RunSettings.of(40).withRangeWidth(1), 8, CpuCost.FREE);
    SimNode node = model.nodes.get(0);
    // The first client is the operator.
    List<Host> late = model.simulation.clientHosts().subList(1, 3);
    model.trigger(20, 1_000);
    node.kill();
    model.trigger(20, 3_000);
    Runnable connect =
        model.simulation.network().cut((from, to) -> late.contains(from) && to == node.host());
    node.start();

    long longestMs = 0;
    for (int waitedS = 0; waitedS < 30 && !model.ownsAGroup(node); waitedS++) {
      longestMs = Math.max(longestMs, model.trigger(20, 1_000).longestPutMs());
    }
    longestMs = Math.max(longestMs, model.trigger(20, 1_000).longestPutMs());
    connect.run();
    longestMs = Math.max(longestMs, model.trigger(20, 5_000).longestPutMs());
    assertThat(longestMs).isLessThan(250);
  }
}
