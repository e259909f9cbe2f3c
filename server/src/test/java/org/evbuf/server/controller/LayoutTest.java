package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap.Node;
import org.junit.jupiter.api.Test;

class LayoutTest {
  private static final int NODES = 60;

  private final Layout layout = layoutOf(1);

  @Test
  void aNodeSharesGroupsWithSixteenOthers() {
    assertThat(
            groupsOf(layout).filter(group -> group.contains(0L)).flatMap(List::stream).distinct())
        .hasSize(1 + 16);
  }

  @Test
  void everyNodeHasEachPlaceEquallyOften() {
    for (int place = 0; place < 3; place++) {
      int at = place;
      assertThat(
              groupsOf(layout)
                  .collect(Collectors.groupingBy(group -> group.get(at), Collectors.counting()))
                  .values())
          .hasSize(NODES)
          .containsOnly(8L);
    }
  }

  @Test
  void eachGroupOfAnOwnerHasAnotherSuccessor() {
    assertThat(groupsOf(layout).map(group -> group.subList(0, 2))).doesNotHaveDuplicates();
  }

  @Test
  void membersAreInDifferentZones() {
    assertThat(groupsOf(layoutOf(20)))
        .allSatisfy(
            group -> assertThat(group).extracting(node -> node / 20).doesNotHaveDuplicates());
  }

  @Test
  void zonesWithConsecutiveNamesShareNoGroup() {
    Layout named =
        new Layout(
            LongStream.range(0, NODES)
                .mapToObj(id -> new Node(id, "node-" + id, "host-%02d".formatted(id), false))
                .toList());

    assertThat(groupsOf(named))
        .allSatisfy(group -> assertThat(group).noneMatch(node -> group.contains(node + 1)));
  }

  @Test
  void neighboursDoNotGetConsecutiveRanges() {
    List<Integer> order = layout.placementOrder();
    assertThat(order).hasSize(NODES).doesNotHaveDuplicates();
    for (int i = 1; i < NODES; i++) {
      assertThat(Math.floorMod(order.get(i) - order.get(i - 1), NODES)).isBetween(5, NODES - 5);
    }
  }

  private static Layout layoutOf(int nodesPerZone) {
    return new Layout(
        LongStream.range(0, NODES)
            .mapToObj(id -> new Node(id, "node-" + id, "zone-" + id / nodesPerZone, false))
            .toList());
  }

  private static Stream<List<Long>> groupsOf(Layout layout) {
    return IntStream.range(0, 8 * NODES).mapToObj(i -> layout.members(i % NODES, i / NODES, 3));
  }
}
