package org.evbuf.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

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
import org.jspecify.annotations.Nullable;

/**
 * Lets the puts of clients that were never closed reach their results before the JVM ends, and
 * their refusals the controller. The JVM halts once its last hook has ended, so a put that comes
 * after this one's wait does the waiting itself.
 */
final class ExitHook {
  private static final int POLL_MS = 1;

  /** How often it checks whether a client's thread that is held up is the one ending the JVM. */
  private static final int HELD_UP_MS = 1_000;

  /** A lock that a late put's callback awaits for so long is taken to be its caller's. */
  private static final int LOCKED_OUT_MS = 500;

  /** How long in all a client's late puts wait for the controller to hear of their refusals. */
  private static final int LATE_REPORTS_MS = 1_000;

  private static final Map<EvbufClient, Open> OPEN = new ConcurrentHashMap<>();
  private static volatile boolean ended;

  /** From then on no put waits for a lock, as its caller may take that anew for each. */
  private static volatile boolean wasLockedOut;

  static {
    try {
      Runtime.getRuntime().addShutdownHook(new Thread(ExitHook::run, "evbuf-exit"));
    } catch (IllegalStateException alreadyEnding) {
      ended = true;
    }
  }

  private ExitHook() {}

  static void add(
      EvbufClient client,
      Supplier<CompletableFuture<Boolean>> hasPuts,
      Supplier<CompletableFuture<Void>> flushRefusals,
      Duration deadline) {
    OPEN.put(client, new Open(hasPuts, flushRefusals, deadline));
  }

  static void remove(EvbufClient client) {
    OPEN.remove(client);
  }

  static Consumer<PutResult> beforePut(Consumer<PutResult> onResult) {
    return new Put(onResult);
  }

  static void afterPut(EvbufClient client, Consumer<PutResult> onResult) {
    Open open = ended ? OPEN.get(client) : null;
    if (open != null) {
      Put put = (Put) onResult;
      open.await(() -> CompletableFuture.completedFuture(!put.isOver()), System.nanoTime());
      open.awaitReport();
    }
  }

  /** For a client that closes: waits briefly for the callbacks of the puts that it has ended. */
  static void awaitCallbacks() {
    if (ended && !isClients(Thread.currentThread())) {
      LateCallbacks.drained().completeOnTimeout(null, HELD_UP_MS, MILLISECONDS).join();
    }
  }

  private static void run() {
    long beganNs = System.nanoTime();
    OPEN.values().forEach(open -> open.await(open.hasPuts, beganNs));
    ended = true;
    // For the puts that came just before that.
    long againNs = System.nanoTime();
    OPEN.values().forEach(open -> open.await(open::hasPutsOrCallbacks, againNs));
    CompletableFuture<?>[] reported =
        OPEN.values().stream()
            .map(open -> open.flushRefusals.get())
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(reported).completeOnTimeout(null, HELD_UP_MS, MILLISECONDS).join();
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

  /** The callback of a put that returns a future. */
  record Completion(CompletableFuture<PutResult> future) implements Consumer<PutResult> {
    @Override
    public void accept(PutResult result) {
      future.complete(result);
    }
  }

  /** Every put has one, since the hook may end while the put is being made. */
  private static final class Put implements Consumer<PutResult> {
    private final Consumer<PutResult> onResult;
    private final Thread caller = Thread.currentThread();

    /** A future that is complete before its put returns runs none of the program's code. */
    private final boolean cannotBlock;

    private volatile @Nullable PutResult late;
    private volatile boolean reported;
    private @Nullable Long lockedOutSinceNs;

    Put(Consumer<PutResult> onResult) {
      this.onResult = onResult;
      cannotBlock = ended && onResult instanceof Completion;
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public void accept(PutResult result) {
      if (ended && !cannotBlock && Thread.currentThread() != caller) {
        late = result;
        LateCallbacks.add(() -> report(result));
      } else {
        report(result);
      }
    }

    private void report(PutResult result) {
      try {
        onResult.accept(result);
      } finally {
        reported = true;
      }
    }

    /** If its callback can't run before the caller goes on, the JVM may halt first. */
    boolean isOver() {
      PutResult result = late;
      if (reported || result == null || !isLockedOut()) {
        return reported;
      }
      if (!result.saved()) {
        BackgroundLogger.toStandardError(
            "evbuf: the JVM ends, and the callback of a put may not hear of its %s %s"
                .formatted(result.answer(), result.message()));
      }
      return true;
    }

    private boolean isLockedOut() {
      if (!LateCallbacks.awaitLock()) {
        lockedOutSinceNs = null;
        return false;
      }
      if (lockedOutSinceNs == null) {
        lockedOutSinceNs = System.nanoTime();
      } else if (System.nanoTime() - lockedOutSinceNs >= MILLISECONDS.toNanos(LOCKED_OUT_MS)) {
        wasLockedOut = true;
      }
      return wasLockedOut;
    }
  }

  /** Time that many waits share. It counts while any thread waits. */
  private static final class Budget {
    private long leftNs;
    private long countedToNs = System.nanoTime();

    Budget(Duration length) {
      leftNs = length.toNanos();
    }

    /** Returns the nanoseconds that are left. */
    synchronized long countWaitSince(long beganNs) {
      long nowNs = System.nanoTime();
      leftNs -= Math.min(nowNs - beganNs, nowNs - countedToNs);
      countedToNs = nowNs;
      return leftNs;
    }

    synchronized long leftNs() {
      return leftNs;
    }
  }

  /**
   * All waits for one client's results share its deadline, so puts that keep coming can't prolong
   * an exit. Waits for the controller have a budget of their own, and take nothing from later puts.
   */
  private static final class Open {
    private final Supplier<CompletableFuture<Boolean>> hasPuts;
    private final Supplier<CompletableFuture<Void>> flushRefusals;
    private final AtomicBoolean gaveUp = new AtomicBoolean();
    private final Budget forResults;
    private final Budget forReports = new Budget(Duration.ofMillis(LATE_REPORTS_MS));

    Open(
        Supplier<CompletableFuture<Boolean>> hasPuts,
        Supplier<CompletableFuture<Void>> flushRefusals,
        Duration deadline) {
      this.hasPuts = hasPuts;
      this.flushRefusals = flushRefusals;
      forResults = new Budget(deadline.plusMillis(HELD_UP_MS));
    }

    CompletableFuture<Boolean> hasPutsOrCallbacks() {
      return hasPuts.get().thenCompose(any -> LateCallbacks.drained().thenApply(unused -> any));
    }

    void await(Supplier<CompletableFuture<Boolean>> stillOut, long beganNs) {
      if (isClients(Thread.currentThread())) {
        giveUp();
      }
      long checkedNs = System.nanoTime();
      while (!gaveUp.get()) {
        Boolean any = stillOut.get().completeOnTimeout(null, HELD_UP_MS, MILLISECONDS).join();
        boolean outOfTime = forResults.countWaitSince(beganNs) < 0;
        if (Boolean.FALSE.equals(any)) {
          return;
        }
        boolean heldUp = System.nanoTime() - checkedNs >= MILLISECONDS.toNanos(HELD_UP_MS);
        checkedNs = heldUp ? System.nanoTime() : checkedNs;
        if (outOfTime || (heldUp && aCallbackIsExiting())) {
          giveUp();
        }
        LockSupport.parkNanos(MILLISECONDS.toNanos(POLL_MS));
      }
    }

    void awaitReport() {
      long beganNs = System.nanoTime();
      CompletableFuture<Void> reported = flushRefusals.get();
      if (!reported.isDone() && !isClients(Thread.currentThread())) {
        reported.copy().completeOnTimeout(null, forReports.leftNs(), NANOSECONDS).join();
        forReports.countWaitSince(beganNs);
      }
    }

    private void giveUp() {
      if (!gaveUp.getAndSet(true)) {
        BackgroundLogger.toStandardError(
            "evbuf: the JVM ends, and puts that have no result yet may be unsaved");
      }
    }
  }
}
