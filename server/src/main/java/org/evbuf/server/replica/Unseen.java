package org.evbuf.server.replica;

import org.evbuf.server.raft.RaftLog;

/**
 * How much of some room an owner has taken that its replicas' reports may not count yet. An amount
 * is forgotten once its entries have been applied, and a further period has passed.
 */
final class Unseen {
  private double present;
  private double earlier;
  private long earlierIndex;

  void add(double amount) {
    present += amount;
  }

  double total() {
    return present + earlier;
  }

  /** Call every few ticks. Says whether a new period has begun. */
  boolean age(RaftLog<?> log) {
    if (log.commit() < earlierIndex) {
      return false;
    }
    earlierIndex = log.lastIndex();
    earlier = present;
    present = 0;
    return true;
  }
}
