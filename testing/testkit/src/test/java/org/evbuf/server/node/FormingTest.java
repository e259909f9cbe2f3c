package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FormingTest {
  @Test
  void theControllerHasItsCopiesBeforeAnyRunCanOpen(@TempDir Path folder) throws IOException {
    try (LocalCluster cluster = LocalCluster.start(folder, 3)) {
      ClusterMap.Group controller = cluster.node(0).map().groups().get(ClusterMap.CONTROLLER);
      assertThat(controller.members().voters()).hasSize(3);
    }
  }
}
