package org.evbuf.archive;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells when one thread's step takes far too long. A call into a dead disk can't be ended. */
final class HangWatch {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);

  /** The slowest disk that is of any use. */
  static final long SLOWEST_BYTES_PER_MS = 4 << 10;

  static final Duration PATIENCE = Duration.ofSeconds(30);

  private final Duration patience;
  private volatile CompletableFuture<Boolean> overdue = new CompletableFuture<>();

  HangWatch(Duration patience) {
    this.patience = patience;
  }

  /** Ends the step before. {@code bytes} is how much this one reads or writes. */
  void begin(String step, long bytes) {
    end();
    long ms = patience.toMillis() + bytes / SLOWEST_BYTES_PER_MS;
    var unused =
        overdue
            .completeOnTimeout(true, ms, TimeUnit.MILLISECONDS)
            .thenAccept(
                late -> {
                  if (late) {
                    LOG.error("{} has hung for {} s", step, ms / 1000);
                  }
                });
  }

  void end() {
    overdue.complete(false);
    overdue = new CompletableFuture<>();
  }

  /** Any thread may ask. */
  boolean hangs() {
    return overdue.getNow(false);
  }
}
