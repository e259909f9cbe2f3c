package org.evbuf.protocol;

import java.util.List;

/**
 * What a node says of itself: to the controller once a second, and to anyone who asks.
 *
 * @param clusterId 0 until it has joined a cluster
 * @param replicas every replica that it holds
 * @param runs for the groups that it owns; a closed and drained run is left out after its retry
 *     window
 */
public record NodeReport(
    long clusterId,
    long id,
    String address,
    String zone,
    long mapVersion,
    Gauges gauges,
    Counters counters,
    List<Replica> replicas,
    List<Run> runs) {

  /**
   * The present state.
   *
   * @param storedBytes live payload, in owned and followed groups alike
   * @param fillPermille 1,000 is where new events are refused
   * @param slowestSyncMs the longest write and fsync of the last second or two, or the running one
   * @param slowestPutMs likewise, from a put's arrival to its answer
   * @param repairPendingBytes payload still to be fetched by replicas that are being repaired
   * @param lateCopyBytes payload that is on a majority, and of which its other replicas await the
   *     last copy
   * @param lateCopyAgeMs how long the oldest of that has waited
   * @param warming it has just started, and doesn't run at full speed yet
   */
  public record Gauges(
      long capacityBytes,
      long storedBytes,
      int fillPermille,
      boolean refusing,
      int slowestSyncMs,
      int slowestPutMs,
      long oldestReadyMs,
      long repairPendingBytes,
      long lateCopyBytes,
      long lateCopyAgeMs,
      boolean warming) {}

  /** Counts since the process started. Those of puts, claims and actions are as an owner. */
  public record Counters(
      long putFragments,
      long putBytes,
      long refusedFragments,
      long claimRequests,
      long claimedEvents,
      long finishedEvents,
      long staleActions,
      long expiredLeases,
      long electionsWon,
      long syncs,
      long writtenBytes,
      long repairedBytes,
      long damagedFragments) {}

  /**
   * One replica.
   *
   * @param term of its last entry, which tells whose log is newest. An owner's is its present term.
   * @param whole it holds the group's state, and lacks no payloads but its late copies
   * @param complete it holds those too, durably
   * @param lackingBytes payload that it has yet to fetch, late copies included
   * @param members the committed membership if it is the owner, else {@link Membership#NONE}
   * @param copies if it is the owner: how many voters are whole and answering, itself included
   * @param closedRuns if it is the owner: the closing runs that the group has closed
   */
  public record Replica(
      int group,
      long term,
      long lastIndex,
      boolean owner,
      boolean whole,
      boolean complete,
      long lackingBytes,
      long heldEvents,
      Membership members,
      int copies,
      List<Long> closedRuns,
      Trust trust) {}

  /** Whether a replica takes part in its group. */
  public enum Trust {
    FULL,
    /** It has restarted, and waits to compare its log with those of the other voters. */
    WAITING,
    /** It has committed entries that the group lacks, and keeps them for an operator's decision. */
    DIVERGED
  }

  /**
   * One run.
   *
   * @param lacking by subdetector: how many events of the last few seconds waited over a second for
   *     it, or timed out without it; empty if none did
   */
  public record Run(long run, Ledger ledger, int[] lacking) {}
}
