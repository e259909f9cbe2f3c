package org.evbuf.archive;

import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.LongStream;
import org.awaitility.core.ConditionTimeoutException;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A volume that hangs should hold up neither the moves nor the manifests of the others. */
@Timeout(120)
class HungVolumeTest {
  private static final Duration SOON = Duration.ofSeconds(10);

  @TempDir Path top;

  private final CompletableFuture<Void> hung = new CompletableFuture<>();
  private final CompletableFuture<Void> thaw = new CompletableFuture<>();

  private ArchiveFolder.Sync hangingAt(String place) {
    return folder -> {
      if (folder.path().endsWith(place)) {
        hung.complete(null);
        thaw.join();
      }
    };
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/hung-volume-stops-the-mover.md",
      withExceptions = ConditionTimeoutException.class)
  void anotherStreamsFilesAreMoved() throws Exception {
    Path spool = top.resolve("spool");
    Events.store(spool, "jets", LongStream.of(1), 1);
    Destination tape =
        new Destination.Folder(
            new ArchiveFolder(Events.marked(top.resolve("tape")), hangingAt("jets")));
    Mover mover = new Mover(new Volumes(spool), tape, HangWatch.PATIENCE);
    mover.start();
    try {
      hung.get();
      Path healthy = Events.store(spool, "muons", LongStream.of(2), 1);
      await().atMost(SOON).until(() -> Files.notExists(healthy));
    } finally {
      thaw.complete(null);
      mover.finish();
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/hung-volume-stops-other-manifests.md",
      withExceptions = ConditionTimeoutException.class)
  void anotherRunGetsItsManifest(@TempDir Path data) throws Exception {
    Path out = Events.marked(top.resolve("out"));
    try (LocalCluster cluster = LocalCluster.start(data, 1);
        EvbufClient client = EvbufClient.connect(ClientOptions.of(cluster.addresses()))) {
      Archiver archiver =
          new Archiver(
              client, ArchiveOptions.of(out).withFileMs(1), hangingAt("run-7/" + Manifest.FOLDER));
      FutureTask<Archiver.Totals> running = new FutureTask<>(archiver::run);
      new Thread(running).start();
      try {
        keepAWholeRun(client, 7);
        hung.get();
        keepAWholeRun(client, 8);
        await().atMost(SOON).until(() -> Files.exists(out.resolve("run-8/" + Manifest.FOLDER)));
      } finally {
        thaw.complete(null);
        archiver.stop();
        running.get();
      }
    }
  }

  private static void keepAWholeRun(EvbufClient client, long run) {
    client.admin().openRun(run, RunSettings.of(1).withBlockSize(10)).join();
    client.put(run, 0, 0, new byte[1]).join();
    client.claim(run, 0, ClaimOptions.of(Queue.READY)).join().orElseThrow().keep("").join();
    client.admin().closeRun(run).join();
  }
}
