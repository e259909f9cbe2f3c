package org.evbuf.client.core.rpc;

/** The one thread that a client runs on, and its clock: Netty's, or a simulator's. */
public interface Loop {
  /** Milliseconds from any origin, never going back. */
  long nowMs();

  /**
   * Runs a task later, in the order given. Any thread may call it.
   *
   * @throws java.util.concurrent.RejectedExecutionException if the loop has stopped
   */
  void execute(Runnable task);

  /** Runs a task once this long has passed. Only the loop itself calls it. */
  void schedule(long delayMs, Runnable task);

  /** By a clock that other machines share, and that may jump. Any thread may call it. */
  default long timeOfDayMs() {
    return nowMs();
  }
}
