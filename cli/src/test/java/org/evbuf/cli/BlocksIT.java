package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A block goes from its close to a manifest, on real processes. */
class BlocksIT {
  @TempDir Path folder;

  /** Events 0 to 199 in two blocks. 10 to 19 never come, and 42 lacks a fragment. */
  private static void putAndClose(Cluster cluster, EvbufClient client) throws Exception {
    cluster.evbuf("run open 7 --subdetectors 2 --block-size 100 --range-width 8").ok();
    LongStream.range(0, 400)
        .filter(key -> key / 20 != 1 && key != 85)
        .mapToObj(key -> client.put(7, key / 2, (int) key % 2, new byte[100]))
        .toList()
        .forEach(put -> assertThat(put.join().answer()).isEqualTo(Answer.SAVED));
    cluster.evbuf("run close 7 --block 0").ok();
    assertThat(client.put(7, 15, 0, new byte[1]).join().answer()).isEqualTo(Answer.EVENT_CLOSED);
    client.work(
        WorkOptions.of(Queue.READY, 16),
        claim ->
            claim.event() % 2 == 1
                ? Verdict.DELETE
                : Verdict.keep(claim.event() % 10 == 0 ? "muons,calib" : "muons"));
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    long endNanos = System.nanoTime() + Shell.PATIENCE.toNanos();
    while (!condition.call()) {
      assertThat(endNanos - System.nanoTime()).as("the time left").isPositive();
      Thread.sleep(100);
    }
  }

  private static List<Path> find(Path root, String pattern) throws IOException {
    try (Stream<Path> all = Files.exists(root) ? Files.walk(root) : Stream.of()) {
      return all.filter(file -> String.valueOf(file.getFileName()).matches(pattern)).toList();
    }
  }

  private static void assertManifestMatches(Shell shell, Path root) throws Exception {
    List<Path> manifests = find(root.resolve("run-7"), "block-0-.*json");
    assertThat(manifests).hasSize(1);
    JsonNode manifest = new ObjectMapper().readTree(manifests.get(0).toFile());
    assertThat(manifest.get("complete").asBoolean()).isTrue();
    JsonNode ledger = shell.evbuf("run ledger 7 --block 0 --json").ok().json();
    assertThat(manifest.get("ledger")).isEqualTo(ledger);
    assertThat(ledger.toString())
        .contains(
            "\"state\":\"final\"",
            "\"deleted\":45",
            "\"missing_events\":\"10-19\"",
            "\"incomplete_events\":\"42\"",
            "{\"calib\":9,\"muons\":45}");
    assertThat(manifest.get("files").findValuesAsText("path"))
        .map(root::resolve)
        .containsExactlyInAnyOrderElementsOf(find(root.resolve("run-7"), "0{18}.*h5"));
    for (JsonNode file : manifest.get("files")) {
      assertThat(shell.run("sha256sum", root.resolve(file.get("path").asText()).toString()).out())
          .startsWith(file.get("sha256").asText());
    }
  }

  @Test
  void twoArchiversAndAMoverLeaveOneManifestThoughNodesDie() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 3");
        EvbufClient client = cluster.connect()) {
      putAndClose(cluster, client);
      cluster.shell.mark("kept", "tape");
      cluster.shell.background("archive --out kept --file-size 8K --file-time 200ms");
      cluster.shell.background("archive --out kept --file-time 200ms --move-to tape");
      cluster.kill(1);
      Path manifests = folder.resolve("tape/run-7/_manifests");
      await(() -> !find(manifests, "block-0-.*json").isEmpty());
      assertManifestMatches(cluster.shell, folder.resolve("tape"));
      assertThat(find(manifests, "block-1-.*")).isEmpty();
      assertThat(client.admin().hasEnded(7, Queue.READY).join()).isFalse();

      cluster.evbuf("run close 7").ok();
      await(() -> client.admin().hasEnded(7, Queue.KEPT).join());
      await(() -> !find(manifests, "block-1-.*json").isEmpty());
      cluster.kill(0, 2);
      cluster.start();
      assertManifestMatches(cluster.shell, folder.resolve("tape"));
    }
  }

  @Test
  void eventsLeaveTheBufferOnlyOnceS3HasThem() throws Exception {
    String rclone = S3Server.tools().resolve("rclone").toString();
    try (Cluster cluster = new Cluster(folder, "--nodes 3");
        EvbufClient client = cluster.connect()) {
      S3Server.start(cluster.shell, folder);
      putAndClose(cluster, client);
      String ship = "test -e online; '" + rclone + "' copyto {file} store:kept/{name}";
      cluster.shell.mark("spool");
      Shell.Job archiver =
          cluster.shell.start(
              List.of(
                  Shell.installation().resolve("bin/evbuf").toString(),
                  "archive",
                  "--out",
                  "spool",
                  "--file-time",
                  "500ms",
                  "--ship",
                  ship),
              new byte[0]);
      await(() -> Files.readString(archiver.err()).contains("exit code 1"));
      assertThat(client.admin().ledger(7).join().archived()).isZero();

      Files.createFile(folder.resolve("online"));
      await(() -> Files.readString(archiver.err()).contains("Wrote run-7/_manifests/block-0"));
      cluster.shell.run(rclone, "copy", "store:kept", "back").ok();
      assertManifestMatches(cluster.shell, folder.resolve("back"));
      archiver.process().destroy();
      archiver.finish();
      assertThat(find(folder.resolve("spool"), ".+\\.(h5|partial)")).isEmpty();
    }
  }
}
