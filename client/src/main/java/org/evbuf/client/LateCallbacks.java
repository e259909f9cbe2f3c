package org.evbuf.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.StampedLock;
import org.evbuf.protocol.net.BackgroundLogger;
import org.jspecify.annotations.Nullable;

/**
 * Runs the callbacks of puts that wait for their results, in order, on a thread of its own. The
 * caller of such a put may hold a lock that its callback takes, and its next put still needs the
 * client's thread. Any thread may call it.
 */
final class LateCallbacks {
  private static final ExecutorService QUEUE =
      Executors.newSingleThreadExecutor(LateCallbacks::newThread);

  private static volatile @Nullable Thread thread;

  private LateCallbacks() {}

  static void add(Runnable callback) {
    QUEUE.execute(
        () -> {
          try {
            callback.run();
          } catch (Throwable e) {
            new BackgroundLogger(LateCallbacks.class).error("The callback of a put threw", e);
          }
        });
  }

  /** Completes once the callbacks so far have run. */
  static CompletableFuture<Void> drained() {
    return thread == null
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.runAsync(() -> {}, QUEUE);
  }

  /** Whether they are held up by a lock. Whose it is can't be told, as a read lock has no owner. */
  static boolean awaitLock() {
    Thread running = thread;
    if (running == null) {
      return false;
    }
    Object blocker = LockSupport.getBlocker(running);
    return running.getState() == Thread.State.BLOCKED
        || blocker instanceof AbstractOwnableSynchronizer
        || blocker instanceof StampedLock;
  }

  private static Thread newThread(Runnable work) {
    Thread made = new Thread(work, ClientThreads.NAME + "-exit");
    made.setDaemon(true);
    thread = made;
    return made;
  }
}
