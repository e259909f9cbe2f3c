package org.evbuf.client.core;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.core.rpc.Loop;

/** A loop whose time passes only when a test says so. */
public final class FakeLoop implements Loop {
  private record Task(long atMs, long number, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::atMs).thenComparingLong(Task::number));

  /** Below zero, as {@code System.nanoTime} may be. */
  private long nowMs = -7_000;

  private long taskCount;
  private Runnable afterExecute = () -> {};

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
    Runnable once = afterExecute;
    afterExecute = () -> {};
    once.run();
  }

  /**
   * Runs before the next {@link #execute} returns, as if its caller's thread were held up there.
   */
  public void duringNextExecute(Runnable action) {
    afterExecute = action;
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    tasks.add(new Task(nowMs + delayMs, taskCount++, task));
  }

  public long taskCount() {
    return taskCount;
  }

  public void pass(long ms) {
    long untilMs = nowMs + ms;
    while (!tasks.isEmpty() && tasks.element().atMs <= untilMs) {
      step();
    }
    nowMs = untilMs;
  }

  /** Lets time pass while nothing runs, as in a process that is stopped. */
  public void freeze(long ms) {
    nowMs += ms;
  }

  /** Runs until the future is done, and gives its value. */
  public <T> T await(CompletableFuture<T> future) {
    long untilMs = nowMs + 120_000;
    while (!future.isDone()) {
      if (tasks.isEmpty() || nowMs > untilMs) {
        throw new AssertionError("the call never ends");
      }
      step();
    }
    return future.join();
  }

  private void step() {
    Task task = tasks.remove();
    nowMs = Math.max(nowMs, task.atMs);
    task.action.run();
  }
}
