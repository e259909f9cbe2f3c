package org.evbuf.bench.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;

/** Waits for child processes. */
public final class Processes {
  private Processes() {}

  /** Runs a short command to its end. If it fails, the exception has what it printed. */
  static void run(String... command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (exitOf(process).join().exitValue() != 0) {
      throw new IOException(output.strip());
    }
  }

  /** {@link Process#onExit} goes by the id, which may be another's once the process has ended. */
  public static CompletableFuture<Process> exitOf(Process process) {
    return process.isAlive() ? process.onExit() : CompletableFuture.completedFuture(process);
  }
}
