package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.Reply;
import org.junit.jupiter.api.Test;

class DrainCommandTest {
  @Test
  void aNodeIsNotEmptyWhileALogNamesItThoughTheMapDoesNot() {
    ClusterMap map = LossesTest.mapOf(1);
    Membership promoted = new Membership(8, List.of(1L, 2L, 3L, 4L, 5L, 6L), List.of(), 5, 6);
    Reply.Heard heard = new Reply.Heard(LossesTest.logging(1, 9, promoted), 0);
    ClusterStatus status = new ClusterStatus(map, 1, List.of(heard));

    assertThat(DrainCommand.replicasLeft(status, Set.of(6L))).isEqualTo(1);
    assertThat(DrainCommand.replicasLeft(status, Set.of(7L))).isZero();
  }

  @Test
  void norIsOneWithEventsSetAsideThatHasSinceFallenSilent() {
    Reply.Heard heard = new Reply.Heard(LossesTest.outdated(7, 0), 10_000);
    ClusterStatus status = new ClusterStatus(LossesTest.mapOf(1), 1, List.of(heard));

    assertThatThrownBy(() -> DrainCommand.replicasLeft(status, Set.of(7L)))
        .hasMessageContaining("don't empty n7");
  }

  @Test
  void norIsOneThatKeepsTheFirstOfTwoHistories() {
    Reply.Heard heard = new Reply.Heard(LossesTest.diverged(7), 0);
    ClusterStatus status = new ClusterStatus(LossesTest.mapOf(1), 1, List.of(heard));

    assertThatThrownBy(() -> DrainCommand.replicasLeft(status, Set.of(7L)))
        .hasMessageContaining("don't empty n7");
  }
}
