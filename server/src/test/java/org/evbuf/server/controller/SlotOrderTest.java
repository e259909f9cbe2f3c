package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.junit.jupiter.api.Test;

class SlotOrderTest {
  private final SlotOrder slotOrder = new SlotOrder(new ClusterMap.Shape(10, 3, 10));

  @Test
  void theFirstGroupsSitInOrder() {
    assertThat(IntStream.of(1, 26, 51, 76).mapToObj(slotOrder::placeOf))
        .containsExactly(0.0, 0.25, 0.5, 0.75);
  }

  @Test
  void aLaterNodesGroupsSitFarApart() {
    for (int group = 102; group <= 108; group++) {
      assertThat(slotOrder.distance(group, IntStream.range(101, group).boxed().toList()))
          .isGreaterThan(0.08);
    }
  }

  @Test
  void distanceIsToTheNearestAndGoesRoundTheGroupList() {
    assertThat(slotOrder.distance(76, List.of(1, 26))).isEqualTo(0.25);
  }
}
