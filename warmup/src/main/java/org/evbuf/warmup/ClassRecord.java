package org.evbuf.warmup;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The record of a node's classes, which the JVM maps at the next start
 * (journal/decisions/restart-of-all.md).
 */
final class ClassRecord {
  /** The launcher names itself in this system property while there is no record. */
  private static final String RECORDER = "evbuf.recorder";

  private static final int POLL_MS = 100;

  private ClassRecord() {}

  /** Has the launcher make it in another JVM, and ends that as soon as it is {@code unwanted}. */
  static void makeIfMissing(BooleanSupplier unwanted) throws IOException, InterruptedException {
    String launcher = System.getProperty(RECORDER);
    if (launcher == null) {
      return;
    }
    Process recorder =
        new ProcessBuilder("sh", launcher, "record-node-classes")
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD)
            .start();
    try {
      while (recorder.isAlive() && !unwanted.getAsBoolean()) {
        recorder.waitFor(POLL_MS, TimeUnit.MILLISECONDS);
      }
    } finally {
      recorder.descendants().forEach(ProcessHandle::destroyForcibly);
      recorder.destroyForcibly();
    }
  }
}
