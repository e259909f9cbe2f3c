package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.ClusterMap.Node;
import org.evbuf.protocol.Reply;
import org.junit.jupiter.api.Test;

class RosterTest {
  private final ModelCluster cluster = ModelCluster.formed(3);
  private final Roster roster = cluster.roster;
  private final Node third = cluster.map.node(3).orElseThrow();

  @Test
  void aNodeIsQuietAfterThreeSecondsAndDeadAfterTen() {
    cluster.up.remove(3L);
    cluster.pass(3);
    assertThat(roster.present(third)).isTrue();
    cluster.pass(1);
    assertThat(roster.present(third)).isFalse();
    assertThat(roster.fresh(3)).isNull();
    cluster.pass(6);
    assertThat(roster.dead(third)).isFalse();
    cluster.pass(1);
    assertThat(roster.dead(third)).isTrue();
  }

  @Test
  void theControllersOwnPauseIsNobodysSilence() {
    cluster.pauseController(60);
    assertThat(roster.present(third)).isTrue();
    assertThat(roster.dead(third)).isFalse();
  }

  @Test
  void aNewControllerGivesEveryNodeTimeToFindIt() {
    assertThat(new Roster(() -> 1_000_000).present(third)).isTrue();
  }

  @Test
  void aNewIdentityAtAnAddressEndsTheOldAtOnce() {
    cluster.wipe(3);
    cluster.pass(1);
    assertThat(roster.dead(third)).isTrue();
  }

  @Test
  void anUntrustedDiskIsDeadWhateverItReports() {
    roster.castOut(3);
    cluster.pass(1);
    assertThat(roster.dead(third)).isTrue();
    assertThat(roster.fresh(3)).isNull();
  }

  @Test
  void anUntrustedDiskIsKeptUntilAMajorityHasEverything() {
    roster.castOut(3);
    assertThat(roster.canDoWithout(cluster.map, 3)).isTrue();
    roster.hear(cluster.report(cluster.map.node(2).orElseThrow(), List.of()));
    assertThat(roster.canDoWithout(cluster.map, 3)).isFalse();
  }

  @Test
  void theLastReportOfASilentNodeIsShownWithItsAge() {
    cluster.kill(3L);
    assertThat(roster.reports()).extracting(Reply.Heard::ageMs).containsExactly(0L, 0L, 11_000L);
  }
}
