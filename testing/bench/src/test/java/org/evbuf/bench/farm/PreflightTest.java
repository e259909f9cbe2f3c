package org.evbuf.bench.farm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import org.evbuf.bench.record.Usage;
import org.junit.jupiter.api.Test;

class PreflightTest {
  @Test
  void oneNodeInAHundredMayCountAsDead() {
    Preflight.checkNodes(Map.of(), 3);
    Preflight.checkNodes(Map.of(7, "a is cut off"), 30);
    Preflight.checkNodes(Map.of(7, "a is cut off", 8, "b is too"), 200);
    assertThatThrownBy(() -> Preflight.checkNodes(Map.of(7, "a is cut off", 8, "b is too"), 199))
        .hasMessageContainingAll("doesn't begin", "a is cut off", "b is too");
  }

  @Test
  void threeNodesCanSpareNone() {
    assertThatThrownBy(() -> Preflight.checkNodes(Map.of(1, "a is cut off"), 3))
        .hasMessageContaining("a is cut off");
  }

  @Test
  void aTenthOfTheLoadsMachinesMayBeMissing() {
    Preflight.checkEnough(List.of("a", "b"), 20);
    assertThatThrownBy(() -> Preflight.checkEnough(List.of("a", "b"), 19))
        .hasMessageContaining("a, b");
  }

  @Test
  void aMachineIsSlowerByWhatWasStolenAndByItsProcessor() {
    long usual = speedOf(0, 100);
    assertThat(speedOf(3000, 100)).isCloseTo(usual / 4, withinPercentage(1));
    assertThat(speedOf(0, 200)).isCloseTo(usual / 2, withinPercentage(1));
  }

  private static long speedOf(long stolenMs, long probeUs) {
    long[] counts = new long[Usage.Count.values().length];
    Usage first = new Usage(0, counts.clone(), 0, 0, probeUs);
    counts[Usage.Count.MACHINE_BUSY_MS.ordinal()] = 1000;
    counts[Usage.Count.MACHINE_STOLEN_MS.ordinal()] = stolenMs;
    return Preflight.speedIn(List.of(first, new Usage(1000, counts, 0, 0, probeUs))).orElseThrow();
  }

  @Test
  void weakMachinesAndTheCoordinatorGetLess() {
    assertThat(Preflight.speeds(List.of(800L, 800L, 200L, 800L, 5000L), 500))
        .containsExactly(50, 100, 25, 100, 125);
  }
}
