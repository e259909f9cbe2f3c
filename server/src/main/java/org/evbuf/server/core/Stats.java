package org.evbuf.server.core;

import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.WaitHistogram;
import org.evbuf.server.store.Store;

/** A node's counts since it started, and its recent worst waits. */
final class Stats {
  /** The greatest value of this second and the last. */
  static final class RecentMax {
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

  final RecentMax syncMs = new RecentMax();
  final WaitHistogram claimWaits = new WaitHistogram();
  final PutDelay delay = new PutDelay();
  long putFragments;
  long putBytes;
  long refusedFragments;
  long claimRequests;
  long claimedEvents;
  long finishedEvents;
  long staleActions;
  long expiredLeases;
  long electionsWon;
  long repairedBytes;
  long fetchedBytes;
  long damagedFragments;

  NodeReport.Counters counters(Store.Activity disk) {
    return new NodeReport.Counters(
        putFragments,
        putBytes,
        refusedFragments,
        claimRequests,
        claimedEvents,
        finishedEvents,
        staleActions,
        expiredLeases,
        electionsWon,
        disk.syncs(),
        disk.writtenBytes(),
        repairedBytes,
        fetchedBytes,
        damagedFragments);
  }
}
