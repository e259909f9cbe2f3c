package org.evbuf.bench.load;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.evbuf.bench.record.LatePut;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.SlowPut;
import org.jspecify.annotations.Nullable;

/** Joins one readout's worst put of each second with its client's record of that put's message. */
final class LatePuts {
  /** A message's answers are handed out one after another. */
  private static final long SAME_ANSWER_MS = 100;

  private final EvbufClient client;
  private final long run;
  private @Nullable Noted worst;
  private List<SlowPut> earlier = List.of();

  private record Noted(LatePut put, long answeredEpochMs) {}

  LatePuts(EvbufClient client, long run) {
    this.client = client;
    this.run = run;
  }

  /** Call as the put is answered. */
  synchronized void add(LatePut put) {
    if (worst == null || put.waitUs() > worst.put.waitUs()) {
      worst = new Noted(put, System.currentTimeMillis());
    }
  }

  /** The worst put since the last call, if one was late. */
  CompletableFuture<List<LatePut>> take() {
    Noted noted;
    synchronized (this) {
      noted = worst;
      worst = null;
    }
    return client.slowPuts().thenApply(messages -> explain(noted, messages));
  }

  /** A put that was answered during the last call has its message in that call's list. */
  private synchronized List<LatePut> explain(@Nullable Noted noted, List<SlowPut> messages) {
    Stream<SlowPut> recent = Stream.concat(earlier.stream(), messages.stream());
    earlier = messages;
    if (noted == null) {
      return List.of();
    }
    long tookMs = (noted.put.answeredUs() - noted.put.madeUs()) / 1000;
    return List.of(
        recent
            .filter(message -> message.run() == run)
            .filter(message -> apartMs(message, noted) < SAME_ANSWER_MS)
            .filter(message -> message.tookMs() > tookMs - SAME_ANSWER_MS)
            .min(
                Comparator.comparingLong(
                    message -> apartMs(message, noted) + Math.abs(message.tookMs() - tookMs)))
            .map(noted.put::with)
            .orElse(noted.put));
  }

  private static long apartMs(SlowPut message, Noted noted) {
    return Math.abs(message.madeMs() + message.tookMs() - noted.answeredEpochMs);
  }
}
