package org.evbuf.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Lets the puts of clients that were never closed reach their results before the JVM ends. */
final class ExitHook {
  private static final int POLL_MS = 10;

  /** How often it checks whether a client's thread that is held up is the one ending the JVM. */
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
    while (client.hasPuts().get().completeOnTimeout(true, HELD_UP_MS, MILLISECONDS).join()) {
      if (System.nanoTime() - beganNs > longest.toNanos() || aCallbackIsExiting()) {
        // A log may have been shut down by now.
        System.err.println("evbuf: the JVM ends, and puts that have no result yet may be unsaved");
        return;
      }
      LockSupport.parkNanos(MILLISECONDS.toNanos(POLL_MS));
    }
  }

  private static boolean aCallbackIsExiting() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(thread -> thread.getKey().getName().startsWith(ClientThreads.NAME))
        .flatMap(thread -> Arrays.stream(thread.getValue()))
        .anyMatch(
            frame ->
                frame.getClassName().equals(Runtime.class.getName())
                    && frame.getMethodName().equals("exit"));
  }
}
