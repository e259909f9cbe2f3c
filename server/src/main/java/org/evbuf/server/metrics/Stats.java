package org.evbuf.server.metrics;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.evbuf.protocol.ElectionStages;
import org.evbuf.protocol.NodeDecision;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.SlowestPuts;
import org.evbuf.protocol.WaitHistogram;
import org.evbuf.server.store.Store;

/**
 * A node's counts since it started, and its slowest puts and latest elections and decisions. They
 * are only reported, and steer nothing.
 */
public final class Stats {
  private static final int KEPT = 64;

  public final WaitHistogram claimWaits = new WaitHistogram();

  public final SlowestPuts slowestPuts = new SlowestPuts();
  private final Deque<ElectionStages> elections = new ArrayDeque<>();
  private final Deque<NodeDecision> decisions = new ArrayDeque<>();
  public long putFragments;
  public long putBytes;
  public long refusedFragments;
  public long shedFragments;
  public long heldInReadoutsBytes;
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
    keep(elections, won);
  }

  public void onDecision(NodeDecision made) {
    keep(decisions, made);
  }

  private static <T> void keep(Deque<T> latest, T added) {
    latest.add(added);
    if (latest.size() > KEPT) {
      latest.remove();
    }
  }

  public List<NodeDecision> decisions() {
    return List.copyOf(decisions);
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
