package org.evbuf.archive;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The streams that rest after a failed file, since their backlogs would keep all others waiting.
 * Any thread may call it.
 */
final class FailedStreams {
  private static final long LEAST_REST_MS = 2_000;

  /**
   * @param costMs for how long no other file could be written
   */
  private record Failure(long atMs, long costMs) {}

  private final Map<Batch.Key, Failure> failures = new HashMap<>();
  private final long quietMs;
  private long storedMs = nowMs();

  /** {@code fileMs} is the longest that an event waits for its file to fill. */
  FailedStreams(long fileMs) {
    quietMs = fileMs + LEAST_REST_MS;
  }

  synchronized void onFailed(Batch.Key stream, long costMs) {
    failures.put(stream, new Failure(nowMs(), costMs));
  }

  synchronized void onStored() {
    storedMs = nowMs();
  }

  /** The others get as much time as it cost them, while they have a use for it. */
  synchronized List<Batch.Key> resting() {
    long nowMs = nowMs();
    failures
        .values()
        .removeIf(
            failure ->
                nowMs - failure.atMs > Math.max(LEAST_REST_MS, failure.costMs)
                    || nowMs - Math.max(failure.atMs, storedMs) > quietMs);
    return List.copyOf(failures.keySet());
  }

  /** Whether even a batch that is in hand should go back. */
  synchronized boolean isTooCostlyToTry(Batch.Key stream) {
    return resting().contains(stream)
        && failures.getOrDefault(stream, new Failure(0, 0)).costMs > LEAST_REST_MS;
  }

  private static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
