package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.evbuf.client.Admin;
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
  /** The archiver then has the only copy. */
  @Test
  @Timeout(120)
  void anEventOfABlockThatIsInHandIsStillWritten(@TempDir Path folder) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 1);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      client.admin().openRun(1, RunSettings.of(1).withBlockSize(10)).join();
      client.put(1, 0, 0, new byte[1]).join();
      client.claim(ClaimOptions.of(Queue.READY)).join().get(0).keep("").join();
      CountDownLatch taken = new CountDownLatch(1);
      Archiver archiver =
          new Archiver(
              tellingOfLookUps(client, taken),
              ArchiveOptions.of(Events.marked(folder.resolve("out"))).withFileMs(300_000));
      FutureTask<Archiver.Totals> running = new FutureTask<>(archiver::run);
      new Thread(running).start();
      taken.await();
      cluster.formAnew();
      assertThatThrownBy(running::get).hasMessageContaining("WRONG_CLUSTER");
      assertThat(archiver.totals().events()).isEqualTo(1);
    }
  }

  @Test
  @Timeout(120)
  void anArchiverStopsAndNamesBothClusters(@TempDir Path folder) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 1);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      client.admin().openRun(1, RunSettings.of(1)).join();
      client.put(1, 0, 0, new byte[1]).join();
      client.claim(ClaimOptions.of(Queue.READY)).join().get(0).keep("").join();
      Archiver archiver =
          new Archiver(
              client, ArchiveOptions.of(Events.marked(folder.resolve("out"))).withFileMs(1));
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

  /** An archiver looks a run's blocks up once it has an event of that run. */
  private static EvbufClient tellingOfLookUps(EvbufClient client, CountDownLatch lookedUp) {
    Object admin =
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (proxy, method, arguments) -> {
              Object answer = method.invoke(client.admin(), arguments);
              if (method.getName().equals("blockSize")) {
                var unused = ((CompletableFuture<?>) answer).thenRun(lookedUp::countDown);
              }
              return answer;
            });
    return (EvbufClient)
        Proxy.newProxyInstance(
            EvbufClient.class.getClassLoader(),
            new Class<?>[] {EvbufClient.class},
            (proxy, method, arguments) ->
                method.getName().equals("admin") ? admin : method.invoke(client, arguments));
  }
}
