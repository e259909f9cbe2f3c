package org.evbuf.client.core;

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

  /** Runs a task when the time of day is next a multiple of the beat, as other clients then do. */
  default void scheduleOnBeat(long beatMs, Runnable task) {
    schedule(beatMs - Math.floorMod(nowMs(), beatMs), task);
  }
}
