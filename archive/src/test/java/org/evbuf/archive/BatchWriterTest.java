package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever goes wrong with a file, its events go back, and other streams go on. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BatchWriterTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static LocalCluster cluster;
  private static EvbufClient client;
  private static long run;

  @TempDir Path out;
  private final FileCounts counts = new FileCounts();
  private final StoredStreams stored = new StoredStreams();
  private long identity;

  @BeforeAll
  static void startCluster(@TempDir Path folder) throws Exception {
    cluster = LocalCluster.start(folder, 1);
    client = EvbufClient.connect(ClientOptions.of(cluster.addresses()));
  }

  @AfterAll
  static void stopCluster() {
    client.close();
    cluster.close();
  }

  @BeforeEach
  void markTheFolder() throws IOException {
    Events.marked(out);
  }

  @BeforeEach
  void openRun() {
    identity = client.admin().openRun(++run, RunSettings.of(1)).join().provenance().identity();
  }

  private Batch.Key jets() {
    return new Batch.Key(run, identity, "jets");
  }

  private static Optional<Claim> claim(long event, Queue queue) {
    return client.claim(run, event, ClaimOptions.of(queue)).join();
  }

  private static Batch kept(long event, String stream) {
    assertThat(client.put(run, event, 0, new byte[] {1}).join().saved()).isTrue();
    claim(event, Queue.READY).orElseThrow().keep(stream).join();
    Claim claim = claim(event, Queue.KEPT).orElseThrow();
    Batch batch = new Batch(Batch.Key.of(claim.grant(), stream), 0);
    batch.add(new Event(claim, claim.fragments().join()));
    return batch;
  }

  private BatchWriter writer(ArchiveFolder.Sync sync, int leaseMs) throws IOException {
    BlockFiles files = new BlockFiles(client.admin(), new ArchiveFolder(out, sync));
    return new BatchWriter(
        files, stored, counts, ArchiveOptions.of(out).withLeaseMs(leaseMs), 0, () -> {});
  }

  @Test
  void anUncheckedFailureGivesTheEventsBackAndShowsBesideAHealthyStream() throws IOException {
    ArchiveFolder.Sync sync =
        folder -> {
          if (folder.path().endsWith("jets")) {
            throw new IllegalStateException("unforeseen");
          }
        };
    try (BatchWriter writer = writer(sync, 60_000)) {
      writer.write(kept(1, "jets"));
      await().atMost(PATIENCE).until(() -> writer.streamsBehind().anyMatch(jets()::equals));
      writer.write(kept(2, "muons"));
    }
    assertThat(counts.failing()).isTrue();
    assertThat(client.admin().ledger(run).join().archived()).isOne();
    await().atMost(PATIENCE).until(() -> claim(1, Queue.KEPT).isPresent());
  }

  @Test
  void aStreamWhoseVolumeHangsIsLeftOutWhileOthersGoOn() throws IOException {
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    BatchWriter writer = writer(hangingForJets(thaw), 500);
    try (writer) {
      writer.write(kept(1, "jets"));
      await().atMost(PATIENCE).until(() -> !writer.hangs() && writer.hung());
      assertThat(writer.streamsBehind()).containsExactly(jets());
      writer.write(kept(2, "jets"));
      writer.write(kept(3, "muons"));
      await().atMost(PATIENCE).until(() -> counts.totals().files() == 1);
      await().atMost(PATIENCE).until(() -> claim(2, Queue.KEPT).isPresent());
    } finally {
      thaw.complete(null);
    }
    await().atMost(PATIENCE).until(() -> counts.totals().files() == 2);
  }

  @Test
  void theyGoOnOnceTheFoldersOwnDiskHasRoomAgain() throws IOException {
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    AtomicBoolean full = new AtomicBoolean();
    AtomicBoolean refused = new AtomicBoolean();
    ArchiveFolder.Sync sync =
        folder -> {
          if (folder.path().endsWith("jets")) {
            full.set(true);
            thaw.join();
          } else if (full.get()) {
            refused.set(true);
            throw new IOException("No space left on device");
          }
        };
    BatchWriter writer = writer(sync, 500);
    try (writer) {
      writer.write(kept(1, "jets"));
      await().atMost(PATIENCE).until(() -> writer.hangs() && refused.get());
      full.set(false);
      await().atMost(PATIENCE).until(() -> !writer.hangs());
      assertThat(writer.hung()).isTrue();
    } finally {
      thaw.complete(null);
    }
    await().atMost(PATIENCE).until(() -> counts.totals().files() == 1);
  }

  @Test
  void andBesideAnOwnDiskThatIsOnlySlow() throws IOException {
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    AtomicBoolean slow = new AtomicBoolean();
    AtomicBoolean answered = new AtomicBoolean();
    ArchiveFolder.Sync sync =
        folder -> {
          if (folder.path().endsWith("jets")) {
            slow.set(true);
            thaw.join();
          } else if (slow.get()) {
            new CompletableFuture<Void>()
                .completeOnTimeout(null, 1_500, TimeUnit.MILLISECONDS)
                .join();
            answered.set(true);
          }
        };
    BatchWriter writer = writer(sync, 500);
    try (writer) {
      writer.write(kept(1, "jets"));
      await()
          .during(Duration.ofSeconds(3))
          .atMost(Duration.ofSeconds(20))
          .until(() -> !writer.hangs() && writer.hung() && answered.get());
    } finally {
      slow.set(false);
      thaw.complete(null);
    }
    await().atMost(PATIENCE).until(() -> counts.totals().files() == 1);
  }

  @Test
  void noStreamWaitsUntilAnothersFileCountsAsHung() throws IOException {
    CompletableFuture<Void> thaw = new CompletableFuture<>();
    boolean waited;
    try (BatchWriter writer = writer(hangingForJets(thaw), 1_000)) {
      Batch healthy = kept(2, "muons");
      writer.write(kept(1, "jets"));
      writer.write(healthy);
      waited = writer.hung();
      thaw.complete(null);
      await().atMost(PATIENCE).until(() -> !writer.hangs() && !writer.hung());
    }
    assertThat(waited).isFalse();
  }

  @Test
  void anUploadThatTimedOutIsNotTriedAgainBeforeAnotherStreams() throws IOException {
    Shipper shipper =
        new Shipper(
            "case {name} in *jets*) sleep 99;; esac; test -s {file}", Duration.ofSeconds(4));
    ArchiveFolder folder = new ArchiveFolder(out);
    folder.shipWith(shipper);
    BlockFiles files = new BlockFiles(client.admin(), folder);
    ArchiveOptions options = ArchiveOptions.of(out).withShipper(shipper);
    List<Batch> batches = List.of(kept(1, "jets"), kept(2, "jets"), kept(3, "muons"));
    try (BatchWriter writer = new BatchWriter(files, stored, counts, options, 0, () -> {})) {
      batches.forEach(writer::write);
    }
    assertThat(counts.totals()).matches(all -> all.failedFiles() == 1 && all.files() == 1);
  }

  private static ArchiveFolder.Sync hangingForJets(CompletableFuture<Void> thaw) {
    return folder -> {
      if (folder.path().endsWith("jets")) {
        thaw.join();
      }
    };
  }

  /** After a salvage, a run's number may be opened again. */
  @ParameterizedTest
  @ValueSource(bytes = {1, 2})
  void anEventIsWrittenAgainUnlessItsStreamHasTheseVeryBytes(byte earlier) throws IOException {
    Batch batch = kept(1, "muons");
    stored.add(
        batch.key(),
        Events.event(
            batch.events().get(0).grant(), List.of(new Fragment(1, 0, new byte[] {earlier}))));
    try (BatchWriter writer = writer(folder -> {}, 60_000)) {
      writer.write(batch);
    }
    assertThat(client.admin().ledger(run).join().archived()).isOne();
    assertThat(counts.totals().files()).isEqualTo(earlier == 1 ? 0 : 1);
  }
}
