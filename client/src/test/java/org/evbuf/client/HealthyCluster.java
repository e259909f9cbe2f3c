package org.evbuf.client;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.evbuf.protocol.Role;
import org.evbuf.testkit.LocalCluster;

/** Three real nodes that a test class shares, and the threads of its clients. */
record HealthyCluster(LocalCluster nodes, ClientThreads threads) implements AutoCloseable {
  static HealthyCluster start(Path folder) throws IOException {
    return new HealthyCluster(LocalCluster.start(folder, 3), new ClientThreads(2));
  }

  EvbufClient connect(Role role) {
    return threads.connect(
        ClientOptions.of(nodes.addresses())
            .withCredentials(nodes.credentials(role))
            .withDeadline(Duration.ofSeconds(30)));
  }

  @Override
  public void close() {
    threads.close();
    nodes.close();
  }
}
