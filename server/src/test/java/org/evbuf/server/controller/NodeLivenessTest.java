package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.ClusterMap.Node;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.Reply;
import org.junit.jupiter.api.Test;

class NodeLivenessTest {
  private final ModelCluster cluster = ModelCluster.formed(3);
  private final NodeLiveness liveness = cluster.liveness;
  private final Node third = cluster.map.node(3).orElseThrow();

  @Test
  void aNodeIsQuietAfterThreeSecondsAndDeadAfterTen() {
    cluster.up.remove(3L);
    cluster.pass(3);
    assertThat(liveness.present(third)).isTrue();
    cluster.pass(1);
    assertThat(liveness.present(third)).isFalse();
    assertThat(liveness.fresh(3)).isNull();
    cluster.pass(6);
    assertThat(liveness.dead(third)).isFalse();
    cluster.pass(1);
    assertThat(liveness.dead(third)).isTrue();
  }

  @Test
  void theControllersOwnPauseIsNobodysSilence() {
    cluster.pauseController(60);
    assertThat(liveness.present(third)).isTrue();
    assertThat(liveness.dead(third)).isFalse();
  }

  @Test
  void aNewControllerGivesEveryNodeTimeToFindIt() {
    assertThat(new NodeLiveness(() -> 1_000_000).present(third)).isTrue();
  }

  @Test
  void aNewIdentityAtAnAddressEndsTheOldAtOnce() {
    cluster.wipe(3);
    cluster.pass(1);
    assertThat(liveness.dead(third)).isTrue();
  }

  @Test
  void anUntrustedDiskIsDeadWhateverItReports() {
    liveness.distrust(3);
    cluster.pass(1);
    assertThat(liveness.dead(third)).isTrue();
    assertThat(liveness.fresh(3)).isNull();
  }

  /** It restarted before it had emptied its disk, and found no fault with it this time. */
  @Test
  void aNodeThatReportsAndNoLongerAsksToRejoinIsTrustedAgain() {
    liveness.distrust(3);
    cluster.pass(5);
    assertThat(liveness.dead(third)).isFalse();
    assertThat(liveness.fresh(3)).isNotNull();
  }

  /** Its owner may have promoted the node without the map having heard of it. */
  @Test
  void aGroupIsAskedAboutANodeThatHasLostItsPlaceInTheTarget() {
    Group settled = cluster.map.groups().get(1);
    Group moving = new Group(1, List.of(1L, 2L, 5L), settled.members());
    MapEdit edit = MapEdit.of(cluster.map);
    edit.groups().add(moving);

    assertThat(liveness.groupsNeeding(edit.applyTo(cluster.map), 4)).containsExactly(moving);
    assertThat(liveness.groupsNeeding(cluster.map, 4)).containsExactly(settled);
  }

  @Test
  void aNewControllerAsksEveryGroupThatItHasNotHeardFrom() {
    assertThat(new NodeLiveness(() -> 1_000_000).groupsNeeding(cluster.map, 4))
        .isEqualTo(cluster.map.groups());
  }

  @Test
  void anUntrustedDiskIsKeptUntilEachOfItsGroupsHasLatelyDoneWithoutIt() {
    liveness.distrust(3);
    List<Group> groups = cluster.map.groups();
    assertThat(liveness.groupsNeeding(cluster.map, 3)).isEqualTo(groups);
    groups.stream().skip(1).forEach(group -> liveness.onNotNeeded(group.id(), 3));
    liveness.onNotNeeded(0, 2);
    assertThat(liveness.groupsNeeding(cluster.map, 3)).containsExactly(groups.get(0));
    liveness.onNotNeeded(0, 3);
    assertThat(liveness.groupsNeeding(cluster.map, 3)).isEmpty();
    cluster.pass(4);
    assertThat(liveness.groupsNeeding(cluster.map, 3)).isEqualTo(groups);
  }

  @Test
  void theLastReportOfASilentNodeIsShownWithItsAge() {
    cluster.kill(3L);
    assertThat(liveness.reports()).extracting(Reply.Heard::ageMs).containsExactly(0L, 0L, 11_000L);
  }
}
