package org.evbuf.cli;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.inspect.DiskInspection;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.FileDisk;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.store.StoreSizes;

/**
 * Writes the sample of stored data that {@link StoredDataTest} opens. That happens once for each
 * format, as its level is frozen.
 */
final class StoredData {
  static final String SAMPLES = "src/test/resources";

  static final long OPEN_RUN = 1;
  static final long CLOSED_RUN = 2;
  static final long FORGETFUL_RUN = 3;
  static final long DELETED = 10;
  static final long KEPT = 11;
  static final long CLAIMED = 12;
  static final long MARKED = 13;
  static final long FILLING = 14;
  static final long READY = -1;

  /** Put after the last checkpoint, so only a replay finds it. */
  static final long IN_THE_TAIL = 5000;

  /** From format 2 on: finished events too far apart for each to get a page of bits. */
  static final long SPARSE_RUN = 4;

  /**
   * From format 10 on: block 0, of 100 numbers, is final. It had one deleted and one archived
   * event.
   */
  static final long BLOCKS_RUN = 5;

  private StoredData() {}

  static LongStream sparseEvents() {
    return LongStream.range(0, 100).map(step -> step << 40);
  }

  /** Subdetector 0's values are empty. */
  static byte[] value(long event, int subdetector) {
    byte[] value = new byte[300 * subdetector];
    new SplittableRandom(event + subdetector).nextBytes(value);
    return value;
  }

  static ClaimOptions longClaim(Queue queue) {
    return ClaimOptions.of(queue)
        .withLease(Duration.ofHours(1))
        .withManualRenewal()
        .withWait(Duration.ofSeconds(30));
  }

  /** Makes a data folder of a compressed sample. */
  static Path unpack(String resource, Path folder) throws IOException {
    try (InputStream in = new GZIPInputStream(Files.newInputStream(Path.of(SAMPLES + resource)))) {
      Files.copy(in, DataFolder.fileIn(Files.createDirectories(folder)));
    }
    return folder;
  }

  static DiskInspection inspect(Path folder) throws IOException {
    try (FileDisk disk = DataFolder.openReadOnly(folder)) {
      return DiskInspection.of(disk, StoreSizes.forCapacity(disk.sizeBytes()));
    }
  }

  /** Beside the compressed files goes the live claim's token. */
  static void write(Path sample) throws IOException, InterruptedException {
    long token;
    Path folder = Files.createTempDirectory("evbuf-sample");
    try (Node node =
            Node.start(
                NodeOptions.of(
                        folder, StoreSizes.MIN_CAPACITY_BYTES, "127.0.0.1:" + Ports.freeBlock())
                    .withZone("a"));
        EvbufClient client = EvbufClient.connect(node.address())) {
      client.admin().form(node.address(), new ClusterMap.Shape(1, 1, 2)).join();
      client.admin().finalizeLevel(Release.OWN.highestLevel()).join();
      await().until(() -> node.map().level() == Release.OWN.highestLevel());
      token = fill(client);
      Thread.sleep(12_000);
      put(client, OPEN_RUN, IN_THE_TAIL, 3);
    }
    Files.writeString(Files.createDirectories(sample).resolve("token"), token + "\n");
    try (var files = Files.list(folder)) {
      for (Path file : files.toList()) {
        if (Files.size(file) > 0) {
          try (OutputStream out =
              new GZIPOutputStream(
                  Files.newOutputStream(sample.resolve(file.getFileName() + ".gz")))) {
            Files.copy(file, out);
          }
        }
        Files.delete(file);
      }
    }
    Files.delete(folder);
  }

  private static long fill(EvbufClient client) {
    client.admin().openRun(BLOCKS_RUN, RunSettings.of(3).withBlockSize(100)).join();
    putAndClaim(client, BLOCKS_RUN, DELETED).delete().join();
    putAndClaim(client, BLOCKS_RUN, KEPT).keep("muons").join();
    client.claim(longClaim(Queue.KEPT)).join().get(0).delete().join();
    client.admin().closeBlock(BLOCKS_RUN, 0).join();

    client.admin().openRun(OPEN_RUN, RunSettings.of(3)).join();
    client.admin().openRun(CLOSED_RUN, RunSettings.of(3)).join();
    RunSettings forgetful = new RunSettings(3, 64, 0, 0, 100, 10);
    client.admin().openRun(FORGETFUL_RUN, forgetful).join();
    client.admin().openRun(SPARSE_RUN, forgetful).join();
    sparseEvents().forEach(event -> putAndClaim(client, SPARSE_RUN, event).delete().join());
    putAndClaim(client, FORGETFUL_RUN, DELETED).delete().join();
    putAndClaim(client, CLOSED_RUN, DELETED).delete().join();
    client.admin().closeRun(CLOSED_RUN).join();
    putAndClaim(client, OPEN_RUN, DELETED).delete().join();
    putAndClaim(client, OPEN_RUN, KEPT).keep("muons").join();
    long token = putAndClaim(client, OPEN_RUN, CLAIMED).grant().token();
    put(client, OPEN_RUN, MARKED, 2);
    client.admin().markIncomplete(OPEN_RUN, MARKED, MARKED).join();
    put(client, OPEN_RUN, FILLING, 2);
    put(client, OPEN_RUN, READY, 3);
    client.admin().expect(OPEN_RUN, 2, 9000, false).join();
    client.admin().expect(OPEN_RUN, 2, 9001, true).join();
    return token;
  }

  private static Claim putAndClaim(EvbufClient client, long run, long event) {
    put(client, run, event, 3);
    return client.claim(longClaim(Queue.READY)).join().get(0);
  }

  private static void put(EvbufClient client, long run, long event, int subdetectors) {
    for (int subdetector = 0; subdetector < subdetectors; subdetector++) {
      client.put(run, event, subdetector, value(event, subdetector)).join();
    }
  }
}
