package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JudgeChoiceTest {
  @ParameterizedTest
  @ValueSource(ints = {7, 9, 12, 30, 200})
  void noTwoNodesStopTwoOfASlotsGroups(int nodes) {
    ModelCluster cluster = ModelCluster.formed(nodes);
    RunRecord run = open(cluster, 1);

    assertThat(slotsAtRisk(cluster, run)).isZero();
    assertThat(run.judges().packed().length).isLessThan(400);
    assertThat(cluster.map.standInsOf(run)).containsExactlyInAnyOrder(cluster.map.groupListOf(run));
  }

  @Test
  void smallClustersAndSingleReplicasGetNone() {
    assertThat(open(ModelCluster.formed(6), 1).judges()).isEqualTo(Judges.NONE);
    assertThat(open(ModelCluster.formed(12, 1, 1), 1).judges()).isEqualTo(Judges.NONE);
  }

  @Test
  void runsShareTheirJudgesInTheStoredMap() {
    ModelCluster cluster = ModelCluster.formed(30);
    open(cluster, 1);
    long oneRunBytes = cluster.map.runTable().encodedBytes();
    IntStream.rangeClosed(2, 100).forEach(run -> open(cluster, run));

    assertThat(cluster.map.runTable().encodedBytes() - oneRunBytes).isLessThan(400);
    assertThat(ClusterMap.CODEC.decode(ClusterMap.CODEC.encode(cluster.map)).runs())
        .isEqualTo(cluster.map.runs());
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 30})
  void repairAndBalancingKeepASlotsGroupsApart(int nodes) {
    ModelCluster cluster = ModelCluster.formed(nodes);
    RunRecord run = open(cluster, 1);
    for (long node = 8; node < 12; node++) {
      cluster.kill(node);
      cluster.settle();
      cluster.start();
      cluster.settle();
    }
    assertThat(slotsAtRisk(cluster, run)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8, 9})
  void fewNodesPartASlotsGroupsAgainAfterEachRepair(int nodes) {
    ModelCluster cluster = ModelCluster.formed(nodes);
    RunRecord run = open(cluster, 1);
    for (long node = 1; node <= 3L * nodes; node++) {
      cluster.kill(node);
      cluster.settle();
      cluster.start();
      cluster.settle();
      assertThat(slotsAtRisk(cluster, run)).as("after node %d", node).isZero();
    }
  }

  private static RunRecord open(ModelCluster cluster, long run) {
    return ((Reply.Run)
            cluster.order(new Request.OpenRun(run, RunSettings.of(4).withStandIns(true))))
        .run();
  }

  private static long slotsAtRisk(ModelCluster cluster, RunRecord run) {
    List<List<Long>> members =
        IntStream.of(cluster.map.groupListOf(run))
            .mapToObj(group -> cluster.map.groups().get(group).target())
            .toList();
    BiPredicate<Integer, Integer> shareTwo =
        (one, other) -> members.get(one).stream().filter(members.get(other)::contains).count() > 1;
    Judges.Table table = run.judges().unpack(members.size());
    return IntStream.range(0, members.size())
        .filter(
            slot ->
                shareTwo.test(slot, table.standIns()[slot])
                    || shareTwo.test(slot, table.referees()[slot])
                    || shareTwo.test(table.standIns()[slot], table.referees()[slot]))
        .count();
  }
}
