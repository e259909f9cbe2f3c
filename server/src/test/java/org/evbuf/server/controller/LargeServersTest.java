package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.ClusterMap.Group;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A few servers of many nodes, where each server is a zone. */
class LargeServersTest {
  private static final Long[] FIRST_SERVER =
      LongStream.rangeClosed(1, 8).boxed().toArray(Long[]::new);

  @ParameterizedTest
  @CsvSource({"3, 8", "3, 4", "4, 8", "5, 8", "8, 8", "3, 16"})
  void loadIsEvenAndCopiesAreApart(int servers, int nodesEach) {
    ModelCluster cluster = ModelCluster.formed(servers * nodesEach, 3, nodesEach);

    for (int firstMembers = 1; firstMembers <= 3; firstMembers++) {
      assertThat(cluster.shares(cluster.dataGroups(), firstMembers).getMax())
          .isEqualTo(8 * firstMembers);
    }
    assertThat(cluster.map.groups().get(0).target()).hasSize(servers < 5 ? 3 : 5);
    assertApart(cluster);
  }

  @ParameterizedTest
  @CsvSource({"3, 8", "3, 4", "4, 8", "5, 8", "8, 8", "3, 16"})
  void aLostServersGroupsFallEvenlyOnTheOtherNodes(int servers, int nodesEach) {
    ModelCluster cluster = ModelCluster.formed(servers * nodesEach, 3, nodesEach);

    for (int firstMembers = 1; firstMembers <= 2; firstMembers++) {
      int kept = firstMembers;
      Map<Long, Long> counts =
          cluster.dataGroups().stream()
              .flatMap(
                  group -> group.target().stream().filter(node -> node > nodesEach).limit(kept))
              .collect(Collectors.groupingBy(node -> node, Collectors.counting()));
      long even = (long) Math.ceil(8.0 * kept * servers / (servers - 1));
      assertThat(counts.values()).as("first " + kept).allMatch(count -> count <= even + kept - 1);
    }
  }

  @Test
  void aFourthServerTakesItsShareAndThenMakesUpForALostOne() {
    ModelCluster cluster = ModelCluster.formed(24, 3, 8);
    IntStream.range(0, 8).forEach(node -> cluster.start());
    cluster.settle();
    assertNearlyEven(cluster);

    cluster.kill(FIRST_SERVER);
    cluster.settle();
    assertThat(cluster.map.groups()).allMatch(group -> cluster.up.containsAll(group.target()));
    assertNearlyEven(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstNodeOfAServerToReturnIsNotGivenTheOthersGroups(boolean empty) {
    ModelCluster cluster = ModelCluster.formed(24, 3, 8);
    cluster.kill(FIRST_SERVER);
    for (long node : FIRST_SERVER) {
      if (empty) {
        cluster.wipe(node);
      } else {
        cluster.up.add(node);
      }
      cluster.pass(3);
      cluster.settle();
      assertThat(cluster.shares(cluster.dataGroups(), 3).getMax()).isEqualTo(24);
    }

    assertNearlyEven(cluster);
  }

  @Test
  void aNodeThatDoesNotReturnWithItsServerIsRepairedByTheOthers() {
    ModelCluster cluster = ModelCluster.formed(24, 3, 8);
    cluster.kill(FIRST_SERVER);
    cluster.up.addAll(List.of(FIRST_SERVER).subList(1, 8));
    cluster.pass(32);
    cluster.settle();

    assertThat(cluster.map.groups()).allMatch(group -> cluster.up.containsAll(group.target()));
  }

  private static void assertNearlyEven(ModelCluster cluster) {
    for (int firstMembers = 1; firstMembers <= 3; firstMembers++) {
      IntSummaryStatistics shares = cluster.shares(cluster.dataGroups(), firstMembers);
      assertThat(shares.getMax() - shares.getMin()).as("%s", shares).isLessThanOrEqualTo(2);
    }
    assertApart(cluster);
  }

  private static void assertApart(ModelCluster cluster) {
    for (Group group : cluster.map.groups()) {
      assertThat(group.target())
          .extracting(member -> cluster.map.node(member).orElseThrow().zone())
          .doesNotHaveDuplicates();
    }
  }
}
