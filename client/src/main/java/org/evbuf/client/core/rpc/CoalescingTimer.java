package org.evbuf.client.core.rpc;

/** Runs a task once, however often it is asked for, at the earliest time asked. */
public final class CoalescingTimer {
  public static final long NEVER = Long.MAX_VALUE;

  private final Loop loop;
  private final Runnable task;
  private long dueMs = NEVER;
  private boolean queued;

  public CoalescingTimer(Loop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /**
   * Runs the task after those that are queued on the loop, so that it sees all of a turn's inputs.
   */
  public void fireSoon() {
    if (!queued) {
      queued = true;
      loop.execute(
          () -> {
            queued = false;
            task.run();
          });
    }
  }

  /** Runs the task by this time. Only the earliest time is kept, so the task must set the next. */
  public void fireBy(long atMs) {
    if (atMs < dueMs) {
      dueMs = atMs;
      loop.schedule(
          Math.max(0, atMs - loop.nowMs()),
          () -> {
            if (dueMs == atMs) {
              dueMs = NEVER;
              task.run();
            }
          });
    }
  }
}
