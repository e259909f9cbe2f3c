package org.evbuf.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Lets the puts of clients that were never closed reach their results before the JVM ends. */
final class ExitHook {
  private static final int POLL_MS = 10;

  /** A client's thread that is held up for this long may be the one that is ending the JVM. */
  private static final int HELD_UP_MS = 1_000;

  private record Open(Supplier<CompletableFuture<Boolean>> hasPuts, Duration deadline) {}

  private static final Map<EvbufClient, Open> OPEN = new ConcurrentHashMap<>();

  static {
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(ExitHook::awaitAll, "evbuf-exit"));
    } catch (IllegalStateException ending) {
      LoggerFactory.getLogger(ExitHook.class).debug("The first client was made at exit", ending);
    }
  }

  private ExitHook() {}

  static void add(
      EvbufClient client, Supplier<CompletableFuture<Boolean>> hasPuts, Duration deadline) {
    OPEN.put(client, new Open(hasPuts, deadline));
  }

  static void remove(EvbufClient client) {
    OPEN.remove(client);
  }

  private static void awaitAll() {
    long beganNs = System.nanoTime();
    OPEN.values().forEach(client -> await(client, beganNs));
  }

  /** Puts that other threads go on making don't prolong the wait. */
  private static void await(Open client, long beganNs) {
    Duration longest = client.deadline().plusMillis(HELD_UP_MS);
    while (System.nanoTime() - beganNs < longest.toNanos()
        && client.hasPuts().get().completeOnTimeout(false, HELD_UP_MS, MILLISECONDS).join()) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(POLL_MS));
    }
  }
}
