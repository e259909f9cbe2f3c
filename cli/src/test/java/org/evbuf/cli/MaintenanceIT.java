package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.node.MarkerFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Planned and unplanned absences of nodes, with real processes and disks. */
class MaintenanceIT {
  @TempDir Path folder;

  /** {@code cluster start} would start the dead nodes too, and wait for them. */
  private static Shell.Job startNode(Cluster cluster, int node, String dir) throws Exception {
    return cluster.shell.background(
        "node --dir %s --capacity 128M --zone node%d --listen %s --seeds %s"
            .formatted(
                dir, node, cluster.address(node), cluster.shell.environment.get("EVBUF_CONNECT")));
  }

  @Test
  void besideADeadNodeARestartWaitsForNothingAndARebootForADeclaration() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 3");
        Load load = new Load(cluster)) {
      String lost = cluster.address(2);
      load.awaitProgress();
      cluster.evbuf("node declare-lost --yes " + lost).exits(Exit.FAILED, "still reports");
      cluster.kill(1, 2);
      Shell.Job restarted = startNode(cluster, 1, "c/node1");
      load.awaitProgress();

      try (EvbufClient client = cluster.connect()) {
        Path marker = MarkerFiles.fileOf(client.admin().describe(cluster.address(1)).join().id());
        restarted.process().destroyForcibly().waitFor();
        Files.delete(marker);
      }
      startNode(cluster, 1, "c/node1");
      await()
          .atMost(Shell.PATIENCE)
          .until(() -> cluster.evbuf("status").out().contains("evbuf node declare-lost " + lost));

      cluster
          .shell
          .evbuf("node declare-lost " + lost, "yes\n".getBytes(UTF_8))
          .exits(Exit.FAILED, "nothing was done");
      cluster.shell.evbuf("node declare-lost " + lost, "lost\n".getBytes(UTF_8)).ok();
      load.awaitProgress();

      Shell.Job returned = startNode(cluster, 2, "c/node2");
      await()
          .atMost(Shell.PATIENCE)
          .until(() -> Files.readString(returned.err()).contains("was declared lost"));
      returned.process().destroyForcibly().waitFor();
      cluster.evbuf("inspect c/node2").ok();

      startNode(cluster, 2, "empty");
      cluster.evbuf("cluster wait " + lost).ok();
      load.finishAndCheck();
    }
  }

  @Test
  void zoneAfterZoneRestartsWithNoPutRefused() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 3");
        Load load = new Load(cluster)) {
      for (int node = 0; node < 3; node++) {
        load.awaitProgress();
        cluster.evbuf("zone out node" + node + " --for 10m").exits(Exit.OK, "about 66%");
        cluster.kill(node);
        load.awaitProgress();
        if (node == 0) {
          assertThat(cluster.evbuf("status").out()).contains("zone node0 is out until");
          // On a busy machine, a new JVM would spend that second on loading its classes.
          String connect = " --connect " + cluster.shell.environment.get("EVBUF_CONNECT");
          assertThat(Printed.by("zone out node1 --for 1m --timeout 1s" + connect, ""))
              .contains("would lose its majority without zone node1")
              .doesNotContain("\tat ")
              .endsWith("exit " + Exit.FAILED);
        }
        assertThat(cluster.start()).isOne();
        cluster.evbuf("cluster wait").ok();
        cluster.evbuf("zone back node" + node).ok();
      }
      load.finishAndCheck();
      assertThat(load.notSaved()).isEmpty();
    }
  }

  @Test
  void aNewNodeIsWaitedForAndNodesDrainTogetherOrNotAtAll() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 4");
        EvbufClient client = cluster.connect()) {
      String added = cluster.address(4);
      cluster.evbuf("cluster wait --wait 2s " + added).exits(Exit.FAILED, "has not joined");
      startNode(cluster, 4, "added");
      cluster.evbuf("cluster wait " + added).ok();
      assertThat(client.admin().map().join().nodes()).hasSize(5);

      String two = cluster.address(0) + "," + cluster.address(1);
      cluster.evbuf("node drain --zone node2 " + two).exits(Exit.FAILED, "Add a node first");
      assertThat(client.admin().map().join().nodes()).noneMatch(ClusterMap.Node::draining);

      assertThat(cluster.evbuf("node drain --zone node2 " + cluster.address(0)).ok().out())
          .contains("are empty");
    }
  }
}
