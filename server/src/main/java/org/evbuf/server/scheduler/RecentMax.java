package org.evbuf.server.scheduler;

/** The greatest value of this second and the last. */
final class RecentMax {
  private long current;
  private long previous;

  void record(long value) {
    current = Math.max(current, value);
  }

  void nextSecond() {
    previous = current;
    current = 0;
  }

  int get() {
    return (int) Math.min(Math.max(current, previous), Integer.MAX_VALUE);
  }
}
