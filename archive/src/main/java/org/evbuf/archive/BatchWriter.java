package org.evbuf.archive;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.Outcome;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores batches on threads of its own, and then deletes those of their events that are in all
 * their streams, or gives them back if they could not be stored. It begins a file once the others
 * have ended or are slow, and each stream has one at a time. Only the archiver's thread may call
 * it.
 */
final class BatchWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

  /** A file hangs after so many leases, and the time that the slowest useful disk would take. */
  private static final int LEASES_PER_FILE = 2;

  private static final int MOST_SLOW_FILES = 64;
  private static final long LEAST_ROOM_BYTES = 4 << 20;
  private static final long POLL_MS = 100;

  private final BlockFiles files;
  private final long leastMs;

  /** The command runs for one file at a time, so no file could overtake another. */
  private final boolean ships;

  private final boolean givesUpDamaged;

  /** For the file that fills, the one that is written, and those of slow streams. */
  private final long mostHeldBytes;

  private final StoredStreams stored;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("evbuf-archive-writer", true));
  private final Queue<CompletableFuture<?>> unanswered = new ConcurrentLinkedQueue<>();
  private final FileCounts counts;
  private final Runnable onFileEnded;
  private final Map<Batch.Key, FileInWriting> writing = new HashMap<>();

  private final FailedStreams failed;

  /** Each waits for its stream's slow file. */
  private final List<Batch> queued = new ArrayList<>();

  private CompletableFuture<Boolean> probe = CompletableFuture.completedFuture(true);
  private long probedNanos;
  private boolean diskWorked;
  private volatile boolean hung;

  /**
   * @param batchBytes the most that the caller gathers for a file
   * @param onFileEnded is called on the file's thread
   */
  BatchWriter(
      BlockFiles files,
      StoredStreams stored,
      FileCounts counts,
      ArchiveOptions options,
      long batchBytes,
      Runnable onFileEnded) {
    this.counts = counts;
    this.onFileEnded = onFileEnded;
    leastMs = (long) LEASES_PER_FILE * options.leaseMs() + options.shipTime().toMillis();
    ships = options.shipper().isPresent();
    givesUpDamaged = options.givesUpDamaged();
    mostHeldBytes = ArchiveOptions.mostHeldBytes(batchBytes, Runtime.getRuntime().maxMemory());
    failed = new FailedStreams(options.fileMs());
    this.files = files;
    this.stored = stored;
  }

  /**
   * Waits until it {@link #takesMore}. If it {@link #hangs}, or the stream's own file does, the
   * events go back.
   */
  void write(Batch batch) {
    await(() -> takesMore() || hangs());
    if (hangs()) {
      release(batch.events());
    } else {
      queued.add(batch);
      advance();
    }
  }

  /** Whether all its files are slow, and the heap has room for another. */
  boolean takesMore() {
    advance();
    return writing.values().stream().allMatch(file -> file.slow) && hasRoom();
  }

  private boolean hasRoom() {
    return writing.size() < MOST_SLOW_FILES && roomBytes() >= LEAST_ROOM_BYTES;
  }

  /** How large the next files may be, beside those of slow streams. */
  long roomBytes() {
    Stream<Batch> slow =
        writing.values().stream().filter(file -> file.slow).map(file -> file.batch);
    return (mostHeldBytes - Stream.concat(slow, queued.stream()).mapToLong(Batch::heldBytes).sum())
        / 2;
  }

  /** The streams whose file hangs or has failed, or that have another waiting. */
  Stream<Batch.Key> streamsBehind() {
    Stream<Batch> hanging =
        writing.values().stream().filter(file -> file.hung).map(file -> file.batch);
    return Stream.concat(
            Stream.concat(hanging, queued.stream()).map(Batch::key), failed.resting().stream())
        .filter(Batch.Key::canBeShunned);
  }

  boolean isSlow(Batch.Key stream) {
    FileInWriting file = writing.get(stream);
    return file != null && file.slow;
  }

  /** Whether a batch of the stream would have to wait. */
  boolean isWriting(Batch.Key stream) {
    FileInWriting file = writing.get(stream);
    return file != null && !file.hung;
  }

  /** Whether a file has taken too long, and no other can be expected to fare better. */
  boolean hangs() {
    advance();
    return hung && !(diskWorks() && hasRoom());
  }

  /**
   * The folder's own disk is tried as a file hangs, and once a second for as long as that fails.
   */
  private boolean diskWorks() {
    long probeMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - probedNanos);
    boolean due = probeMs >= FileInWriting.PATIENCE_MS;
    if (due && !probe.getNow(true)) {
      startProbe();
    }
    return probe.getNow(diskWorked && !due);
  }

  private void startProbe() {
    if (probe.isDone()) {
      diskWorked = probe.join();
      probedNanos = System.nanoTime();
      probe = CompletableFuture.supplyAsync(files::diskWorks, threads);
    }
  }

  private void advance() {
    writing.values().removeIf(file -> file.ended.isDone());
    long diskMs =
        writing.values().stream().mapToLong(file -> file.hung ? 0 : file.batch.payloadBytes()).sum()
            / HangWatch.SLOWEST_BYTES_PER_MS;
    for (FileInWriting file : writing.values()) {
      if (!file.hung && file.isIdleFor(leastMs + diskMs)) {
        onHung(file);
      }
      file.slow = file.slow || file.hung || (!ships && file.keepsOthersWaiting());
    }
    hung = writing.values().stream().anyMatch(file -> file.hung);
    for (Iterator<Batch> batches = queued.iterator(); batches.hasNext(); ) {
      Batch batch = batches.next();
      if (!isWriting(batch.key())) {
        batches.remove();
        begin(batch);
      }
    }
  }

  /** Its events go back, for other archivers. */
  private void onHung(FileInWriting file) {
    Batch batch = file.batch;
    LOG.error(
        "A file of the stream {} of run {} has hung; its {} events stay in the buffer",
        batch.key().stream(),
        batch.key().run(),
        batch.events().size());
    file.hung = true;
    release(batch.events());
    startProbe();
  }

  private void begin(Batch batch) {
    if (writing.containsKey(batch.key()) || failed.isTooCostlyToTry(batch.key())) {
      var unused = settle(batch.events(), false);
      return;
    }
    CompletableFuture<Void> ended = CompletableFuture.runAsync(() -> store(batch), threads);
    writing.put(batch.key(), new FileInWriting(batch, ended));
    var unused = ended.whenComplete((done, failure) -> onFileEnded.run());
  }

  private void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      CompletableFuture.anyOf(
              writing.values().stream()
                  .map(file -> file.ended)
                  .toArray(CompletableFuture<?>[]::new))
          .completeOnTimeout(null, POLL_MS, TimeUnit.MILLISECONDS)
          .join();
    }
  }

  private void release(List<Event> events) {
    events.forEach(event -> track(event.claim().release()));
  }

  /** Whether any file hangs. Any thread may ask. */
  boolean hung() {
    return hung;
  }

  /** For an event that all its streams have. */
  private CompletableFuture<Outcome> delete(Event event) {
    Claim claim = event.claim();
    CompletableFuture<Outcome> answer =
        claim
            .delete()
            .thenApply(
                outcome -> {
                  claim.stopRenewing();
                  if (outcome.ok()) {
                    stored.forget(claim.grant());
                  }
                  return outcome;
                });
    track(answer);
    return answer;
  }

  private void store(Batch batch) {
    List<Event> events = batch.events();
    long beganNanos = System.nanoTime();
    try {
      storeLacking(batch);
      failed.onStored();
    } catch (IOException | RuntimeException | Error failure) {
      LOG.error(
          "Can't write a file of run {} ({}); its {} events stay in the buffer",
          batch.key().run(),
          failure.toString(),
          events.size());
      if (!events.get(0).isGiant()) { // A giant also fails if it can't be read.
        long tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - beganNanos);
        failed.onFailed(batch.key(), ships ? tookMs : 0);
      }
      counts.onFailed(batch.key(), !(failure instanceof PartialFailure));
      var unused = settle(events, false);
      return;
    }
    // Not waited for, so that a group without a majority holds up no other group's events.
    List<CompletableFuture<Outcome>> deletes = settle(events, true);
    Batch.Key stream = batch.key();
    track(all(deletes).thenRun(() -> reportRepeats(stream, deletes)));
  }

  /** Returns once the batch's stream has all its events. */
  private void storeLacking(Batch batch) throws IOException {
    Batch lacking = new Batch(batch.key(), batch.dueMs());
    for (Event event : batch.events()) {
      if (!stored.has(batch.key(), event)) {
        lacking.add(event);
      }
    }
    List<Event> events = lacking.events();
    if (!events.isEmpty()) {
      Path file = files.store(lacking);
      counts.onStored(batch.key(), events.size(), lacking.payloadBytes());
      LOG.info("Wrote {} with {} events", file, events.size());
      for (Event event : events) {
        stored.add(batch.key(), event);
      }
    }
  }

  /**
   * Ends the claims of the events whose last file this was, and returns the deletes. Until then a
   * very large event needs its token, to be read for its other streams.
   */
  private List<CompletableFuture<Outcome>> settle(List<Event> events, boolean inFile) {
    List<CompletableFuture<Outcome>> deletes = new ArrayList<>();
    for (Event event : events) {
      if (!event.onFileEnded(inFile)) {
        continue;
      }
      if (!event.isInAllFiles()) {
        track(event.claim().release());
      } else if (!event.damage().exists()) {
        deletes.add(delete(event));
      } else if (givesUpDamaged) {
        track(giveUp(event));
      } else {
        reportDamage(event, "the event stays in the buffer, as the error may pass");
        event.damage().onRestStored().run();
        track(event.claim().release());
      }
    }
    return deletes;
  }

  /** A fragment may have been mended since the search, and would then be in no file. */
  private CompletableFuture<Void> giveUp(Event event) {
    return event
        .damage()
        .recheck()
        .get()
        .exceptionally(failure -> false)
        .thenCompose(
            stillDamaged -> {
              if (!stillDamaged) {
                reportDamage(
                    event, "the event stays in the buffer, as a second read did not confirm that");
                return all(List.of(event.claim().release()));
              }
              reportDamage(event, "they are given up");
              List<CompletableFuture<Outcome>> deletes = List.of(delete(event));
              return all(deletes)
                  .thenRun(() -> reportRepeats(Batch.Key.ofDamaged(event.grant()), deletes));
            });
  }

  private static void reportDamage(Event event, String fate) {
    LOG.warn(
        "The subdetectors {} of event {} of run {} can't be read. The others are stored in {}, and {}",
        event.damage().subdetectors(),
        Long.toUnsignedString(event.grant().event()),
        event.grant().run(),
        Batch.DAMAGED,
        fate);
  }

  private static CompletableFuture<Void> all(List<CompletableFuture<Outcome>> calls) {
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  private static void reportRepeats(Batch.Key stream, List<CompletableFuture<Outcome>> deletes) {
    List<Outcome> failed =
        deletes.stream().map(CompletableFuture::join).filter(outcome -> !outcome.ok()).toList();
    if (!failed.isEmpty()) {
      LOG.warn(
          "{} events of the stream {} of run {} were not deleted ({}), so another file may repeat them",
          failed.size(),
          stream.stream(),
          stream.run(),
          failed.get(0).answer());
    }
  }

  /** Makes {@link #close} wait for the call. */
  void track(CompletableFuture<?> call) {
    for (var oldest = unanswered.iterator(); oldest.hasNext() && oldest.next().isDone(); ) {
      oldest.remove();
    }
    unanswered.add(call);
  }

  /** Waits for the files that don't hang, and for the answers to their deletes. */
  @Override
  public void close() {
    await(
        () -> {
          advance();
          return writing.values().stream().allMatch(file -> file.hung);
        });
    threads.shutdown();
    unanswered.forEach(CompletableFuture::join);
  }
}
