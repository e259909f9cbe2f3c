package org.evbuf.cli;

import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import org.evbuf.client.ClientThreads;
import org.evbuf.protocol.net.BackgroundStream;

/**
 * Ends a long-running command that has lost a thread, so that whatever started it can do so again.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The action ends the process.
final class Watchdog {
  /** Without shutdown hooks, which would wait for the thread that is gone. */
  static final Watchdog PROCESS = new Watchdog(Runtime.getRuntime()::halt);

  private final IntConsumer exit;

  Watchdog(IntConsumer exit) {
    this.exit = exit;
  }

  /** A thread for clients, which lasts as long as the process. */
  ClientThreads clientThread() {
    ClientThreads threads = new ClientThreads(1);
    watch(threads.anyEnded(), "its client's thread");
    return threads;
  }

  void watch(CompletableFuture<?> lost, String what) {
    lost.thenRun(
        () -> {
          try {
            Output.note("this program has lost " + what + ", and exits");
            BackgroundStream.beforeExit();
          } finally {
            exit.accept(Exit.FAILED);
          }
        });
  }
}
