package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.ClusterMap.Node;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord.State;
import org.evbuf.protocol.SalvageState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlannerTest {
  private final ModelCluster cluster = ModelCluster.formed(6);

  @Test
  void aNodeThatReportsIsRecorded() {
    Node node = cluster.start();
    assertThat(cluster.step().nodes()).containsExactly(node);
  }

  @Test
  void aShutOutDiskIsGivenUpOnceANewNodeHasItsAddress() {
    MapEdit salvage = MapEdit.of(cluster.map);
    salvage.nodes().addAll(List.of(node(5).shutOut(), node(6).shutOut()));
    cluster.kill(5L, 6L);
    cluster.commit(salvage);

    cluster.wipe(6);
    cluster.pass(4);
    cluster.settle();

    assertThat(cluster.map.nodes())
        .filteredOn(Node::missedSalvage)
        .map(Node::id)
        .containsExactly(5L);
    assertThat(node(6).lost()).isTrue();
  }

  @Test
  void aLateReportOfAnEmptiedNodeDoesNotOustItsSuccessor() {
    NodeReport late = cluster.report(node(6), List.of());
    cluster.wipe(6);
    cluster.pass(4);
    cluster.settle();

    cluster.liveness.hear(late);
    assertThat(Planner.plan(cluster.map, cluster.liveness).groups()).isEmpty();
    assertThat(cluster.step().isEmpty()).isTrue();
  }

  @Test
  void aFormerDiskThatReturnsOustsItsSuccessor() {
    Node successor = cluster.wipe(6);
    cluster.pass(4);
    cluster.settle();

    cluster.up.remove(successor.id());
    cluster.up.add(6L);
    cluster.pass(4);
    cluster.settle();
    assertThat(cluster.map.nodes())
        .extracting(Node::id)
        .contains(6L)
        .doesNotContain(successor.id());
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
        .containsExactly(group.withMembers(newer));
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
  void aDeadNodeIsLookedForUntilItIsDrained() {
    cluster.kill(6L);
    cluster.settle();
    assertThat(node(6).retired()).isFalse();

    cluster.order(new Request.Drain(6, true));
    cluster.settle();
    assertThat(node(6).retired()).isTrue();
  }

  @Test
  void aDrainOutlastsItsNodesAbsence() {
    drainAndStop(6);

    cluster.up.add(6L);
    cluster.settle();

    assertThat(node(6).draining()).isTrue();
    assertThat(node(6).retired()).isFalse();
    assertThat(cluster.map.groups()).noneMatch(group -> group.target().contains(6L));
  }

  @Test
  void aDrainCanBeUndoneWhileItsNodeIsAway() {
    drainAndStop(6);

    cluster.order(new Request.Drain(6, false));
    assertThat(node(6).draining()).isFalse();
    cluster.settle();
    assertThat(node(6).retired()).as("it is missed until it returns").isFalse();
    cluster.up.add(6L);
    cluster.settle();

    assertThat(cluster.map.groups()).anyMatch(group -> group.target().contains(6L));
  }

  @Test
  void anUndoAwaitsNoNodeThatAnEarlierDrainTookAway() {
    drainAndStop(5);
    drainAndStop(6);

    cluster.order(new Request.Drain(List.of(5L, 6L), false));
    cluster.settle();

    assertThat(List.of(node(5), node(6))).noneMatch(node -> node.draining());
    assertThat(node(5).retired()).isTrue();
    assertThat(node(6).retired()).isFalse();
  }

  @Test
  void aDrainOutlastsADiskThatItsNodeGivesUpButNotOneThatAnOperatorReplaces() {
    drainAndStop(5);
    drainAndStop(6);
    cluster.liveness.distrust(5);
    cluster.changeController();

    long rejoined = cluster.rejoin(5).id();
    long replacement = cluster.wipe(6).id();
    cluster.settle();

    assertThat(node(rejoined).draining()).isTrue();
    assertThat(node(replacement).draining()).isFalse();
  }

  @Test
  void copiesThatComeToShareAZoneAreMovedApart() {
    cluster.restartIn(6, "zone-0");
    cluster.restartIn(3, "zone-1");
    cluster.settle();

    assertThat(cluster.map.groups())
        .allSatisfy(
            group ->
                assertThat(group.target())
                    .hasSize(group.id() == ClusterMap.CONTROLLER ? 4 : 3)
                    .map(member -> node(member).zone())
                    .doesNotHaveDuplicates());
  }

  @ParameterizedTest
  @CsvSource({"7, 3, 4", "7, 3, 3", "3, 1, 2", "3, 1, 1"})
  void theControllerShrinksWithItsCluster(int nodes, int replicas, long staying) {
    ModelCluster large = ModelCluster.formed(nodes, replicas, 1);
    List<Long> drained = LongStream.rangeClosed(staying + 1, nodes).boxed().toList();

    large.order(new Request.Drain(drained, true));
    large.settle();

    assertThat(large.map.groups())
        .allSatisfy(
            group ->
                assertThat(group.target())
                    .hasSizeGreaterThanOrEqualTo(replicas)
                    .doesNotContainAnyElementsOf(drained));
  }

  @Test
  void aNewControllerListensForANodeBeforeItIsDeclaredLost() {
    cluster.changeController();
    cluster.up.remove(6L);
    cluster.pass(1);

    assertThat(cluster.order(new Request.DeclareLost(List.of(6L)))).isInstanceOf(Reply.Busy.class);
    assertThat(node(6).lost()).isFalse();

    cluster.pass(3);
    cluster.order(new Request.DeclareLost(List.of(6L)));
    assertThat(node(6).lost()).isTrue();
  }

  /** The map has the voters 1, 2 and 3. Their logs have gone on to 1, 5 and 6. */
  @Test
  void aNodeIsDeclaredLostByItsGroupsLogsAndNotByTheMap() {
    List<Long> former = List.of(1L, 2L, 3L);
    MapEdit edit = MapEdit.of(cluster.map);
    cluster.map.groups().stream()
        .map(group -> new Group(group.id(), former, new Membership(9, former, List.of())))
        .forEach(edit.groups()::add);
    cluster.commit(edit);
    cluster.kill(5L, 6L);
    Membership logged = new Membership(10, List.of(1L, 5L, 6L), List.of());
    List<NodeReport.Replica> replicas =
        List.of(replica(1, false, logged), replica(2, false, logged));
    cluster.liveness.hear(cluster.report(node(1), replicas));
    cluster.liveness.hear(cluster.report(node(2), List.of()));
    cluster.liveness.hear(cluster.report(node(3), List.of()));

    assertThat(cluster.order(new Request.DeclareLost(List.of(6L)))).isInstanceOf(Reply.Busy.class);
    assertThat(node(6).lost()).isFalse();
  }

  @Test
  void aFollowersMembersNeverEnterTheMap() {
    Group group = cluster.map.groups().get(1);
    Membership newer = new Membership(group.members().index() + 1, group.target(), List.of(9L));
    NodeReport report =
        cluster.report(node(group.target().get(1)), List.of(replica(1, false, newer)));
    cluster.liveness.hear(report);

    assertThat(Planner.isNews(cluster.map, report)).isFalse();
    assertThat(Planner.plan(cluster.map, cluster.liveness).isEmpty()).isTrue();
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

  /** A group that waits for it after a reboot needs its record, to have it declared lost. */
  @Test
  void aReplacedIdentityStaysWhileAStoppedGroupMayHaveMadeItAVoter() {
    Node added = cluster.start();
    Group group = cluster.map.groups().get(1);
    MapEdit edit = MapEdit.of(cluster.map);
    edit.nodes().add(added);
    edit.groups().add(group.withTarget(List.of(added.id())).withTarget(group.target()));
    cluster.commit(edit);
    cluster.up.removeAll(group.target().subList(0, 2));
    cluster.wipe(added.id());
    cluster.pass(4);
    cluster.settle();
    assertThat(cluster.map.node(added.id())).isPresent();

    cluster.up.addAll(group.target());
    cluster.settle();
    assertThat(cluster.map.node(added.id())).isEmpty();
  }

  private void drainAndStop(long id) {
    cluster.order(new Request.Drain(id, true));
    cluster.settle();
    cluster.kill(id);
    cluster.settle();
  }

  private Node node(long id) {
    return cluster.map.node(id).orElseThrow();
  }

  private NodeReport ownersReport(Group group, Membership members) {
    return cluster.report(node(group.target().get(0)), List.of(replica(group.id(), true, members)));
  }

  private static NodeReport.Replica replica(int group, boolean owner, Membership members) {
    return new NodeReport.Replica(
        group,
        1,
        1,
        SalvageState.NONE,
        owner,
        true,
        0,
        0,
        0,
        0,
        members,
        3,
        List.of(),
        NodeReport.Trust.FULL,
        List.of(),
        0,
        List.of(),
        false);
  }
}
