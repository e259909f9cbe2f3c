package org.evbuf.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.peer.Distances;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoppedGroupsTest {
  /** This node comes first in the map, and the lost ones last. */
  @ParameterizedTest
  @CsvSource({
    "3, 2, 0, true",
    "2, 2, 0, false",
    "2, 3, 0, false",
    "2, 0, 7, true",
    "3, 2, 7, true",
    "2, 2, 7, false",
    "2, 3, 7, false"
  })
  void lostNodesAreNoPartOfTheMajorityThatMustBeReached(
      int reached, int silent, int lost, boolean most) {
    List<ClusterMap.Node> nodes =
        LongStream.rangeClosed(1, reached + silent + lost)
            .mapToObj(id -> new ClusterMap.Node(id, "node-" + id, "zone", false))
            .map(node -> node.id() > reached + silent ? node.declaredLost() : node)
            .toList();
    ClusterMap map =
        new ClusterMap(1, 1, new ClusterMap.Shape(3, 3, 1), nodes, List.of(), List.of(), List.of());
    byte[] hops = new byte[nodes.size()];
    Arrays.fill(hops, reached, hops.length, Distances.UNREACHABLE);
    StoppedGroups stopped = new StoppedGroups(1);

    stopped.hear(2, Optional.of(new Distances(new byte[0], hops)), 0);
    stopped.tick(map, List.of(), 8, 1_000, 0);

    assertThat(stopped.reachesMostNodes()).isEqualTo(most);
  }
}
