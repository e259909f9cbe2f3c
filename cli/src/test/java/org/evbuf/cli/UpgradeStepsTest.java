package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.junit.jupiter.api.Test;

class UpgradeStepsTest {
  /** Each node is a zone, and shares a group with the next two. */
  private static ClusterMap ring(int size, int out) {
    List<ClusterMap.Node> nodes =
        IntStream.range(0, size)
            .mapToObj(
                i ->
                    new ClusterMap.Node(
                        1 + i,
                        "n" + i + ":1",
                        zone(i),
                        false,
                        false,
                        i == out ? 1 : 0,
                        false,
                        0,
                        0))
            .toList();
    List<ClusterMap.Group> groups =
        IntStream.range(0, size)
            .mapToObj(i -> groupOf(i, List.of(1L + i, 1L + (i + 1) % size, 1L + (i + 2) % size)))
            .toList();
    return new ClusterMap(
        1, 1, new ClusterMap.Shape(size, 3, 1), nodes, groups, List.of(), List.of());
  }

  private static ClusterMap.Group groupOf(int id, List<Long> voters) {
    return new ClusterMap.Group(id, voters, new Membership(1, voters, List.of()), List.of());
  }

  private static String zone(int node) {
    return "z%02d".formatted(node);
  }

  private static List<String> zones(int from, int size) {
    return IntStream.range(from, size).mapToObj(UpgradeStepsTest::zone).toList();
  }

  @Test
  void zonesThatShareNoGroupGoTogetherUpToATenthOfTheNodes() {
    assertThat(UpgradeSteps.next(ring(40, -1), zones(1, 40)))
        .containsExactly("z01", "z04", "z07", "z10");
  }

  @Test
  void aSmallClusterGoesZoneByZone() {
    assertThat(UpgradeSteps.next(ring(9, -1), zones(0, 9))).containsExactly("z00");
  }

  @Test
  void aZoneThatIsOutGoesFirst() {
    assertThat(UpgradeSteps.next(ring(40, 20), zones(0, 40))).containsExactly("z20");
  }
}
