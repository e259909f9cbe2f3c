package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.wire.Release;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes go over to the {@link NextRelease}, under the load of a client of this one. */
class UpgradeIT {
  private static final int LEVEL = Release.OWN.highestLevel();

  @TempDir Path folder;
  private Cluster cluster;
  private final Map<Integer, Shell.Job> started = new HashMap<>();

  @Test
  void nodesGoForwardAndBackUntilTheClusterIsFinalized() throws Exception {
    Path own = Shell.installation().resolve("bin/evbuf");
    Path next = NextRelease.build(folder.resolve("next"));
    try (Cluster nodes = new Cluster(folder, "--nodes 3")) {
      cluster = nodes;
      try (Load load = Load.obeyingBusy(cluster)) {
        assertThat(cluster.evbuf("cluster finalize").ok().out()).contains("already has");
        restart(load, next, 0, 1);
        assertThat(cluster.evbuf("status").out())
            .contains(Release.OWN.name() + " on 1 node, next on 2 nodes, level " + LEVEL);
        cluster
            .evbuf("cluster finalize")
            .exits(Exit.FAILED, cluster.address(2) + " runs " + Release.OWN);
        restart(load, next, 2);
        assertThat(cluster.evbuf("status").out())
            .contains("until evbuf cluster finalize", Release.OWN.name() + " at 127.0.0.1");

        restart(load, own, 0, 1, 2);
        restart(load, next, 0, 1, 2);
        assertThat(cluster.evbuf("cluster finalize").ok().out())
            .isEqualTo("the cluster now has level " + NextRelease.LEVEL);
        load.awaitProgress();

        stop(0);
        start(own, 0).finish().exits(Exit.FAILED, "the data has format " + NextRelease.LEVEL);
        restart(load, next, 0, 1);
        load.finishAndCheck();
      }
      aNewNodeMarksItsFile(next);
      everyGroupAppliesTheNewRule();
    }
  }

  private void restart(Load load, Path launcher, int... nodes) throws Exception {
    for (int node : nodes) {
      stop(node);
      load.awaitProgress();
      start(launcher, node);
      cluster.evbuf("cluster wait " + cluster.address(node)).ok();
      load.awaitProgress();
    }
  }

  private void stop(int node) throws InterruptedException {
    if (started.containsKey(node)) {
      started.get(node).process().destroyForcibly().waitFor();
    } else {
      cluster.kill(node);
    }
  }

  private Shell.Job start(Path launcher, int node) throws Exception {
    List<String> command = new ArrayList<>(List.of(launcher.toString()));
    String line =
        "node --dir c/node%d --capacity 128M --zone node%1$d --listen %s --seeds %s"
            .formatted(node, cluster.address(node), cluster.shell.environment.get("EVBUF_CONNECT"));
    command.addAll(List.of(line.split(" ")));
    Shell.Job job = cluster.shell.start(command, new byte[0]);
    started.put(node, job);
    return job;
  }

  private void aNewNodeMarksItsFile(Path next) throws Exception {
    Shell.Job joined = start(next, 3);
    cluster.evbuf("cluster wait " + cluster.address(3)).ok();
    assertThat(Files.readString(joined.err())).contains("now writes level " + NextRelease.LEVEL);
    JsonNode releases = cluster.evbuf("status --json").json().at("/facts/releases");
    assertThat(releases.at("/nodes/0/at")).hasSize(4);
    stop(3);
    Shell.Job older = start(Shell.installation().resolve("bin/evbuf"), 3);
    older.finish().exits(Exit.FAILED, "the data has format " + NextRelease.LEVEL);
  }

  /** The client is new, so it is sent the whole map at its own level. */
  private void everyGroupAppliesTheNewRule() {
    try (EvbufClient client = cluster.connect()) {
      client.admin().openRun(2, RunSettings.of(1).withRangeWidth(1)).join();
      int events = 200;
      await()
          .atMost(Shell.PATIENCE)
          .until(
              () ->
                  IntStream.range(0, events)
                      .mapToObj(event -> client.put(2, event, 0, new byte[1]))
                      .toList()
                      .stream()
                      .allMatch(put -> put.join().saved()));
      ClaimOptions options =
          ClaimOptions.of(Queue.READY).withMax(events).withWait(Duration.ofSeconds(1));
      List<Claim> claims = new ArrayList<>();
      await()
          .atMost(Shell.PATIENCE)
          .until(() -> claims.addAll(client.claim(options).join()) && claims.size() >= events);
      assertThat(claims)
          .allMatch(claim -> (claim.token() >>> Short.SIZE) % NextRelease.TOKEN_STEP == 0);
    }
  }
}
