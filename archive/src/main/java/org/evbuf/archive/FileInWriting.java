package org.evbuf.archive;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A batch that a thread is storing. Only the archiver's thread may call it. */
final class FileInWriting {
  /** Other streams wait no longer for a file. */
  static final long PATIENCE_MS = 1_000;

  final Batch batch;
  final CompletableFuture<Void> ended;
  private final long beganNanos = System.nanoTime();

  /** Once it is, other streams' files are written beside it. */
  boolean slow;

  /** Once it has, its events have gone back. */
  boolean hung;

  FileInWriting(Batch batch, CompletableFuture<Void> ended) {
    this.batch = batch;
    this.ended = ended;
  }

  boolean keepsOthersWaiting() {
    return isIdleFor(PATIENCE_MS) && batch.events().stream().noneMatch(Event::awaitsPage);
  }

  /**
   * That counts from the last page that was read for it, as a slow link is no fault of the disk.
   */
  boolean isIdleFor(long ms) {
    long sinceNanos = System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ms);
    return beganNanos - sinceNanos < 0
        && batch.events().stream().allMatch(event -> event.lastReadNanos() - sinceNanos < 0);
  }
}
