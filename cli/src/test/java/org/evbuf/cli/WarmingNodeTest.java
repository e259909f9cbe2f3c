package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.node.Wiring;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class WarmingNodeTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** A node that has kept up for 2 s gets its groups back. */
  private static final Duration PAST_A_HANDOVER = Duration.ofSeconds(4);

  @TempDir Path folder;

  @Test
  void aRestartedNodeFollowsAtOnceAndOwnsOnlyWhenWarm() throws IOException {
    try (LocalCluster cluster = LocalCluster.start(folder, 3)) {
      cluster.stop(2);
      cluster.awaitOwners();
      AtomicBoolean warming = new AtomicBoolean(true);
      NodeOptions options =
          NodeOptions.of(cluster.dataFolder(2), NodeOptions.AS_ON_DISK, cluster.address(2));
      try (Node node = Node.start(options, Wiring.DIRECT, warming::get)) {
        await().atMost(PATIENCE).until(() -> followsEveryGroup(node));
        await().during(PAST_A_HANDOVER).atMost(PATIENCE).until(() -> !ownsEvents(node));
        assertThat(node.report().gauges().warming()).isTrue();

        warming.set(false);

        await().atMost(PATIENCE).until(() -> ownsEvents(node));
        assertThat(node.report().gauges().warming()).isFalse();
      }
    }
  }

  private static boolean followsEveryGroup(Node node) {
    return node.report().replicas().stream()
            .filter(replica -> replica.whole() && replica.trust() == NodeReport.Trust.FULL)
            .count()
        == node.map().groups().size();
  }

  private static boolean ownsEvents(Node node) {
    return node.report().replicas().stream()
        .anyMatch(replica -> replica.owner() && replica.group() != ClusterMap.CONTROLLER);
  }
}
