package org.evbuf.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignNodeTest {
  @Test
  void aNodeThatWentToAnotherClusterIsOnlyDown(@TempDir Path folder) throws IOException {
    try (LocalCluster cluster = LocalCluster.start(folder, 3);
        EvbufClient client = connect(String.join(",", cluster.addresses()))) {
      client.admin().openRun(1, RunSettings.of(1).withRangeWidth(1)).join();
      String address = cluster.address(0);
      cluster.stop(0);
      NodeOptions alone =
          NodeOptions.of(folder.resolve("alone"), StoreSizes.MIN_CAPACITY_BYTES, address);
      try (Node foreign = Node.start(alone);
          EvbufClient itsOperator = connect(address)) {
        itsOperator.admin().form(address, new ClusterMap.Shape(1, 1, 1)).join();
        assertThat(foreign.map().clusterId()).isNotEqualTo(cluster.node(1).map().clusterId());
        for (int event = 0; event < 24; event++) {
          assertThat(client.put(1, event, 0, new byte[1]).join().answer()).isEqualTo(Answer.SAVED);
          assertThat(client.get(1, event, 0).join()).isPresent();
        }
      }
    }
  }

  private static EvbufClient connect(String seeds) {
    return EvbufClient.connect(ClientOptions.of(seeds).withDeadline(Duration.ofSeconds(30)));
  }
}
