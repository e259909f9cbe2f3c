package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.NodeRelease;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.wire.Release;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FinalizationTest {
  private static final int OLD = Release.OWN.highestLevel();
  private static final int NEW = OLD + 1;

  private final ModelCluster cluster = ModelCluster.formed(4);

  @BeforeEach
  void aNewClusterReachesTheLevelOfItsReleaseWithoutAnOrder() {
    report(Release.OWN, OLD, 1, 2, 3, 4);
    assertThat(levels()).containsExactly(OLD, OLD);
  }

  private void upgrade(int diskLevel, long... nodes) {
    report(new Release("next", OLD, NEW), diskLevel, nodes);
  }

  private void report(Release release, int diskLevel, long... nodes) {
    for (long node : nodes) {
      cluster.releases.put(node, new NodeRelease(release, diskLevel, List.of()));
    }
    cluster.settle();
  }

  private String refusal() {
    return ((Reply.Refused) cluster.order(new Request.Finalize(NEW))).message();
  }

  private List<Integer> levels() {
    return List.of(cluster.map.level(), cluster.map.nextLevel());
  }

  @Test
  void upgradedNodesKeepTheLevelUntilTheOrder() {
    upgrade(OLD, 1, 2, 3, 4);
    assertThat(levels()).containsExactly(OLD, OLD);
  }

  @Test
  void theOrderIsRefusedWhileANodeIsBehindOrSilent() {
    upgrade(OLD, 1, 2, 3);
    assertThat(refusal()).contains("node-4 runs " + Release.OWN);
    cluster.kill(4L);
    assertThat(refusal()).contains("node-4 doesn't report");
    assertThat(levels()).containsExactly(OLD, OLD);

    cluster.order(new Request.DeclareLost(List.of(4L)));
    assertThat(cluster.order(new Request.Finalize(NEW))).isNull();
    assertThat(levels()).containsExactly(OLD, NEW);
  }

  @Test
  void theLevelFollowsOnlyOnceEveryFileIsMarked() {
    upgrade(OLD, 1, 2, 3, 4);
    cluster.order(new Request.Finalize(NEW));
    upgrade(NEW, 1, 2, 3);
    cluster.changeController();
    cluster.settle();
    assertThat(levels()).containsExactly(OLD, NEW);
    upgrade(NEW, 4);
    assertThat(levels()).containsExactly(NEW, NEW);

    cluster.order(new Request.Finalize(OLD));
    assertThat(levels()).containsExactly(NEW, NEW);
  }

  @Test
  void oneMarkedFileRestoresAnOrderThatTheControllerForgot() {
    upgrade(OLD, 1, 2, 3);
    upgrade(NEW, 4);
    assertThat(levels()).containsExactly(OLD, NEW);
  }
}
