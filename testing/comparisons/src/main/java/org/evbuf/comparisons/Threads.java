package org.evbuf.comparisons;

import java.util.concurrent.locks.LockSupport;

/** The load's threads. A failure in any of them fails the run at once. */
final class Threads {
  interface Task {
    void run() throws Exception;
  }

  private Threads() {}

  static void spawn(String name, Task task) {
    new Thread(() -> runOrFail(task), name).start();
  }

  static void runOrFail(Task task) {
    try {
      task.run();
    } catch (Throwable e) {
      fail(e);
    }
  }

  static void fail(Throwable e) {
    e.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  static void sleepUntil(long timeNs) {
    while (System.nanoTime() < timeNs) {
      LockSupport.parkNanos(timeNs - System.nanoTime());
    }
  }
}
