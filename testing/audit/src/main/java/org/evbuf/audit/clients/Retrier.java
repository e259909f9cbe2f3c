package org.evbuf.audit.clients;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Sends retries and conflicting values. While one waits, {@code reads} gets its key again and
 * again, so that the history shows whether an owner was answering.
 */
record Retrier(Recorder puts, Recorder reads, EventSource eventSource, SplittableRandom random) {
  private static final int READ_EVERY_MS = 50;

  void step() {
    eventSource
        .recall(random)
        .ifPresent(piece -> send(random.nextBoolean() ? piece : piece.rival()));
  }

  private void send(PlannedFragment piece) {
    CompletableFuture<Boolean> answered =
        CompletableFuture.runAsync(() -> puts.put(List.of(piece)), put -> new Thread(put).start())
            .thenApply(unused -> true);
    while (!answered.copy().completeOnTimeout(false, READ_EVERY_MS, TimeUnit.MILLISECONDS).join()) {
      reads.get(piece.key());
    }
  }
}
