package org.evbuf.archive;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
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

  private static final long SLOWEST_BYTES_PER_MS = 4 << 10;
  private static final long POLL_MS = 100;

  private final BlockFiles files;
  private final long leastMs;
  private final StoredStreams stored;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("evbuf-archive-writer", true));
  private final Queue<CompletableFuture<?>> unanswered = new ConcurrentLinkedQueue<>();
  private final FileCounts counts;
  private final Runnable onFileEnded;
  private CompletableFuture<Void> writing = CompletableFuture.completedFuture(null);
  private List<Event> beingWritten = List.of();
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
    }
    beingWritten = batch.events();
    beganNanos = System.nanoTime();
    writing = CompletableFuture.runAsync(() -> store(batch), thread);
    var unused = writing.whenComplete((done, failure) -> onFileEnded.run());
  }

  boolean isIdle() {
    return writing.isDone();
  }

  /** Whether the present file has taken too long. Its events then go back, for other archivers. */
  boolean hangs() {
    if (writing.isDone()) {
      beingWritten = List.of();
      hung = false;
      return false;
    }
    long nowNanos = System.nanoTime();

    if (TimeUnit.NANOSECONDS.toMillis(nowNanos - beganNanos) <= leastMs) {
      return hung;
    }
    long idleNanos =
        beingWritten.stream()
            .mapToLong(event -> nowNanos - event.lastReadNanos())
            .reduce(nowNanos - beganNanos, Math::min);
    long tookMs = TimeUnit.NANOSECONDS.toMillis(idleNanos);
    long overMs = tookMs - leastMs;
    if (!hung && overMs > 0 && overMs > bytesOf(beingWritten) / SLOWEST_BYTES_PER_MS) {
      LOG.error(
          "A file has hung for {} s; its {} events stay in the buffer, and no more are claimed meanwhile",
          tookMs / 1000,
          beingWritten.size());
      hung = true;
      release(beingWritten);
    }
    return hung;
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

  /** As {@link #hangs} last said. Any thread may ask. */
  boolean hung() {
    return hung;
  }

  /** For an event that all its streams have. */
  CompletableFuture<Outcome> delete(Event event) {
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
    Path file;
    try {
      file = files.store(batch);
    } catch (IOException failure) {
      LOG.error(
          "Can't write a file of run {} ({}); its {} events stay in the buffer",
          batch.key().run(),
          failure.toString(),
          events.size());
      counts.onFailed(!(failure instanceof PartialFailure));
      var unused = settle(events);
      return;
    }
    counts.onStored(events.size(), bytesOf(events));
    LOG.info("Wrote {} with {} events", file, events.size());
    events.forEach(event -> stored.add(batch.key(), event.grant().event()));
    // Not waited for, so that a group without a majority holds up no other group's events.
    List<CompletableFuture<Outcome>> deletes = settle(events);
    track(all(deletes).thenRun(() -> reportRepeats(file, deletes)));
  }

  /**
   * Ends the claims of the events whose last file this was, and returns the deletes. Until then a
   * very large event needs its token, to be read for its other streams.
   */
  private List<CompletableFuture<Outcome>> settle(List<Event> events) {
    List<CompletableFuture<Outcome>> deletes = new ArrayList<>();
    for (Event event : events) {
      if (!event.onFileEnded()) {
        continue;
      }
      if (stored.lacking(event.grant()).isEmpty()) {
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

  private static void reportRepeats(Path file, List<CompletableFuture<Outcome>> deletes) {
    List<Outcome> failed =
        deletes.stream().map(CompletableFuture::join).filter(outcome -> !outcome.ok()).toList();
    if (!failed.isEmpty()) {
      LOG.warn(
          "{} events of {} were not deleted ({}), so another file may repeat them",
          failed.size(),
          file,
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
    thread.shutdown();
    awaitFile();
    unanswered.forEach(CompletableFuture::join);
  }
}
