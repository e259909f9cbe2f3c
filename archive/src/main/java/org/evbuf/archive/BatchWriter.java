package org.evbuf.archive;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.evbuf.client.Claim;
import org.evbuf.client.Outcome;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores one batch at a time on a thread of its own, and then deletes those of its events that are
 * in all their streams, or gives them back if it could not be stored. Only the archiver's thread
 * may call it.
 */
final class BatchWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

  /**
   * A file hangs after so many leases, and the time that the slowest useful disk would take. That
   * counts from the last page that was read for it, as a slow link is no fault of the disk.
   */
  private static final int LEASES_PER_FILE = 2;

  private static final long MOST_SET_ASIDE_BYTES = Runtime.getRuntime().maxMemory() / 4;
  private static final long POLL_MS = 100;

  private final BlockFiles files;
  private final long leastMs;
  private final StoredStreams stored;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(new DefaultThreadFactory("evbuf-archive-writer", true));
  private final Queue<CompletableFuture<?>> unanswered = new ConcurrentLinkedQueue<>();
  private final FileCounts counts;
  private final Runnable onFileEnded;
  private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);
  private Optional<Batch> beingWritten = Optional.empty();
  private CompletableFuture<Boolean> diskWorks = CompletableFuture.completedFuture(false);

  /** The files that hang though the folder's disk works. Their streams are left out meanwhile. */
  private final Map<Batch.Key, Batch> setAside = new ConcurrentHashMap<>();

  private long beganNanos;
  private volatile boolean hung;

  /** {@code onFileEnded} is called on the writer's thread. */
  BatchWriter(
      BlockFiles files,
      StoredStreams stored,
      FileCounts counts,
      ArchiveOptions options,
      Runnable onFileEnded) {
    this.counts = counts;
    this.onFileEnded = onFileEnded;
    leastMs = (long) LEASES_PER_FILE * options.leaseMs() + options.shipTime().toMillis();
    this.files = files;
    this.stored = stored;
  }

  /**
   * Waits for the batch before, which is what holds claims back when the disk is slow. If that
   * hangs, this one's events go back too.
   */
  void write(Batch batch) {
    if (!awaitFile()) {
      release(batch.events());
      return;
    } else if (setAside.containsKey(batch.key())) {
      var unused = settle(batch.events(), false);
      return;
    }
    beingWritten = Optional.of(batch);
    beganNanos = System.nanoTime();
    writing = CompletableFuture.runAsync(() -> store(batch), threads);
    var unused = writing.whenComplete((done, failure) -> onFileEnded.run());
  }

  boolean isIdle() {
    return writing.isDone();
  }

  /**
   * Whether the present file has taken too long, and no other can be expected to fare better. Its
   * events go back either way, for other archivers.
   */
  boolean hangs() {
    if (hung && diskWorks.getNow(false)) {
      beingWritten.ifPresent(this::setAside);
    }
    if (writing.isDone()) {
      beingWritten = Optional.empty();
      hung = false;
    } else if (!hung && beingWritten.filter(this::isOverdue).isPresent()) {
      Batch batch = beingWritten.orElseThrow();
      LOG.error(
          "A file of the stream {} of run {} has hung; its {} events stay in the buffer",
          batch.key().stream(),
          batch.key().run(),
          batch.events().size());
      hung = true;
      release(batch.events());
      diskWorks = CompletableFuture.supplyAsync(files::diskWorks, threads);
    }
    return hung;
  }

  private boolean isOverdue(Batch batch) {
    long nowNanos = System.nanoTime();
    if (TimeUnit.NANOSECONDS.toMillis(nowNanos - beganNanos) <= leastMs) {
      return false;
    }
    long idleNanos =
        batch.events().stream()
            .mapToLong(event -> nowNanos - event.lastReadNanos())
            .reduce(nowNanos - beganNanos, Math::min);
    return TimeUnit.NANOSECONDS.toMillis(idleNanos) - leastMs
        > bytesOf(batch.events()) / HangWatch.SLOWEST_BYTES_PER_MS;
  }

  /** Leaves the file to its thread, if the heap has room for its events. */
  private void setAside(Batch batch) {
    long heldBytes = setAside.values().stream().mapToLong(Batch::weightBytes).sum();
    if (heldBytes + batch.weightBytes() <= MOST_SET_ASIDE_BYTES) {
      setAside.put(batch.key(), batch);
      var unused = writing.whenComplete((done, failure) -> setAside.remove(batch.key()));
      writing = CompletableFuture.completedFuture(null);
    }
  }

  /** Returns false if it hangs. */
  private boolean awaitFile() {
    while (!hangs()) {
      writing.copy().completeOnTimeout(null, POLL_MS, TimeUnit.MILLISECONDS).join();
      if (writing.isDone()) {
        writing.join();
        return true;
      }
    }
    return false;
  }

  private void release(List<Event> events) {
    events.forEach(event -> track(event.claim().release()));
  }

  private static long bytesOf(List<Event> events) {
    return events.stream().mapToLong(Event::payloadBytes).sum();
  }

  /** Whether any file hangs. Any thread may ask. */
  boolean hung() {
    return hung || !setAside.isEmpty();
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
    try {
      storeLacking(batch);
    } catch (IOException | RuntimeException | Error failure) {
      LOG.error(
          "Can't write a file of run {} ({}); its {} events stay in the buffer",
          batch.key().run(),
          failure.toString(),
          events.size());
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
      counts.onStored(batch.key(), events.size(), bytesOf(events));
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
      if (event.isInAllFiles()) {
        deletes.add(delete(event));
      } else {
        track(event.claim().release());
      }
    }
    return deletes;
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

  /** Waits for the last file, unless it hangs, and for the answers to its deletes. */
  @Override
  public void close() {
    awaitFile();
    threads.shutdown();
    unanswered.forEach(CompletableFuture::join);
  }
}
