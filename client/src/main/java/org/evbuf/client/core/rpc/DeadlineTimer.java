package org.evbuf.client.core.rpc;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Looks for silence and passed deadlines. One slow timer for all requests costs far fewer wake-ups
 * than one each, and it stops while nothing is awaited.
 */
public final class DeadlineTimer {
  public static final int PERIOD_MS = 20;

  /**
   * After a sweep it rests so many times as long as that took, from when it was due. In an overload
   * thousands of groups wait, of one client or of many, and sweeping them would leave the thread no
   * time to send.
   */
  private static final int REST_FACTOR = 4;

  private static final int MAX_REST_MS = 80;

  /** What a gap between sweeps has over this is a pause of the client. */
  private static final int MAX_GAP_MS = 100;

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

  /** When it last swept or had its first task, if it has any. */
  private long sweptMs = CoalescingTimer.NEVER;

  private long pausedMs;
  private @Nullable Task beingSwept;
  private boolean addedAgain;

  DeadlineTimer(Loop loop) {
    this.loop = loop;
    this.timer = new CoalescingTimer(loop, this::sweep);
  }

  public void add(Task task) {
    if (task.equals(beingSwept)) {
      addedAgain = true;
    } else if (tasks.add(task)) {
      long nowMs = loop.nowMs();
      sweptMs = Math.min(sweptMs, nowMs);
      timer.fireBy(nowMs + PERIOD_MS);
    }
  }

  /**
   * The loop's clock, less the pauses that the client has had while it awaited something. Silence
   * is timed by this, since a client that is frozen or starved neither sends nor reads.
   */
  public long listenedMs() {
    long nowMs = loop.nowMs();
    return (sweptMs < nowMs - MAX_GAP_MS ? sweptMs + MAX_GAP_MS : nowMs) - pausedMs;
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
    pausedMs += sweptMs < nowMs - MAX_GAP_MS ? nowMs - MAX_GAP_MS - sweptMs : 0;
    long dueMs = sweptMs < nowMs - PERIOD_MS ? Math.max(sweptMs + PERIOD_MS, restUntilMs) : nowMs;
    sweptMs = nowMs;
    try {
      // Most stay for many sweeps, so only those that end are taken out.
      for (Task task : tasks.toArray(new Task[0])) {
        beingSwept = task;
        addedAgain = false;
        if (!task.sweep(nowMs) && !addedAgain) {
          tasks.remove(task);
        }
      }
    } finally {
      beingSwept = null;
      restUntilMs = nowMs + Math.min(MAX_REST_MS, REST_FACTOR * (loop.nowMs() - dueMs));
      if (tasks.isEmpty()) {
        sweptMs = CoalescingTimer.NEVER;
      } else {
        timer.fireBy(nowMs + PERIOD_MS);
      }
    }
  }
}
