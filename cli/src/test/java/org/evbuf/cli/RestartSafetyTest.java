package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RestartSafetyTest {
  @Test
  void theWaitEndsOnlyOnceAStoppedNodeIsBack(@TempDir Path folder) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 3);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      assertThat(await(cluster, "2 min")).isEqualTo(Exit.OK);
      ClusterStatus before = client.admin().status().join();

      cluster.stop(2);
      assertThat(new RestartSafety(client.admin()).obstacle(before)).isPresent();
      assertThat(await(cluster, "3s")).isEqualTo(Exit.FAILED);
      cluster.restart(2);
      assertThat(await(cluster, "2 min")).isEqualTo(Exit.OK);
    }
  }

  @Test
  void theWaitOutlastsTheLateCopiesOfWhatWasSavedBeforeIt(@TempDir Path folder) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 3);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      assertThat(await(cluster, "2 min")).isEqualTo(Exit.OK);
      client.admin().openRun(1, RunSettings.of(1)).join();
      // A checkpoint comes every few seconds, and may hide one wait that ends too soon.
      for (int event = 0; event < 3; event++) {
        assertThat(client.put(1, event, 0, new byte[1000]).join().saved()).isTrue();

        assertThat(await(cluster, "2 min")).isEqualTo(Exit.OK);
        for (String address : cluster.addresses()) {
          NodeReport report = client.admin().describe(address).join();
          assertThat(report.gauges().storedBytes()).isEqualTo(1000L * (event + 1));
          assertThat(report.replicas()).allMatch(NodeReport.Replica::complete, "is on its disk");
        }
      }
    }
  }

  @Test
  void reportsThatWereLongOnTheirWayHideNoLateCopy(@TempDir Path folder) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 3);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      client.admin().openRun(1, RunSettings.of(1)).join();
      assertThat(await(cluster, "2 min")).isEqualTo(Exit.OK);
      ClusterStatus delayed = client.admin().status().join();
      assertThat(client.put(1, 0, 0, new byte[1000]).join().saved()).isTrue();

      RestartSafety safety = new RestartSafety(client.admin());
      new Formation(client.admin(), List.of(), Duration.ofMinutes(2), () -> {})
          .await("it never ends", () -> safety.obstacle(delayed));

      for (String address : cluster.addresses()) {
        assertThat(client.admin().describe(address).join().gauges().storedBytes()).isEqualTo(1000);
      }
    }
  }

  @Test
  void aLateCopyCountsHoweverLateItsEntryCame(@TempDir Path folder) throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 3);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      client.admin().openRun(1, RunSettings.of(1)).join();
      Optional<String> obstacle;
      int event = 0;
      do {
        assertThat(await(cluster, "2 min")).isEqualTo(Exit.OK);
        assertThat(client.put(1, event++, 0, new byte[1000]).join().saved()).isTrue();
        Thread.sleep(2_000); // The third copy is not yet due.
        obstacle = new RestartSafety(client.admin()).obstacle(client.admin().status().join());
      } while (cluster.addresses().stream()
          .allMatch(node -> client.admin().describe(node).join().gauges().lateCopyBytes() == 0));

      assertThat(obstacle).isPresent();
    }
  }

  @Test
  void aCopyThatKeepsFetchingCountsOnceACheckpointHasBeenDue() {
    SavedCopies<String> saved = new SavedCopies<>();
    saved.onFetched("busy", 1_000);
    saved.onFetched("busy", 5_000);
    assertThat(saved.has("busy", 5_000)).isFalse();
    assertThat(saved.has("busy", 8_000)).isTrue();

    saved.onBehind("busy");
    assertThat(saved.has("busy", 9_000)).isFalse();
    saved.onSaved("busy");
    assertThat(saved.has("busy", 9_000)).isTrue();
  }

  private static int await(LocalCluster cluster, String time) {
    String seeds = String.join(" ", cluster.addresses());
    String[] args = {"cluster", "wait", "--connect", seeds, "--wait", time};
    return Main.commandLine(args).execute(args);
  }
}
