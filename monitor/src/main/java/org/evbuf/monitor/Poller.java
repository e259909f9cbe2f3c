package org.evbuf.monitor;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a question on a thread of its own, so that what is asked bears the same load however many
 * people look, and so that no HTTP client waits for it.
 */
final class Poller implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Poller.class);

  interface Poll {
    void run() throws InterruptedException;
  }

  private final ScheduledExecutorService thread;
  private boolean failing;

  /** Completes if an error has ended the polls. */
  final CompletableFuture<Void> broken = new CompletableFuture<>();

  @SuppressWarnings("FutureReturnValueIgnored") // The task handles its own failures.
  Poller(String name, long pauseMs, Poll poll) {
    thread = Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory(name, true));
    thread.scheduleWithFixedDelay(() -> runOnce(poll), 0, pauseMs, TimeUnit.MILLISECONDS);
  }

  private void runOnce(Poll poll) {
    try {
      poll.run();
      failing = false;
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException failure) {
      if (!failing) {
        LOG.warn("A poll failed, and will be repeated without a further word", failure);
      }
      failing = true;
    } catch (Error fatal) {
      try {
        LOG.error("The polls have ended", fatal);
      } finally {
        broken.complete(null);
      }
      throw fatal;
    }
  }

  static long nowMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
