package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.StoredEvent;
import org.evbuf.server.inspect.StoredGroups;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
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
          assertThat(storedBytes(report)).isEqualTo(1000L * (event + 1));
          assertThat(report.replicas()).allMatch(copy -> copy.whole() && copy.lackingBytes() == 0);
        }
        assertThat(bytesOnEachDisk(cluster)).containsOnly(1000L * (event + 1));
      }
    }
  }

  @Test
  void underLoadTheWaitOutlastsThoseCopiesToo(@TempDir Path folder) throws Exception {
    ScheduledExecutorService readout = Executors.newSingleThreadScheduledExecutor();
    try (LocalCluster cluster = LocalCluster.start(folder, 3);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      client.admin().openRun(1, RunSettings.of(1).withRangeWidth(4096)).join();
      AtomicLong events = new AtomicLong();
      Future<?> load =
          readout.scheduleWithFixedDelay(
              () -> client.put(1, events.getAndIncrement(), 0, new byte[1]).join(),
              0,
              50,
              TimeUnit.MILLISECONDS);

      for (long large = 1; large <= 3; large++) {
        assertThat(client.put(1, events.getAndIncrement(), 0, new byte[100_000]).join().saved())
            .isTrue();
        assertThat(await(cluster, "2 min")).isEqualTo(Exit.OK);

        assertThat(Collections.min(bytesOnEachDisk(cluster)))
            .isGreaterThanOrEqualTo(100_000 * large);
      }
      assertThat(load).isNotDone();
    } finally {
      readout.shutdownNow();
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
        assertThat(storedBytes(client.admin().describe(address).join())).isEqualTo(1000);
      }
    }
  }

  @Test
  @Timeout(300)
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
        // A round shows nothing if the copy has come meanwhile, or something else is in the way.
      } while (obstacle.filter(reason -> !reason.contains("late copies")).isPresent()
          || cluster.addresses().stream()
              .allMatch(
                  node -> client.admin().describe(node).join().gauges().lateCopyBytes() == 0));

      assertThat(obstacle).isPresent();
    }
  }

  /** The node's own gauge may be half a second old. */
  private static long storedBytes(NodeReport report) {
    return report.replicas().stream().mapToLong(NodeReport.Replica::storedBytes).sum();
  }

  /** Crashes all nodes at once, reads their disks, and starts them again. */
  private static List<Long> bytesOnEachDisk(LocalCluster cluster) throws IOException {
    int nodes = cluster.addresses().size();
    IntStream.range(0, nodes).forEach(cluster::stop);
    List<Long> bytes = new ArrayList<>();
    for (int node = 0; node < nodes; node++) {
      StoppedNode stopped = new StoppedNode();
      stopped.dir = cluster.dataFolder(node);
      bytes.add(stopped.read((disk, sizes) -> payloadBytes(new StoredGroups(disk, sizes))));
      cluster.restart(node);
    }
    cluster.awaitOwners();
    return bytes;
  }

  private static long payloadBytes(StoredGroups disk) {
    return disk.groups().stream()
        .flatMap(group -> disk.read(group).events().orElseThrow().held().stream())
        .mapToLong(StoredEvent::payloadBytes)
        .sum();
  }

  private static int await(LocalCluster cluster, String time) {
    String seeds = String.join(" ", cluster.addresses());
    String[] args = {"cluster", "wait", "--connect", seeds, "--wait", time};
    return Main.commandLine(args).execute(args);
  }
}
