package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.ClusterRoom;
import org.evbuf.protocol.RunRecord;
import org.evbuf.server.raft.Generation;
import org.junit.jupiter.api.Test;

class UnequalNodesTest {
  private static final long MB = 1 << 20;

  @Test
  void aSmallNodeHasItsShareFromTheStart() {
    ModelCluster cluster = formed(6, 1, node -> node == 6 ? 450 * MB : 1300 * MB);

    assertThat(ModelCluster.share(cluster.dataGroups(), 3, 6)).isEqualTo(9);
    assertThat(cluster.shares(cluster.dataGroups(), 3).getMax()).isEqualTo(27);
    assertThat(cluster.shares(cluster.dataGroups(), 1).getMax()).isEqualTo(8);
    assertThat(cluster.dataGroups())
        .as("no replica was moved")
        .extracting(group -> group.members().index())
        .containsOnly(Generation.start(0).index());
  }

  @Test
  void nodesThatDifferALittleAreLaidOutAsEqualOnes() {
    assertThat(formed(60, 1, node -> (1000 + node % 20) * MB).dataGroups())
        .isEqualTo(ModelCluster.formed(60).dataGroups());
  }

  @Test
  void repairDoesNotFloodASmallNodeForBeingTheOnlyEmptyOne() {
    ModelCluster cluster = formed(8, 1, node -> node == 8 ? 100 * MB : 1000 * MB);
    cluster.full.addAll(List.of(1L, 2L, 3L, 4L, 5L, 6L));
    cluster.kill(7L);
    cluster.step();

    assertThat(ModelCluster.share(cluster.dataGroups(), 3, 7)).isZero();
    assertThat(ModelCluster.share(cluster.dataGroups(), 3, 8)).isLessThanOrEqualTo(3);
  }

  @Test
  void anAddedNodeNeverMakesAnOpenRunOrTheNextHoldLess() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      long[] sizes = random.longs(30, 0, 6).map(power -> (64 * MB) << power).toArray();
      int perZone = 1 + seed % 3;
      ModelCluster cluster =
          formed(3 * perZone + random.nextInt(8), perZone, node -> sizes[(int) node]);
      RunRecord run = seed % 2 == 0 ? cluster.open(1) : null;
      for (int added = 0; added < 4; added++) {
        long before =
            heldBytes(cluster, run == null ? cluster.dataGroups() : cluster.groupsOf(run));
        cluster.start();
        cluster.settle();

        List<Group> groups = run == null ? cluster.dataGroups() : cluster.groupsOf(run);
        long best = new ClusterRoom(cluster.liveness.freshReports(), 3).heldBytes(groups.size());
        assertThat(heldBytes(cluster, groups))
            .as("seed %d, node %d", seed, added)
            .isGreaterThanOrEqualTo(before)
            .isBetween(best * 95 / 100, best);
      }
    }
  }

  private static long heldBytes(ModelCluster cluster, List<Group> groups) {
    double groupBytes =
        cluster.up.stream()
            .mapToDouble(
                node ->
                    (double) cluster.usableBytes.applyAsLong(node)
                        / ModelCluster.share(groups, 3, node))
            .min()
            .orElseThrow();
    return Math.round(groupBytes * groups.size());
  }

  private static ModelCluster formed(int nodes, int nodesPerZone, LongUnaryOperator usableBytes) {
    ModelCluster cluster = new ModelCluster(nodes, 3, nodesPerZone);
    cluster.usableBytes = usableBytes;
    IntStream.range(1, nodes).forEach(i -> cluster.start());
    cluster.settle();
    return cluster;
  }
}
