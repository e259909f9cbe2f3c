package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four nodes hold more than three can. */
@Tag("slow")
class OverfullMovesScenarioTest {
  private static final byte[] FRAGMENT = new byte[4_000];
  private static final int BUSY_PERMILLE = 900;

  private Scenario scenario;

  @Test
  void theTriggerMayRunAgainOnceADrainThatDidNotFitIsUndone() {
    for (long seed = 1; seed <= 6; seed++) {
      fill(seed);
      drainAndUndo();
      assertThat(busy()).isFalse();
    }
  }

  @Test
  void theBufferHasItsRoomBackOnceADrainThatDidNotFitIsUndone() {
    fill(1);
    List<NodeReport> before = scenario.cluster.reports();

    drainAndUndo();

    List<NodeReport> after = scenario.cluster.reports();
    long mostBytes =
        before.stream().mapToLong(each -> each.gauges().storedBytes()).max().orElseThrow();
    assertThat(after).allMatch(report -> report.gauges().storedBytes() <= mostBytes);
    assertThat(fullest(after.subList(0, 3))).isLessThan(fullest(before) + 50);
    // The replicas that left the drained node have left garbage there that isn't worth collecting.
    assertThat(fullestPermille()).isLessThan(BUSY_PERMILLE);
    assertNothingMoves();
  }

  @Test
  void theBufferHasItsRoomBackOnceANodeThatWasAwayHasReturned() {
    fill(1);
    int beforePermille = fullestPermille();
    SimNode away = scenario.cluster.nodes().get(3);

    away.kill();
    scenario.pass(25_000);
    away.start();
    scenario.pass(90_000);

    assertThat(fullestPermille()).isLessThan(beforePermille + 50);
    assertNothingMoves();
  }

  @Test
  void aNodeThatJoinsTakesNoMoreThanItHasRoomFor() {
    fill(1);
    scenario.cluster.sizeNextDisk(scenario.cluster.nodes().get(0).disk().sizeBytes() * 2 / 3);
    scenario.cluster.addNodes(1);
    scenario.pass(90_000);

    assertThat(scenario.cluster.nodes().get(4).report().gauges().fillPermille())
        .isStrictlyBetween(300, BUSY_PERMILLE);
    assertNothingMoves();
  }

  /** One group has most of the bytes, and no more events than the others. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aNodeThatJoinsTakesNoGroupOfLargeEventsThatItHasNoRoomFor(int large) {
    scenario =
        new Scenario(new Simulation(1, Layout.of(3, 1), null), RunSettings.of(1).withRangeWidth(1));
    for (long event = 0; fullestPermille() < 700; event++) {
      byte[] fragment = scenario.groupOf(event) == large ? new byte[16_000] : new byte[1];
      assertThat(scenario.put(event, 0, fragment)).isEqualTo(Answer.SAVED);
      scenario.pass(event % 30 == 0 ? 5_000 : 0);
    }
    scenario.cluster.sizeNextDisk(scenario.cluster.nodes().get(0).disk().sizeBytes() * 2 / 3);
    scenario.cluster.addNodes(1);
    scenario.pass(60_000);

    assertThat(busy()).isFalse();
    assertNothingMoves();
  }

  @Test
  void aLostNodesCopiesGetRoomBeforeNewEventsDo() {
    fill(1);
    scenario.cluster.nodes().get(3).kill();
    scenario.pass(60_000);
    assertThat(busy()).isTrue();
    assertThat(scenario.put(1 << 20, 0, new byte[1])).isEqualTo(Answer.FULL);

    scenario.drain();
    scenario.pass(10_000);
    assertThat(scenario.put(1 << 20, 0, new byte[1])).isEqualTo(Answer.SAVED);
  }

  private void assertNothingMoves() {
    ClusterMap map = scenario.cluster.map();
    assertThat(map.groups()).allMatch(ClusterMap.Group::settled);
    scenario.pass(30_000);
    assertThat(scenario.cluster.map().version()).isEqualTo(map.version());
  }

  private void fill(long seed) {
    scenario =
        new Scenario(
            new Simulation(seed, Layout.of(4, 4), null), RunSettings.of(1).withRangeWidth(1));
    for (long event = 0; fullestPermille() < 820; event++) {
      if (scenario.put(event, 0, FRAGMENT) != Answer.SAVED) {
        throw new IllegalStateException("the buffer is full already");
      }
      scenario.pass(event % 50 == 0 ? 5_000 : 0);
    }
    scenario.pass(10_000);
  }

  private boolean busy() {
    return scenario.await(scenario.worker.unchecked().busy()).busy();
  }

  private void drainAndUndo() {
    long id = scenario.cluster.nodes().get(3).report().id();
    drain(id, true);
    scenario.pass(25_000);
    drain(id, false);
    scenario.pass(90_000);
  }

  private void drain(long id, boolean draining) {
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(id, draining)));
  }

  private int fullestPermille() {
    return fullest(scenario.cluster.reports());
  }

  private static int fullest(List<NodeReport> reports) {
    return reports.stream().mapToInt(report -> report.gauges().fillPermille()).max().orElseThrow();
  }
}
