package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.MapEdit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class NeededDisksTest {
  private final ModelCluster cluster = ModelCluster.formed(3);
  private final NeededDisks disks = cluster.liveness.neededDisks;

  /** Its owner may have promoted the node without the map having heard of it. */
  @Test
  void aGroupIsAskedAboutANodeThatHasLostItsPlaceInTheTarget() {
    Group settled = cluster.map.groups().get(1);
    Group moving = new Group(1, List.of(1L, 2L, 5L), settled.members());
    MapEdit edit = MapEdit.of(cluster.map);
    edit.groups().add(moving);

    assertThat(disks.groupsNeeding(edit.applyTo(cluster.map), 4)).containsExactly(moving);
    assertThat(disks.groupsNeeding(cluster.map, 4)).containsExactly(settled);
  }

  @Test
  void aNewControllerAsksEveryGroupThatItHasNotHeardFrom() {
    assertThat(new NodeLiveness(() -> 1_000_000).neededDisks.groupsNeeding(cluster.map, 4))
        .isEqualTo(cluster.map.groups());
  }

  @Test
  @ExpectedToFail(
      value = "only an owner's report shows that the node never became a voter",
      withExceptions = AssertionError.class)
  void aStoppedGroupThatNeverHadTheNodeDoesNotHoldItsDisk() {
    ModelCluster seven = ModelCluster.formed(7);
    Group stopped = seven.map.groups().get(1);
    long outsider =
        seven.up.stream()
            .filter(node -> !stopped.target().contains(node))
            .findFirst()
            .orElseThrow();
    seven.up.removeAll(stopped.target().subList(0, 2));
    seven.changeController();
    seven.pass(11);

    assertThat(seven.liveness.neededDisks.groupsNeeding(seven.map, outsider))
        .doesNotContain(stopped);
  }

  @Test
  void anUntrustedDiskIsKeptUntilEachOfItsGroupsHasLatelyDoneWithoutIt() {
    cluster.liveness.distrust(3);
    List<Group> groups = cluster.map.groups();
    assertThat(disks.groupsNeeding(cluster.map, 3)).isEqualTo(groups);
    groups.stream().skip(1).forEach(group -> disks.onNotNeeded(group.id(), 3));
    disks.onNotNeeded(0, 2);
    assertThat(disks.groupsNeeding(cluster.map, 3)).containsExactly(groups.get(0));
    disks.onNotNeeded(0, 3);
    assertThat(disks.groupsNeeding(cluster.map, 3)).isEmpty();
    cluster.pass(4);
    assertThat(disks.groupsNeeding(cluster.map, 3)).isEqualTo(groups);
  }
}
