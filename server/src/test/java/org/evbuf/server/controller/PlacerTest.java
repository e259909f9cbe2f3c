package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.junit.jupiter.api.Test;

class PlacerTest {
  private final ModelCluster cluster = ModelCluster.formed(20);

  @Test
  void groupsAreLaidOutOnlyWhenAllNodesHaveJoined() {
    ModelCluster forming = new ModelCluster(4, 3, 1);
    forming.start();
    forming.start();
    forming.settle();
    assertThat(forming.dataGroups()).isEmpty();

    forming.start();
    forming.settle();
    assertThat(forming.dataGroups()).hasSize(32);
  }

  @Test
  void theControllerHasFiveReplicasFromFiveZonesUp() {
    assertThat(ModelCluster.formed(4).map.groups().get(0).target()).hasSize(3);
    assertThat(ModelCluster.formed(5).map.groups().get(0).target()).hasSize(5);
  }

  @Test
  void nothingMovesWhileANodeIsOnlyQuiet() {
    cluster.open(1);
    cluster.start();
    cluster.step();
    cluster.up.remove(20L);
    cluster.pass(5);
    assertThat(cluster.step().isEmpty()).isTrue();
  }

  @Test
  void aDeadNodesGroupsSpreadOverManyNodes() {
    List<Group> before = cluster.dataGroups();
    cluster.kill(20L);
    List<Group> repaired =
        cluster.step().groups().stream().filter(group -> group.id() > 0).toList();

    assertThat(repaired).hasSize(24).noneMatch(group -> group.target().contains(20L));
    assertThat(repaired.stream().map(group -> group.target().get(2)).distinct())
        .hasSizeGreaterThan(16);
    assertThat(before.stream().filter(group -> group.target().get(0) == 20))
        .extracting(group -> group.target().get(1))
        .doesNotHaveDuplicates();
  }

  @Test
  void aGroupWithoutAMajorityIsLeftAlone() {
    List<Long> target = cluster.map.groups().get(1).target();
    cluster.kill(target.get(0), target.get(1));
    cluster.settle();
    assertThat(cluster.map.groups().get(1).target()).isEqualTo(target);
  }

  @Test
  void aDrainingNodeLosesEveryReplica() {
    cluster.order(new Request.Drain(1, true));
    cluster.settle();
    assertThat(cluster.map.groups()).noneMatch(group -> group.target().contains(1L));
  }

  @Test
  void noTwoReplicasShareAZone() {
    ModelCluster zoned = ModelCluster.formed(16, 3, 4);
    zoned.kill(3L);
    zoned.start();
    zoned.settle();
    for (Group group : zoned.map.groups()) {
      assertThat(group.target())
          .extracting(member -> zoned.map.node(member).orElseThrow().zone())
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aNearlyFullNodeGetsNoMoreReplicas() {
    cluster.full.add(1L);
    cluster.kill(20L);
    cluster.settle();
    assertThat(ModelCluster.share(cluster.dataGroups(), 3, 1)).isEqualTo(24);
  }

  @Test
  void balancingFillsThreeReplicasOfANodeAtATime() {
    cluster.open(1);
    long added = cluster.start().id();
    cluster.step();
    assertThat(cluster.step().groups())
        .filteredOn(group -> !group.settled())
        .hasSize(3)
        .allMatch(group -> group.target().contains(added));
  }

  @Test
  void aNewNodeTakesItsShareOfEveryOpenRunAndOfTheNext() {
    RunRecord first = cluster.open(1);
    cluster.start();
    cluster.settle();
    RunRecord second = cluster.open(2);
    cluster.start();
    cluster.start();
    cluster.settle();

    assertEven(cluster, cluster.groupsOf(first), 1);
    // Only the few newer groups may move for the sake of these.
    assertEven(cluster, cluster.groupsOf(second), 2);
    assertEven(cluster, cluster.dataGroups(), 2);

    cluster.order(new Request.CloseRun(1));
    cluster.settle();
    assertEven(cluster, cluster.groupsOf(second), 1);
  }

  @Test
  void manyNewNodesTakeFromManyOldOnesAtOnce() {
    ModelCluster large = ModelCluster.formed(100);
    RunRecord run = large.open(1);
    IntStream.range(0, 10).forEach(i -> large.start());
    for (int steps = 0; !large.step().isEmpty(); steps++) {
      assertThat(steps).isLessThan(40);
      assertThat(LongStream.rangeClosed(1, 100))
          .allMatch(old -> ModelCluster.share(large.groupsOf(run), 3, old) >= 21);
    }
    assertEven(large, large.groupsOf(run), 1);
  }

  @Test
  void everyPlaceIsEvenAfterAnyChanges() {
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      int replicas = seed % 4 == 0 ? 5 : 3;
      ModelCluster changing = ModelCluster.formed(12 + random.nextInt(30), replicas, 1 + seed % 2);
      RunRecord run = changing.open(1);
      for (int change = 0; change < 4; change++) {
        long node = List.copyOf(changing.up).get(random.nextInt(changing.up.size()));
        switch (random.nextInt(3)) {
          case 0 -> changing.kill(node);
          case 1 -> changing.wipe(node);
          default -> changing.start();
        }
        changing.pass(4);
        changing.settle();
        assertEven(changing, changing.groupsOf(run), 1);
      }
    }
  }

  /** Owners, then with each follower that gets payloads at once, and all replicas. */
  private static void assertEven(ModelCluster cluster, List<Group> groups, int spread) {
    int replicas = cluster.map.shape().replicas();
    for (int members : new int[] {1, 2, replicas / 2 + 1, replicas}) {
      IntSummaryStatistics shares = cluster.shares(groups, members);
      assertThat(shares.getMax() - shares.getMin())
          .as("of the first %d members: %s", members, shares)
          .isLessThanOrEqualTo(spread);
    }
  }
}
