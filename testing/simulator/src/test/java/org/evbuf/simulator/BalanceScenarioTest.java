package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** However a node comes by its groups, their ranges must not all reach it at once. */
@Tag("slow")
class BalanceScenarioTest {
  private static final int NODES = 12;
  private static final int GROUPS_PER_NODE = 8;
  private static final long RUN = 7;

  private final Simulation simulation = new Simulation(1, Layout.of(NODES, GROUPS_PER_NODE), null);
  private final Cluster cluster = simulation.cluster();

  @Test
  void aNodeThatWasTakenForDeadGetsGroupsFromAllOverAnOpenRunsGroupList() {
    simulation.form();
    openRun();
    SimNode node = cluster.nodes().get(NODES - 1);
    freezeAndThaw(node);

    assertSpread(node);
  }

  @Test
  void repairsDoNotBunchTheReplicasOfTheNodesThatStayUp() {
    simulation.form();
    openRun();
    cluster.nodes().subList(2, NODES).forEach(this::freezeAndThaw);

    for (SimNode node : cluster.nodes()) {
      long id = node.report().id();
      assertSpread(group -> group.target().contains(id), 3 * GROUPS_PER_NODE);
    }
  }

  private void freezeAndThaw(SimNode node) {
    node.host().program().pause();
    simulation.timeline().runFor(15_000);
    node.host().program().resume();
    simulation.timeline().runFor(30_000);
  }

  @Test
  void aNodeThatReturnsEmptyGetsGroupsFromAllOverAnOpenRunsGroupList() {
    simulation.form();
    openRun();
    SimNode node = cluster.nodes().get(NODES - 1);
    node.cutPower();
    node.disk().wipe();
    node.start();
    simulation.timeline().runFor(30_000);

    assertSpread(node);
  }

  @Test
  void aNodeAddedDuringARunOwnsAndFollowsItsShareOfIt() {
    simulation.form();
    openRun();
    cluster.addNodes(1);
    simulation.timeline().runFor(40_000);

    SimNode added = cluster.nodes().get(NODES);
    ClusterMap map = cluster.map();
    int[] groupList = map.groupListOf(map.run(RUN).orElseThrow());
    long id = added.report().id();
    assertThat(
            Arrays.stream(groupList)
                .filter(group -> cluster.ownerOf(group).orElseThrow().equals(added)))
        .hasSizeBetween(7, 8);
    assertThat(
            Arrays.stream(groupList)
                .filter(group -> map.groups().get(group).target().indexOf(id) == 1))
        .hasSizeBetween(6, 8);
    assertSpread(added);
  }

  @Test
  void theGroupsOfNewNodesAreScatteredOverTheNextGroupList() {
    simulation.form();
    cluster.addNodes(2);
    simulation.timeline().runFor(30_000);
    openRun();

    cluster.nodes().subList(NODES, NODES + 2).forEach(this::assertSpread);
  }

  private void openRun() {
    simulation.insist(() -> simulation.operator().openRun(RUN, RunSettings.of(1)));
  }

  private void assertSpread(SimNode node) {
    long id = node.report().id();
    assertSpread(group -> group.target().get(0) == id, GROUPS_PER_NODE);
    assertSpread(group -> group.target().contains(id), 3 * GROUPS_PER_NODE);
  }

  /** No quarter of a round brings the node more than half of its ranges. */
  private void assertSpread(Predicate<ClusterMap.Group> has, int share) {
    ClusterMap map = cluster.map();
    int[] groupList = map.groupListOf(map.run(RUN).orElseThrow());
    List<Integer> slots =
        IntStream.range(0, groupList.length)
            .filter(slot -> has.test(map.groups().get(groupList[slot])))
            .boxed()
            .toList();
    assertThat(slots).hasSizeBetween(share - 2, share + 2);
    for (int first : slots) {
      assertThat(slots)
          .filteredOn(slot -> Math.floorMod(slot - first, groupList.length) < groupList.length / 4)
          .as("of %s in a list of %d", slots, groupList.length)
          .hasSizeLessThanOrEqualTo(share / 2);
    }
  }
}
