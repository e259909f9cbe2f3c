package org.evbuf.bench.measure;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.evbuf.archive.ArchiveOptions;
import org.evbuf.archive.Archiver;
import org.evbuf.archive.Marking;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;

/**
 * Measures one archiver: keeps 2 GB of ordinary events in an idle cluster, then times their way
 * from the first claim to the last delete. Its arguments are the cluster's seeds, an unused run
 * number and a folder.
 */
public final class ArchiveRate {
  private static final int EVENTS = 25_600;
  private static final int EVENTS_AT_ONCE = 256;
  private static final int SUBDETECTORS = 40;
  private static final int FRAGMENT_BYTES = 2048;

  private ArchiveRate() {}

  public static void main(String[] arguments) throws Exception {
    long run = Long.parseLong(arguments[1]);
    try (EvbufClient client = EvbufClient.connect(arguments[0])) {
      client.admin().openRun(run, RunSettings.of(SUBDETECTORS)).join();
      for (int first = 0; first < EVENTS; first += EVENTS_AT_ONCE) {
        putAndKeep(client, run, first);
      }
      Path out = Path.of(arguments[2]);
      new Marking(out).forATrial();
      Archiver archiver = new Archiver(client, ArchiveOptions.of(out));
      FutureTask<Archiver.Totals> archiving = new FutureTask<>(archiver::run);
      long startNs = System.nanoTime();
      new Thread(archiving).start();
      while (client.admin().ledger(run).join().archived() < EVENTS) {
        Thread.sleep(100);
      }
      double seconds = (System.nanoTime() - startNs) / 1e9;
      archiver.stop();
      Archiver.Totals totals = archiving.get();
      System.out.printf(
          "%s in %.1f s: %.0f MB/s%n", totals, seconds, totals.bytes() / seconds / 1e6);
    }
  }

  private static void putAndKeep(EvbufClient client, long run, int first) {
    Random random = new Random(first);
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int i = 0; i < EVENTS_AT_ONCE * SUBDETECTORS; i++) {
      byte[] value = new byte[FRAGMENT_BYTES];
      random.nextBytes(value);
      calls.add(client.put(run, first + i / SUBDETECTORS, i % SUBDETECTORS, value));
    }
    calls.forEach(CompletableFuture::join);
    calls.clear();
    ClaimOptions options =
        ClaimOptions.of(Queue.READY).withMax(EVENTS_AT_ONCE).withSelection(Selection.NONE);
    while (calls.size() < EVENTS_AT_ONCE) {
      var claims = client.claim(options).join();
      if (claims.isEmpty()) {
        throw new IllegalStateException("events did not become ready; is the buffer too small?");
      }
      claims.forEach(claim -> calls.add(claim.keep()));
    }
    calls.forEach(CompletableFuture::join);
  }
}
