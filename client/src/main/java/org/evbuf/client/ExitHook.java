package org.evbuf.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.evbuf.protocol.net.BackgroundLogger;

/**
 * Lets the puts of clients that were never closed reach their results before the JVM ends. The JVM
 * halts once its last hook has ended, so a put that comes after this one's wait does the waiting
 * itself.
 */
final class ExitHook {
  private static final int POLL_MS = 1;

  /** How often it checks whether a client's thread that is held up is the one ending the JVM. */
  private static final int HELD_UP_MS = 1_000;

  private static final Map<EvbufClient, Open> OPEN = new ConcurrentHashMap<>();
  private static volatile boolean ended;

  static {
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(ExitHook::run, "evbuf-exit"));
    } catch (IllegalStateException alreadyEnding) {
      ended = true;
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

  static Consumer<PutResult> beforePut(Consumer<PutResult> onResult) {
    return ended ? new LatePut(onResult, new CompletableFuture<>()) : onResult;
  }

  static void afterPut(EvbufClient client, Consumer<PutResult> onResult) {
    Open open = ended ? OPEN.get(client) : null;
    if (open != null) {
      // The hook may have ended between the two calls.
      open.await(
          onResult instanceof LatePut put ? put.stillOut::copy : open.hasPuts, System.nanoTime());
    }
  }

  private static void run() {
    long beganNs = System.nanoTime();
    OPEN.values().forEach(client -> client.await(client.hasPuts, beganNs));
    ended = true;
    // For the puts that came just before that.
    long againNs = System.nanoTime();
    OPEN.values().forEach(client -> client.await(client.hasPuts, againNs));
  }

  private static boolean isClients(Thread thread) {
    return thread.getName().startsWith(ClientThreads.NAME);
  }

  private static boolean aCallbackIsExiting() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(thread -> isClients(thread.getKey()))
        .flatMap(thread -> Arrays.stream(thread.getValue()))
        .anyMatch(
            frame ->
                frame.getClassName().equals(Runtime.class.getName())
                    && frame.getMethodName().equals("exit"));
  }

  private record LatePut(Consumer<PutResult> caller, CompletableFuture<Boolean> stillOut)
      implements Consumer<PutResult> {
    @Override
    public void accept(PutResult result) {
      try {
        caller.accept(result);
      } finally {
        stillOut.complete(false);
      }
    }
  }

  /**
   * All waits for one client share its deadline, so puts that keep coming can't prolong an exit.
   * Time counts while any thread waits.
   */
  private static final class Open {
    private final Supplier<CompletableFuture<Boolean>> hasPuts;
    private final AtomicBoolean gaveUp = new AtomicBoolean();
    private long patienceNs;
    private long countedToNs = System.nanoTime();

    Open(Supplier<CompletableFuture<Boolean>> hasPuts, Duration deadline) {
      this.hasPuts = hasPuts;
      patienceNs = deadline.plusMillis(HELD_UP_MS).toNanos();
    }

    void await(Supplier<CompletableFuture<Boolean>> stillOut, long beganNs) {
      if (isClients(Thread.currentThread())) {
        giveUp();
      }
      while (!gaveUp.get()) {
        Boolean any = stillOut.get().completeOnTimeout(null, HELD_UP_MS, MILLISECONDS).join();
        boolean outOfTime = countWaitSince(beganNs);
        if (Boolean.FALSE.equals(any)) {
          return;
        }
        if (outOfTime || (any == null && aCallbackIsExiting())) {
          giveUp();
        }
        LockSupport.parkNanos(MILLISECONDS.toNanos(POLL_MS));
      }
    }

    /** Returns whether the deadline is used up. */
    private synchronized boolean countWaitSince(long beganNs) {
      long nowNs = System.nanoTime();
      patienceNs -= Math.min(nowNs - beganNs, nowNs - countedToNs);
      countedToNs = nowNs;
      return patienceNs < 0;
    }

    private void giveUp() {
      if (!gaveUp.getAndSet(true)) {
        BackgroundLogger.toStandardError(
            "evbuf: the JVM ends, and puts that have no result yet may be unsaved");
      }
    }
  }
}
