package org.evbuf.server.raft;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A list of sizes, any stretch of which is summed in one step. */
final class RunningTotal {
  /** The total before each size, and after the last. */
  private final LongArrayList totals = LongArrayList.of(0);

  void add(int size) {
    totals.add(totals.topLong() + size);
  }

  /** The sum of those after the first {@code from}, among the first {@code to}. */
  long between(int from, int to) {
    return totals.getLong(to) - totals.getLong(from);
  }

  void truncate(int count) {
    totals.size(count + 1);
  }

  void dropFirst(int count) {
    totals.removeElements(0, count);
  }
}
