package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.ClusterStatus.Unheard;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.DroppedPuts;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeRelease;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.SalvageState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DrainCommandTest {
  private static final ClusterMap.Node FIRST = new ClusterMap.Node(1, "b:1", "d", false);
  private static final ClusterMap.Node SECOND = new ClusterMap.Node(2, "b:2", "d", false);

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
  void norIsOneWithDroppedPutsThatTheClusterMayLack() {
    NodeReport dropping = reportWith(new DroppedPuts(3, 1, 0, 0, 0));

    assertThatThrownBy(() -> DrainCommand.requireNothingSetAside(List.of(dropping), Set.of(7L)))
        .hasMessageContaining("don't empty n7: no drain moves the puts");
  }

  @Test
  void norIsOneWhoseGroupsHaveYetToSayWhetherTheyLackThem() {
    UndrainedDisks undecided = disksOf(reportWith(new DroppedPuts(3, 0, 0, 0, 1)));
    assertThat(undecided.awaitReports()).isTrue();
    assertThatThrownBy(undecided::requireNone).hasMessageContaining("don't empty n7");

    UndrainedDisks settled = disksOf(reportWith(new DroppedPuts(3, 0, 0, 0, 0)));
    assertThat(settled.awaitReports()).isFalse();
    settled.requireNone();
  }

  @Test
  void norIsOneThatHasYetToDropTheLogOfAGroupThatItHasLeft() {
    UndrainedDisks disks = disksOf(LossesTest.logging(7, 9, Membership.NONE));

    assertThat(disks.awaitReports()).isTrue();
    assertThatThrownBy(disks::requireNone).hasMessageContaining("don't empty n7");
  }

  private static UndrainedDisks disksOf(NodeReport node) {
    Reply.Heard heard = new Reply.Heard(node, 0);
    ClusterStatus status = new ClusterStatus(LossesTest.mapOf(1), 1, List.of(heard));
    return new UndrainedDisks(status, Set.of("n7"), Set.of());
  }

  private static NodeReport reportWith(DroppedPuts dropped) {
    NodeReport node = LossesTest.outdated(7, 0);
    return new NodeReport(
        node.clusterId(),
        node.id(),
        node.address(),
        node.zone(),
        node.mapVersion(),
        node.gauges(),
        node.counters(),
        List.of(),
        List.of(),
        List.of(),
        node.recent(),
        node.costs(),
        List.of(),
        node.kin(),
        dropped,
        NodeRelease.PLAIN,
        NodeReport.Flow.NONE);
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

  @ParameterizedTest
  @ValueSource(strings = {"b", "b:2", "zone"})
  void norIsOneThatIsShutOutHoweverItIsNamed(String name) {
    ClusterMap map = mapOf(List.of(), FIRST, SECOND.shutOut());
    DrainCommand drain = new DrainCommand();
    drain.words = name.equals("zone") ? List.of() : List.of(name);
    drain.zones = name.equals("zone") ? List.of("d") : List.of();
    var disks =
        new UndrainedDisks(
            new ClusterStatus(map, 1, List.of()), drain.addresses(map), Set.of("b:1", "b:2"));

    assertThatThrownBy(disks::requireNone).hasMessageContaining("don't empty b:2:");
  }

  @Test
  void norOneThatWillNotRejoin() {
    var kept = new Unheard("b:2", ClusterStatus.Cause.UNTRUSTED, SalvageState.DISK_KEPT);
    var status = new ClusterStatus(mapOf(List.of(), FIRST, SECOND), 1, List.of(), List.of(kept));

    assertThatThrownBy(new UndrainedDisks(status, Set.of("b:2"), Set.of("b:2"))::requireNone)
        .hasMessageContaining("don't empty b:2:");
    assertThatNoException()
        .isThrownBy(new UndrainedDisks(status, Set.of("b:1"), Set.of("b:1"))::requireNone);
  }

  @Test
  void aDrainFailsBesideAStoppedNodeThatMayHaveAnotherHistory() {
    var status = new ClusterStatus(mapOf(List.of(), FIRST, SECOND), 1, List.of());

    assertThatThrownBy(new UndrainedDisks(status, Set.of("b:2"), Set.of())::requireNone)
        .hasMessageContaining("don't empty b:2:");
  }

  @Test
  void andBesideALostOneUntilEachIsAccepted() {
    var status = new ClusterStatus(mapOf(List.of(), FIRST.declaredLost(), SECOND), 1, List.of());
    Set<String> both = Set.of("b:1", "b:2");
    var oneAccepted = new UndrainedDisks(status, both, Set.of("b:2"));
    var accepted = new UndrainedDisks(status, both, both);

    assertThatThrownBy(oneAccepted::requireNone)
        .hasMessageContainingAll("don't empty b:1:", "--accept-unseen b:1`");
    assertThat(oneAccepted.awaitReports()).isFalse();
    assertThatNoException().isThrownBy(accepted::requireNone);
    assertThat(accepted.caveat()).contains("leaves out the disk of b:1, b:2,");
  }

  private static ClusterMap mapOf(List<ClusterMap.Group> groups, ClusterMap.Node... nodes) {
    return new ClusterMap(
        1, 1, new ClusterMap.Shape(1, 1, 1), List.of(nodes), groups, List.of(), List.of());
  }
}
