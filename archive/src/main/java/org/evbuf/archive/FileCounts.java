package org.evbuf.archive;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** How an archiver's files have ended. Any thread may call it. */
final class FileCounts {
  /** A stream that isn't tried again for so long has had its events taken by another archiver. */
  private static final Duration RETRIED_WITHIN = Duration.ofMinutes(10);

  private final Map<Batch.Key, Long> failedAtNanos = new HashMap<>();
  private Archiver.Totals totals = new Archiver.Totals(0, 0, 0, 0);
  private long diskFailures;

  synchronized void onStored(Batch.Key stream, long events, long bytes) {
    failedAtNanos.remove(stream);
    failedAtNanos.values().removeIf(at -> System.nanoTime() - at > RETRIED_WITHIN.toNanos());
    totals = totals.plusFile(events, bytes);
  }

  synchronized void onFailed(Batch.Key stream, boolean ofDisk) {
    failedAtNanos.put(stream, System.nanoTime());
    totals = totals.plusFailure();
    diskFailures += ofDisk ? 1 : 0;
  }

  synchronized Archiver.Totals totals() {
    return totals;
  }

  /** Whether the last file of any stream has failed. */
  synchronized boolean failing() {
    return !failedAtNanos.isEmpty();
  }

  /** How many files have failed in a way that any other would have. */
  synchronized long diskFailures() {
    return diskFailures;
  }
}
