package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class NewClusterTest {
  @Test
  @Timeout(120)
  void anArchiverStopsAndNamesBothClusters(@TempDir Path folder) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 1);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      client.admin().openRun(1, RunSettings.of(1)).join();
      client.put(1, 0, 0, new byte[1]).join();
      client.claim(ClaimOptions.of(Queue.READY)).join().get(0).keep("").join();
      Archiver archiver =
          new Archiver(client, ArchiveOptions.of(folder.resolve("out")).withFileMs(1));
      FutureTask<Archiver.Totals> running = new FutureTask<>(archiver::run);
      new Thread(running).start();
      while (client.admin().ledger(1).join().held() > 0) {
        Thread.sleep(20);
      }
      String former = ClusterMap.nameOf(cluster.node(0).map().clusterId());

      cluster.formAnew();

      String current = ClusterMap.nameOf(cluster.node(0).map().clusterId());
      assertThatThrownBy(running::get).hasMessageContainingAll("WRONG_CLUSTER", former, current);
      assertThat(archiver.totals().events()).isEqualTo(1);
    }
  }
}
