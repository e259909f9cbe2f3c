package org.evbuf.server.metrics;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.evbuf.protocol.ElectionStages;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.SlowestPuts;
import org.evbuf.protocol.WaitHistogram;
import org.evbuf.server.store.Store;

/**
 * A node's counts since it started, and its slowest puts and latest elections. They are only
 * reported, and steer nothing.
 */
public final class Stats {
  private static final int KEPT_ELECTIONS = 64;

  public final WaitHistogram claimWaits = new WaitHistogram();

  public final SlowestPuts slowestPuts = new SlowestPuts();
  private final Deque<ElectionStages> elections = new ArrayDeque<>();
  public long putFragments;
  public long putBytes;
  public long refusedFragments;
  public long shedFragments;
  public long claimRequests;
  public long claimedEvents;
  public long finishedEvents;
  public long staleActions;
  public long expiredLeases;
  public long electionsWon;
  public long repairedBytes;
  public long fetchedBytes;
  public long damagedFragments;

  public void onElection(ElectionStages won) {
    elections.add(won);
    if (elections.size() > KEPT_ELECTIONS) {
      elections.remove();
    }
  }

  public List<ElectionStages> elections() {
    return List.copyOf(elections);
  }

  public NodeReport.Counters counters(Store.Activity disk) {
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
