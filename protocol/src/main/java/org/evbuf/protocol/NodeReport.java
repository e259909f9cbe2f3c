package org.evbuf.protocol;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A node's report on itself, which it sends to the controller once a second and to anyone who asks.
 *
 * @param clusterId 0 until it has joined a cluster
 * @param replicas every replica that it holds
 * @param runs for the groups that it owns; a closed and drained run is left out after its retry
 *     window
 * @param changingOwner the groups whose owner, as it knows it, changed in the last two seconds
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
    List<Run> runs,
    List<Integer> changingOwner,
    RecentCounts recent) {

  /**
   * The present state.
   *
   * @param storedBytes live payload, in owned and followed groups alike
   * @param fillPermille 1,000 is where new events are refused
   * @param slowestSyncMs the longest write and fsync of the last second or two, or the running one
   * @param slowestPutMs likewise, from a put's arrival to its answer
   * @param oldestKeptMs how long the first kept event that no archiver holds has waited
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
      long oldestKeptMs,
      long repairPendingBytes,
      long lateCopyBytes,
      long lateCopyAgeMs,
      boolean warming) {}

  /**
   * Counts since the process started. Those of puts, claims and actions are as an owner.
   *
   * @param fetchedBytes payload fetched from peers, as late copies or for repair
   */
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
      long fetchedBytes,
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
   * @param sinceCompleteMs since an event last got all its fragments
   * @param archivingFailed an archiver released one of a group's events or let its lease run out,
   *     and none has been archived there since
   * @param takenOver the parts of the ledger that a former owner's last report may still have too
   * @param spacing of the newest events, with the weight of all that have begun
   */
  public record Run(
      long run,
      Ledger ledger,
      int[] lacking,
      Optional<Stuck> stuck,
      long sinceCompleteMs,
      boolean archivingFailed,
      List<Share> takenOver,
      SeenSpacing spacing) {
    /** The run in both sets of groups. */
    public Run plus(Run other) {
      return new Run(
          run,
          ledger.plus(other.ledger),
          sum(lacking, other.lacking),
          Stream.concat(stuck.stream(), other.stuck.stream()).reduce(Stuck::plus),
          Math.min(sinceCompleteMs, other.sinceCompleteMs),
          archivingFailed || other.archivingFailed,
          Stream.concat(takenOver.stream(), other.takenOver.stream()).toList(),
          spacing.plus(other.spacing));
    }
  }

  /**
   * The events that have been filling for over four seconds.
   *
   * @param lacking by subdetector: how many in a sample of the newest lack it; may be empty
   */
  public record Stuck(long events, long oldestMs, long newestMs, int[] lacking) {
    Stuck plus(Stuck other) {
      return new Stuck(
          events + other.events,
          Math.max(oldestMs, other.oldestMs),
          Math.min(newestMs, other.newestMs),
          sum(lacking, other.lacking));
    }
  }

  /** One group's part of a run's ledger. */
  public record Share(int group, Ledger ledger) {}

  private static int[] sum(int[] a, int[] b) {
    int[] sum = Arrays.copyOf(a, Math.max(a.length, b.length));
    for (int i = 0; i < b.length; i++) {
      sum[i] += b[i];
    }
    return sum;
  }
}
