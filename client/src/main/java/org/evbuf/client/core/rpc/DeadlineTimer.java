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
    List<Task> due = List.copyOf(tasks);
    tasks.clear();
    long nowMs = loop.nowMs();
    for (Task task : due) {
      if (task.sweep(nowMs)) {
        add(task);
      }
    }
  }
}
