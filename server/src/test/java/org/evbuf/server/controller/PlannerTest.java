package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.ClusterMap.Node;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord.State;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private final ModelCluster cluster = ModelCluster.formed(6);

  @Test
  void aNodeThatReportsIsRecorded() {
    Node node = cluster.start();
    assertThat(cluster.step().nodes()).containsExactly(node);
  }

  @Test
  void aReportDoesNotEndADrain() {
    cluster.order(new Request.Drain(6, true));
    cluster.settle();
    assertThat(cluster.map.node(6).orElseThrow().draining()).isTrue();
  }

  @Test
  void onlyANewerMembershipIsNewsAndIsRecorded() {
    Group group = cluster.map.groups().get(1);
    Membership older = new Membership(group.members().index() - 1, group.target(), List.of(9L));
    Membership newer = new Membership(group.members().index() + 1, group.target(), List.of(9L));

    assertThat(Planner.isNews(cluster.map, ownersReport(group, older))).isFalse();
    cluster.liveness.hear(ownersReport(group, older));
    assertThat(Planner.plan(cluster.map, cluster.liveness).isEmpty()).isTrue();

    assertThat(Planner.isNews(cluster.map, ownersReport(group, newer))).isTrue();
    cluster.liveness.hear(ownersReport(group, newer));
    assertThat(Planner.plan(cluster.map, cluster.liveness).groups())
        .containsExactly(new Group(1, group.target(), newer));
  }

  @Test
  void aRunIsClosedOnlyWhenEveryGroupOfItsGroupListHasClosedIt() {
    cluster.open(1);
    cluster.kill(5L, 6L);
    cluster.order(new Request.CloseRun(1));
    cluster.settle();
    assertThat(cluster.map.run(1).orElseThrow().state()).isEqualTo(State.CLOSING);

    cluster.up.add(5L);
    cluster.settle();
    assertThat(cluster.map.run(1).orElseThrow().state()).isEqualTo(State.CLOSED);
  }

  @Test
  void aDeadNodeStaysInTheMapUntilItIsDrained() {
    cluster.kill(6L);
    cluster.settle();
    assertThat(cluster.map.node(6)).isPresent();

    cluster.order(new Request.Drain(6, true));
    cluster.settle();
    assertThat(cluster.map.node(6)).isEmpty();
  }

  @Test
  void aReplacedIdentityGoesOnceNoGroupNamesIt() {
    cluster.wipe(6);
    cluster.pass(4);
    cluster.step();
    assertThat(cluster.map.node(6)).isPresent();

    cluster.settle();
    assertThat(cluster.map.node(6)).isEmpty();
  }

  private NodeReport ownersReport(Group group, Membership members) {
    return cluster.report(
        cluster.map.node(group.target().get(0)).orElseThrow(),
        List.of(
            new NodeReport.Replica(
                group.id(),
                1,
                1,
                true,
                true,
                true,
                0,
                0,
                members,
                3,
                List.of(),
                NodeReport.Trust.FULL,
                List.of())));
  }
}
