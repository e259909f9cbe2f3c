package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.MapEdit;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Test;

class NeededDisksTest {
  private final ModelCluster cluster = ModelCluster.formed(3);
  private final NeededDisks disks = cluster.liveness.neededDisks;

  /** Its owner may have promoted the node without the map having heard of it. */
  @Test
  void aGroupIsAskedAboutANodeThatHasLostItsPlaceInTheTarget() {
    Group settled = cluster.map.groups().get(1);
    Group returned = settled.withTarget(List.of(1L, 2L, 4L)).withTarget(settled.target());
    MapEdit edit = MapEdit.of(cluster.map);
    edit.groups().add(returned);
    cluster.commit(edit);
    cluster.changeController();

    assertThat(returned.settled()).isTrue();
    assertThat(cluster.liveness.neededDisks.groupsNeeding(cluster.map, 4, List.of()))
        .containsExactly(returned);
  }

  @Test
  void itIsAskedUntilItsOwnerAndAMajorityHaveReportedWithTheNewerMap() {
    List<Long> voters = cluster.map.groups().get(1).target();
    cluster.pass(1);
    MapEdit edit = MapEdit.of(cluster.map);
    edit.groups().add(cluster.map.groups().get(1).withTarget(List.of(4L)).withTarget(voters));
    cluster.commit(edit);
    assertThat(Planner.plan(cluster.map, cluster.liveness).isEmpty()).isTrue();

    cluster.up.removeAll(voters.subList(1, 3));
    cluster.settle();
    assertThat(disks.groupsNeeding(cluster.map, 4, List.of())).hasSize(1);

    cluster.up.add(voters.get(1));
    cluster.settle();
    assertThat(disks.groupsNeeding(cluster.map, 4, List.of())).isEmpty();
  }

  @Test
  void everyGroupIsAskedWhoseEarlierTargetsMayHaveBeenLost() {
    StoreSizes sizes = StoreSizes.forCapacity(StoreSizes.MIN_CAPACITY_BYTES);
    Store store =
        new Recovery(new ArrayDisk(new byte[8 * sizes.segmentBytes()]), sizes).open(1, () -> 0);
    MapMachine machine = new MapMachine(store.segments());
    machine.adopt(cluster.map);
    machine.salvage(1);
    cluster.map = machine.map();
    assertThat(disks.groupsNeeding(cluster.map, 4, List.of())).isEqualTo(cluster.map.groups());

    cluster.settle();
    assertThat(disks.groupsNeeding(cluster.map, 4, List.of())).isEmpty();
  }

  @Test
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

    assertThat(seven.liveness.neededDisks.groupsNeeding(seven.map, outsider, List.of()))
        .doesNotContain(stopped);
  }

  /** Their last reports are up to a second apart, so one counts as dead before the other. */
  @Test
  void aGroupThatLosesTwoVotersAtOnceNamesNoOtherNode() {
    ModelCluster seven = ModelCluster.formed(7);
    Group stopped = seven.map.groups().get(1);
    seven.up.remove(stopped.target().get(0));
    seven.pass(1);
    seven.up.remove(stopped.target().get(1));
    seven.pass(10);
    seven.settle();

    assertThat(seven.map.groups().get(1)).isEqualTo(stopped);
  }

  @Test
  void anUntrustedDiskIsKeptUntilEachOfItsGroupsHasLatelyDoneWithoutIt() {
    cluster.liveness.distrust(3);
    List<Group> groups = cluster.map.groups();
    assertThat(disks.groupsNeeding(cluster.map, 3, List.of())).isEqualTo(groups);
    groups.stream()
        .skip(1)
        .forEach(group -> disks.onNotNeeded(3, new GroupLosses(group.id(), List.of(), List.of())));
    disks.onNotNeeded(2, new GroupLosses(0, List.of(), List.of()));
    assertThat(disks.groupsNeeding(cluster.map, 3, List.of())).containsExactly(groups.get(0));
    disks.onNotNeeded(3, new GroupLosses(0, List.of(), List.of()));
    assertThat(disks.groupsNeeding(cluster.map, 3, List.of())).isEmpty();
    cluster.pass(4);
    assertThat(disks.groupsNeeding(cluster.map, 3, List.of())).isEqualTo(groups);
  }
}
