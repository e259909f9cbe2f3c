package org.evbuf.server.admission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.evbuf.server.replica.OwnerState;

/** One group's puts that wait to learn whether their ranges are the group's. */
final class UnruledPuts {
  /** A put takes its link's credit while it waits. Its client then asks without the payload. */
  private static final int MAX_WAIT_MS = 600;

  private static final double MAX_TIME_SPENT = 0.5;

  private final OwnerState owner;
  private final List<ArrivedPut> puts = new ArrayList<>();
  private long seenSteps;

  UnruledPuts(OwnerState owner) {
    this.owner = owner;
  }

  /**
   * Seeks the rulings that the put lacks, and says whether to wait for them. What it waited in its
   * client because of another group is no load.
   */
  boolean seek(ArrivedPut put) {
    long run = put.request.run();
    put.excuseClientsWaitUntil(owner.holders.lastStallMs(run));
    return RowHolders.seek(owner, run, put.request.fragments().rows());
  }

  void add(ArrivedPut put) {
    puts.add(put);
  }

  /** Takes those that have their rulings, or have waited long enough. */
  List<ArrivedPut> takeDue(long nowMs) {
    if (puts.isEmpty() || !owner.lasts() || seenSteps == owner.holders.steps()) {
      return List.of();
    }
    seenSteps = owner.holders.steps();
    List<ArrivedPut> due = new ArrayList<>();
    puts.removeIf(put -> !waits(put, nowMs) && due.add(put));
    due.forEach(put -> put.ruledMs = (int) (nowMs - put.arrivedMs));
    return due;
  }

  private boolean waits(ArrivedPut put, long nowMs) {
    return nowMs - put.arrivedMs < MAX_WAIT_MS
        && put.timeSpent(nowMs) < MAX_TIME_SPENT
        && seek(put);
  }

  /** Moves those that pass the test to {@code removed}. */
  void removeIf(Predicate<ArrivedPut> test, List<ArrivedPut> removed) {
    puts.removeIf(put -> test.test(put) && removed.add(put));
  }
}
