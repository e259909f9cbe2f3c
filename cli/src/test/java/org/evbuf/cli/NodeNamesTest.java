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
  void theUndoOfAZoneOrServerAlsoMeansItsNodesThatAreNotBackYet() {
    ClusterMap map =
        mapOf(PRESENT, new ClusterMap.Node(3, "b:2", "d", true).goneAway(), TAKEN_AWAY);
    DrainCommand byZone = new DrainCommand();
    byZone.zones = List.of("d");
    DrainCommand byServer = new DrainCommand();
    byServer.words = List.of("b");

    assertThat(byZone.identities(map)).containsExactlyInAnyOrder(1L, 2L, 3L);
    assertThat(byServer.identities(map)).containsExactlyInAnyOrder(2L, 3L);
  }

  @Test
  void aWaitForAServerPassesOverItsDrainedNode() {
    ClusterMap map = mapOf(PRESENT, TAKEN_AWAY);
    assertThat(List.of("a:1", "b:1", "new:1"))
        .filteredOn(address -> NodeNames.isOutOfService(map, address))
        .containsExactly("a:1");
  }

  @Test
  void aServerMeansItsOwnNodesAndNotItsRacks() {
    ClusterMap map =
        mapOf(
            PRESENT,
            new ClusterMap.Node(3, "b:2", "d", false),
            new ClusterMap.Node(4, "c:1", "d", false));

    assertThat(NodeNames.of(map, List.of("b"))).containsExactly("b:1", "b:2");
    assertThat(NodeNames.of(map, List.of("b:2,c"))).containsExactly("b:2", "c:1");
  }

  @Test
  void aHostInSeveralZonesIsNoServer() {
    ClusterMap map = mapOf(PRESENT, new ClusterMap.Node(3, "b:2", "e", false));

    assertThat(NodeNames.of(map, List.of("b", "e"))).containsExactly("b", "b:2");
  }

  @Test
  void toDeclareAnAddressLostMeansTheShutOutDiskThatWasMovedThere() {
    ClusterMap.Node moved = new ClusterMap.Node(1, "a:1", "d", false).shutOut();
    ClusterMap.Node lost = new ClusterMap.Node(2, "a:1", "d", false).declaredLost();

    assertThat(DeclareLostCommand.meant(List.of(moved, lost))).isEqualTo(moved);
  }

  private static ClusterMap mapOf(ClusterMap.Node... nodes) {
    return new ClusterMap(
        1, 1, new ClusterMap.Shape(1, 1, 1), List.of(nodes), List.of(), List.of(), List.of());
  }
}
