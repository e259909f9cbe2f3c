package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.jhdf.HdfFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shares, head starts and partial streams on real processes, of which one is killed. */
class SeveralRunsIT {
  private static final byte[] FRAGMENT = new byte[100_000];

  @TempDir Path folder;

  @Test
  void aWaitingRunHoldsUpNeitherThePutsNorTheClaimsOfAnExpressRun() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 3");
        EvbufClient client = cluster.connect()) {
      cluster.evbuf("run open 1 --subdetectors 1 --max-fill 20%").ok();
      cluster.evbuf("run open 2 --subdetectors 1 --head-start 1h").ok();
      long event = 0;
      while (client.put(1, event, 0, FRAGMENT).join().answer() != Answer.FULL) {
        event++;
      }
      cluster.kill(0);

      assertThat(cluster.evbuf("busy --run 1").out()).contains("busy (share)");
      assertThat(client.busy(2).join().fillPermille()).isBetween(190, 500);
      await().atMost(Shell.PATIENCE).until(() -> client.put(2, 0, 0, FRAGMENT).join().saved());
      assertThat(claim(client).run()).isEqualTo(2);
      assertThat(cluster.evbuf("run show 1").out()).contains("share of the buffer is 20%");
      assertThat(cluster.evbuf("status").out()).contains("run 1 is told to pause");

      cluster.evbuf("run change 1 --max-fill 60%").ok();
      cluster.evbuf("busy --run 1 --until clear --wait 1m").ok();
    }
  }

  @Test
  void eachFileHasOnlyWhatItsStreamNeeds() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 3");
        EvbufClient client = cluster.connect()) {
      assertThat(cluster.evbuf("run open 1 --subdetectors 3 --stream calib=3").err())
          .contains("from 0 to 2");
      cluster.evbuf("run open 1 --subdetectors 3 --stream calib=0-1 --stream tla=none").ok();
      for (int subdetector = 0; subdetector < 3; subdetector++) {
        assertThat(client.put(1, 0, subdetector, FRAGMENT).join().saved()).isTrue();
      }
      assertThat(claim(client).keep(List.of("calib", "tla"), new byte[500]).join().ok()).isTrue();
      cluster.kill(0);
      assertThat(client.get(1, 0, 2).join()).isEmpty();

      cluster.shell.mark("kept");
      cluster.shell.background("archive --out kept --file-time 1s");
      await().atMost(Shell.PATIENCE).until(() -> client.admin().ledger(1).join().archived() == 1);
      assertThat(statesIn("calib")).containsExactly(0, 0, 5);
      assertThat(statesIn("tla")).containsExactly(5, 5, 5);
      assertThat(Files.size(fileOf("tla"))).isLessThan(10_000);
      cluster.evbuf("run open 2 --subdetectors 3").ok();
      cluster.evbuf("replay 2 " + fileOf("calib") + " " + fileOf("tla")).ok();
      assertThat(claim(client).grant().missing()).containsExactly(2);
    }
  }

  private static Claim claim(EvbufClient client) {
    return client
        .claim(ClaimOptions.of(Queue.READY).withMax(1).withWait(Shell.PATIENCE))
        .join()
        .get(0);
  }

  private int[] statesIn(String stream) throws IOException {
    try (HdfFile file = new HdfFile(fileOf(stream))) {
      return (int[]) file.getDatasetByPath("state").getDataFlat();
    }
  }

  private Path fileOf(String stream) throws IOException {
    try (Stream<Path> files = Files.walk(folder.resolve("kept"))) {
      return files
          .filter(file -> folder.relativize(file).toString().matches(".*" + stream + ".*\\.h5"))
          .findFirst()
          .orElseThrow();
    }
  }
}
