package org.evbuf.testkit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Lets only so many test classes run at once, in all the JVMs that name the same folder. A class
 * holds its turn as the lock of one byte of a file there, so a JVM that dies gives it up.
 */
public final class MachineBudget implements BeforeAllCallback {
  private static final int POLL_MS = 50;

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    // A nested class shares the turn of the class around it.
    if (context.getEnclosingTestClasses().isEmpty()) {
      Path folder =
          context.getConfigurationParameter("evbuf.budget.folder", Path::of).orElseThrow();
      int turns =
          context.getConfigurationParameter("evbuf.budget.turns", Integer::valueOf).orElseThrow();
      // JUnit closes it after the class.
      context.getStore(ExtensionContext.Namespace.GLOBAL).put(this, awaitTurn(folder, turns));
    }
  }

  /** Closing the result ends the turn. Only the head of the queue polls. */
  private static FileChannel awaitTurn(Path folder, int turns)
      throws IOException, InterruptedException {
    FileChannel held = FileChannel.open(folder.resolve("turns.lock"), CREATE, WRITE);
    try (FileChannel queue = FileChannel.open(folder.resolve("queue.lock"), CREATE, WRITE)) {
      queue.lock();
      while (true) {
        for (int turn = 0; turn < turns; turn++) {
          if (held.tryLock(turn, 1, false) != null) {
            return held;
          }
        }
        Thread.sleep(POLL_MS);
      }
    }
  }
}
