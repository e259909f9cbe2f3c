package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.AwaitedNodes;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState;
import org.junit.jupiter.api.Test;

/** The reports of a simulated cluster, with one follower's changed to say that it waits. */
class AwaitedNodesTest {
  private final Scenario scenario = new Scenario(3, RunSettings.of(1));

  @Test
  void anOwnerHidesAWaitOnlyIfItHasAMajorityWithoutTheWaitingVoter() {
    scenario.save(0);
    scenario.pass(5_000);
    NodeReport owner = scenario.ownerOf(0).report();
    NodeReport witness = scenario.followersOf(0).get(0).report();
    NodeReport waiting = awaiting(scenario.followersOf(0).get(1).report(), witness.id());
    ClusterMap map = scenario.cluster.map();

    assertThat(AwaitedNodes.of(map, List.of(owner, waiting, witness))).isEmpty();
    assertThat(AwaitedNodes.of(map, List.of(owner, waiting)))
        .map(ClusterMap.Node::id)
        .containsExactly(witness.id());
  }

  private NodeReport awaiting(NodeReport node, long witness) {
    List<NodeReport.Replica> replicas =
        node.replicas().stream()
            .map(each -> each.group() == scenario.groupOf(0) ? awaiting(each, witness) : each)
            .toList();
    return new NodeReport(
        node.clusterId(),
        node.id(),
        node.address(),
        node.zone(),
        node.mapVersion(),
        node.gauges(),
        node.counters(),
        replicas,
        node.runs(),
        node.changingOwner(),
        node.recent(),
        node.costs(),
        node.forgotten(),
        NodeReport.Kin.NONE);
  }

  private static NodeReport.Replica awaiting(NodeReport.Replica replica, long witness) {
    return new NodeReport.Replica(
        replica.group(),
        replica.term(),
        replica.lastIndex(),
        SalvageState.NONE,
        false,
        true,
        0,
        0,
        0,
        0,
        replica.members(),
        0,
        List.of(),
        NodeReport.Trust.WAITING,
        List.of(witness),
        0,
        List.of(),
        false);
  }
}
