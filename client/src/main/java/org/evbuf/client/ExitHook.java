package org.evbuf.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.evbuf.client.core.ClientCore;
import org.slf4j.LoggerFactory;

/** Lets the puts of clients that were never closed reach their results before the JVM ends. */
final class ExitHook {
  private static final int POLL_MS = 10;

  /** A client's thread that is held up for this long may be the one that is ending the JVM. */
  private static final int HELD_UP_MS = 1_000;

  /** With each one's deadline. */
  private static final Map<ClientCore, Duration> OPEN = new ConcurrentHashMap<>();

  static {
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(ExitHook::awaitAll, "evbuf-exit"));
    } catch (IllegalStateException ending) {
      LoggerFactory.getLogger(ExitHook.class).debug("The first client was made at exit", ending);
    }
  }

  private ExitHook() {}

  static void add(ClientCore client, Duration deadline) {
    OPEN.put(client, deadline);
  }

  static void remove(ClientCore client) {
    OPEN.remove(client);
  }

  private static void awaitAll() {
    long beganNs = System.nanoTime();
    OPEN.forEach((client, deadline) -> await(client, beganNs, deadline.plusMillis(HELD_UP_MS)));
  }

  /** Puts that other threads go on making don't prolong the wait. */
  private static void await(ClientCore client, long beganNs, Duration longest) {
    while (System.nanoTime() - beganNs < longest.toNanos()
        && client.hasPuts().completeOnTimeout(false, HELD_UP_MS, MILLISECONDS).join()) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(POLL_MS));
    }
  }
}
