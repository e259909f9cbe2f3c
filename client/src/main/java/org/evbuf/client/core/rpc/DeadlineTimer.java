package org.evbuf.client.core.rpc;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Looks for silence and passed deadlines. One slow timer for all requests costs far fewer wake-ups
 * than one each, and it stops while nothing is awaited.
 */
public final class DeadlineTimer {
  public static final int PERIOD_MS = 20;

  /**
   * After a sweep it rests a millisecond for so many tasks. In a large cluster's overload thousands
   * of groups wait, and sweeping them would leave the thread no time to send.
   */
  private static final int TASKS_PER_MS = 32;

  private static final int MAX_REST_MS = 80;

  /** Something with a deadline or a silence to check. */
  public interface Task {
    /** Returns whether it must be swept again. */
    boolean sweep(long nowMs);

    /** The client is closing: ends whatever waits. */
    void close();
  }

  private final Loop loop;
  private final CoalescingTimer timer;
  private final Set<Task> tasks = new LinkedHashSet<>();
  private long restUntilMs = Long.MIN_VALUE;

  DeadlineTimer(Loop loop) {
    this.loop = loop;
    this.timer = new CoalescingTimer(loop, this::sweep);
  }

  public void add(Task task) {
    if (tasks.add(task)) {
      timer.fireBy(loop.nowMs() + PERIOD_MS);
    }
  }

  public void sweepSoon() {
    timer.fireSoon();
  }

  public void close() {
    List.copyOf(tasks).forEach(Task::close);
  }

  private void sweep() {
    long nowMs = loop.nowMs();
    if (nowMs < restUntilMs) {
      timer.fireBy(restUntilMs);
      return;
    }
    List<Task> due = List.copyOf(tasks);
    tasks.clear();
    restUntilMs = nowMs + Math.min(MAX_REST_MS, due.size() / TASKS_PER_MS);
    for (Task task : due) {
      if (task.sweep(nowMs)) {
        add(task);
      }
    }
  }
}
