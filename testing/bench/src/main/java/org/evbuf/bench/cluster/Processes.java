package org.evbuf.bench.cluster;

import java.util.concurrent.CompletableFuture;

/** Waits for child processes. */
public final class Processes {
  private Processes() {}

  /** {@link Process#onExit} goes by the id, which may be another's once the process has ended. */
  public static CompletableFuture<Process> exitOf(Process process) {
    return process.isAlive() ? process.onExit() : CompletableFuture.completedFuture(process);
  }
}
