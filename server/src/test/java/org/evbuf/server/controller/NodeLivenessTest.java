package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.ClusterMap.Node;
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
    assertThat(new NodeLiveness(() -> 1_000_000, () -> 0).present(third)).isTrue();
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

  @Test
  void theLastReportOfASilentNodeIsShownWithItsAge() {
    cluster.kill(3L);
    assertThat(liveness.reports()).extracting(Reply.Heard::ageMs).containsExactly(0L, 0L, 11_000L);
  }
}
