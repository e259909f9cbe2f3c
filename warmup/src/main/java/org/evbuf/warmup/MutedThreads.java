package org.evbuf.warmup;

import java.io.PrintStream;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Keeps the temporary nodes out of the log, where their elections would pass for the real node's.
 * They use the same loggers, so only the thread tells them apart.
 */
final class MutedThreads {
  private static final InheritableThreadLocal<Boolean> MUTED = new InheritableThreadLocal<>();

  private MutedThreads() {}

  /**
   * Until the task ends, drops what it, and the threads that it starts, print to standard error.
   */
  static <T> T call(Callable<T> task) throws ExecutionException, InterruptedException {
    PrintStream log = System.err;
    System.setErr(
        new PrintStream(log, true) {
          @Override
          public void write(byte[] bytes, int offset, int length) {
            if (MUTED.get() == null) {
              super.write(bytes, offset, length);
            }
          }
        });
    FutureTask<T> result = new FutureTask<>(task);
    MUTED.set(true);
    try {
      result.run();
    } finally {
      MUTED.remove();
      System.setErr(log);
    }
    return result.get();
  }
}
