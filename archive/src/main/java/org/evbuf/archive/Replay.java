package org.evbuf.archive;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunRecord;
import org.roaringbitmap.longlong.Roaring64Bitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts archived events into an open run, under their own numbers, for filters to take again. Keys
 * are write-once, so a replay that was cut short can simply be repeated.
 */
public final class Replay {
  private static final Logger LOG = LoggerFactory.getLogger(Replay.class);

  // What is put between two looks at the busy signal.
  private static final int MOST_BYTES = 4 << 20;
  private static final int MOST_PUTS = 4096;

  private static final Duration BUSY_WAIT = Duration.ofSeconds(30);
  private static final long FULL_PAUSE_MS = 500;

  /**
   * What a replay has done.
   *
   * @param events each once, however many files have it
   * @param incomplete those of them that lack fragments
   * @param finished those of them that the run had finished long ago, and so didn't take
   */
  public record Totals(long files, long events, long incomplete, long finished, long bytes) {}

  private record Put(long event, int subdetector, byte[] value) {}

  private final EvbufClient client;
  private final long run;
  private final Roaring64Bitmap seen = new Roaring64Bitmap();
  private final Roaring64Bitmap finished = new Roaring64Bitmap();
  private final List<Put> unsent = new ArrayList<>();
  private final List<Long> unmarked = new ArrayList<>();
  private boolean sentSinceLook = true;
  private long unsentBytes;
  private long incomplete;
  private long bytes;

  private Replay(EvbufClient client, long run) {
    this.client = client;
    this.run = run;
  }

  /**
   * Waits while the busy signal is up or the buffer is full. The client needs the operator's role.
   *
   * @param paths files, or folders to search; all must be of one run
   * @throws EvbufException if the run doesn't suit the files, or a put fails
   * @throws IOException if a file is damaged; events before it may have been put
   */
  public static Totals into(EvbufClient client, long run, List<Path> paths)
      throws IOException, InterruptedException {
    SortedSet<Path> files = filesIn(paths);
    Replay replay = new Replay(client, run);
    replay.check(files);
    for (Path path : files) {
      try (ArchiveFile file = ArchiveFile.open(path)) {
        for (int row = 0; row < file.events; row++) {
          replay.add(file, row);
        }
      }
    }
    replay.send();
    return new Totals(
        files.size(),
        replay.seen.getLongCardinality(),
        replay.incomplete,
        replay.finished.getLongCardinality(),
        replay.bytes);
  }

  private static SortedSet<Path> filesIn(List<Path> paths) throws IOException {
    SortedSet<Path> files = new TreeSet<>();
    for (Path path : paths) {
      try (Stream<Path> all = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
        List<Path> found =
            all.filter(file -> file.equals(path) || file.toString().endsWith(".h5"))
                .filter(Files::isRegularFile)
                .toList();
        if (found.isEmpty()) {
          throw new NoSuchFileException(path.toString(), null, "there is no .h5 file here");
        }
        files.addAll(found);
      }
    }
    return files;
  }

  private void check(SortedSet<Path> files) throws IOException {
    RunRecord record =
        client
            .admin()
            .map()
            .join()
            .run(run)
            .filter(found -> found.state() == RunRecord.State.OPEN)
            .orElseThrow(() -> invalid("run " + run + " is not open"));
    SortedSet<Long> runs = new TreeSet<>();
    for (Path path : files) {
      try (ArchiveFile file = ArchiveFile.open(path)) {
        runs.add(file.run);
        if (file.subdetectors != record.settings().subdetectors()) {
          throw invalid(
              "%s has %d subdetectors, and run %d has %d"
                  .formatted(path, file.subdetectors, run, record.settings().subdetectors()));
        }
      }
    }
    if (runs.size() > 1) {
      throw invalid(
          "the files are of the runs "
              + runs
              + ", whose event numbers may clash: replay each into a run of its own");
    } else if (runs.contains(run)) {
      throw invalid(
          "the files are of run " + run + " itself, which takes no event twice: open another");
    }
  }

  private static EvbufException invalid(String reason) {
    return new EvbufException(Answer.INVALID, reason);
  }

  private void add(ArchiveFile file, int row) throws IOException, InterruptedException {
    long event = file.event(row);
    if (seen.contains(event)) {
      return;
    }
    // Like a trigger, it starts no event while the signal is up, but finishes those begun.
    if (sentSinceLook) {
      send();
      while (client.awaitBusy(false, BUSY_WAIT).join().busy()) {
        LOG.info("Waiting for the busy signal to clear");
      }
      sentSinceLook = false;
    }
    boolean whole = true;
    for (int subdetector = 0; subdetector < file.subdetectors; subdetector++) {
      Optional<byte[]> value = file.fragment(row, subdetector);
      whole &= value.isPresent();
      if (value.isPresent()) {
        unsent.add(new Put(event, subdetector, value.get()));
        unsentBytes += value.get().length;
      }
      if (unsentBytes >= MOST_BYTES || unsent.size() >= MOST_PUTS) {
        send();
      }
    }
    seen.addLong(event);
    if (!whole) {
      unmarked.add(event);
    }
  }

  private void send() throws InterruptedException {
    while (!unsent.isEmpty()) {
      List<Put> puts = List.copyOf(unsent);
      unsent.clear();
      List<CompletableFuture<PutResult>> results =
          puts.stream().map(put -> client.put(run, put.event, put.subdetector, put.value)).toList();
      for (int i = 0; i < puts.size(); i++) {
        settle(puts.get(i), results.get(i).join());
      }
      Thread.sleep(unsent.isEmpty() ? 0 : FULL_PAUSE_MS);
    }
    unmarked.stream()
        .map(event -> client.admin().markIncomplete(run, event, event))
        .toList()
        .forEach(CompletableFuture::join);
    incomplete += unmarked.size();
    bytes += unsentBytes;
    unmarked.clear();
    unsentBytes = 0;
    sentSinceLook = true;
  }

  private void settle(Put put, PutResult result) {
    if (result.answer() == Answer.FULL) {
      unsent.add(put);
    } else if (result.answer() == Answer.FINISHED) {
      finished.addLong(put.event);
    } else if (!result.saved()) {
      throw new EvbufException(
          result.answer(),
          "subdetector %d of event %s was not saved. %s"
              .formatted(put.subdetector, Long.toUnsignedString(put.event), result.message())
              .strip());
    }
  }
}
