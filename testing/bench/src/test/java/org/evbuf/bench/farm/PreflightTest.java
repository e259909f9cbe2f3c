package org.evbuf.bench.farm;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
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
  void weakMachinesAndTheCoordinatorGetLess() {
    assertThat(Preflight.speeds(List.of(800L, 800L, 200L, 800L, 5000L), 500))
        .containsExactly(50, 100, 25, 100, 125);
  }
}
