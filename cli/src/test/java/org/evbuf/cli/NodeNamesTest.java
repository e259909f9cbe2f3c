package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.junit.jupiter.api.Test;

class NodeNamesTest {
  private static final ClusterMap.Node TAKEN_AWAY =
      new ClusterMap.Node(1, "a:1", "d", true, false, 0, true);
  private static final ClusterMap.Node PRESENT = new ClusterMap.Node(2, "b:1", "d", false);

  @Test
  void aZoneMeansANodeThatWasTakenAwayOnlyIfItHasNoOther() {
    assertThat(NodeNames.inZone(mapOf(TAKEN_AWAY, PRESENT), "d")).containsExactly(PRESENT);
    assertThat(NodeNames.inZone(mapOf(TAKEN_AWAY), "d")).containsExactly(TAKEN_AWAY);
  }

  private static ClusterMap mapOf(ClusterMap.Node... nodes) {
    return new ClusterMap(
        1, 1, new ClusterMap.Shape(1, 1, 1), List.of(nodes), List.of(), List.of(), List.of());
  }
}
