package org.evbuf.client.core;

/** Runs a task once, however often it is asked for, at the earliest time asked. */
final class Alarm {
  static final long NEVER = Long.MAX_VALUE;

  private final Loop loop;
  private final Runnable task;
  private long dueMs = NEVER;
  private boolean queued;

  Alarm(Loop loop, Runnable task) {
    this.loop = loop;
    this.task = task;
  }

  /** Rings after the work in hand, so that one loop turn's inputs are handled together. */
  void ringSoon() {
    if (!queued) {
      queued = true;
      loop.execute(
          () -> {
            queued = false;
            task.run();
          });
    }
  }

  /** Later times that were asked for are forgotten, so the task must ask again. */
  void ringBy(long atMs) {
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
