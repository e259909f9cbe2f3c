package org.evbuf.protocol;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.protocol.wire.Since;

/**
 * A node's report on itself, which it sends to the controller once a second and to anyone who asks.
 *
 * @param clusterId 0 until it has joined a cluster
 * @param replicas every replica that it holds, and each blank one that has a vote
 * @param runs that have had events in the groups that it owns; a closed and drained run is left out
 *     after its retry window
 * @param changingOwner the groups whose owner, as it knows it, changed in the last two seconds
 * @param forgotten what its replicas know of runs and its map lacks, if the controller has ever
 *     lost a part of its history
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
    RecentCounts recent,
    Costs costs,
    List<LoggedRun> forgotten,
    Kin kin,
    DroppedPuts dropped,
    NodeRelease release,
    @Since(value = NodeReport.FLOW_LEVEL, droppable = true) Flow flow) {

  /** Below this level a report has no {@link Flow}, and no counts by stage. */
  public static final int FLOW_LEVEL = 15;

  /** Of a node that has dropped nothing, and has no clients. */
  public NodeReport(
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
      RecentCounts recent,
      Costs costs,
      List<LoggedRun> forgotten,
      Kin kin) {
    this(
        clusterId,
        id,
        address,
        zone,
        mapVersion,
        gauges,
        counters,
        replicas,
        runs,
        changingOwner,
        recent,
        costs,
        forgotten,
        kin,
        DroppedPuts.NONE,
        NodeRelease.PLAIN,
        Flow.NONE);
  }

  /**
   * What its flow control does.
   *
   * @param heldBytes the unsaved puts for this node, as their readouts have last said
   * @param shedFragments refused in an overload since the process started
   * @param heldPuts those of which clients have lately told this node
   * @param heldEndings if it is the controller: the runs in which an ending's wait stands still
   */
  public record Flow(
      long heldBytes, long shedFragments, List<HeldPut> heldPuts, List<Long> heldEndings) {
    public static final Flow NONE = new Flow(0, 0, List.of(), List.of());
  }

  /**
   * The nodes and the machine that it has to do with.
   *
   * @param erased the identities that its data file had before, the latest first
   * @param nextOnServer the address of its server's next node, and after the last the first; or
   *     empty
   */
  public record Kin(List<Long> erased, String nextOnServer, Boot boot) {
    public static final Kin NONE = new Kin(List.of(), "", Boot.UNKNOWN);
  }

  /**
   * What the whole cluster costs the detector, as far as this node knows.
   *
   * @param busy the present cause of the busy signal
   * @param busyTime since the cluster was formed
   * @param failedPuts the sum of all runs' summaries; none unless it holds a replica of the
   *     controller
   * @param failedLately those of which clients have told this node in the last seconds
   */
  public record Costs(
      BusySignal.Cause busy,
      BusyTime busyTime,
      RefusalCounts failedPuts,
      List<RefusalReport.OfRun> failedLately,
      List<ShareSignal> shares) {
    /** A readout that awaits each put reports a failure this often, with the usual deadline. */
    public static final int LATELY_S = 7;

    public static final Costs NONE =
        new Costs(BusySignal.Cause.NONE, BusyTime.NONE, RefusalCounts.NONE, List.of(), List.of());
  }

  /**
   * The present state.
   *
   * @param usableBytes the capacity less the reserves, which events can fill
   * @param storedBytes live payload, in owned and followed groups alike
   * @param fillPermille 1,000 is where new events are refused
   * @param slowestSyncMs the longest write and fsync of the last second or two, or the running one
   * @param slowestReadMs likewise, of reads from the disk
   * @param slowestPutMs likewise, from a put's arrival to its answer
   * @param oldestKeptMs how long the first kept event that no archiver holds has waited
   * @param repairPendingBytes payload still to be fetched by replicas that are being repaired
   * @param lateCopyBytes payload that is on a majority, and of which its other replicas await the
   *     last copy
   * @param lateCopyAgeMs how long the oldest of that has waited
   * @param warming it has just started, and doesn't run at full speed yet
   * @param slow its syncs, reads or puts have been slow for longer than one stall or freeze
   *     explains
   * @param fitness its own verdict on itself
   * @param unreached the members of its groups that it takes to be down
   */
  public record Gauges(
      long capacityBytes,
      long usableBytes,
      long storedBytes,
      int fillPermille,
      boolean refusing,
      int slowestSyncMs,
      int slowestReadMs,
      int slowestPutMs,
      long oldestReadyMs,
      long oldestKeptMs,
      long repairPendingBytes,
      long lateCopyBytes,
      long lateCopyAgeMs,
      boolean warming,
      boolean slow,
      Fitness fitness,
      List<Long> unreached) {
    public static final int SLOW_SYNC_MS = 150;

    /** Half of what a readout can typically hold. */
    public static final int SLOW_PUT_MS = 1_000;
  }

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
   * @param lastIndex 0 if it is blank: a voter that has yet to get the group's state
   * @param owner it has won the group, and committed an entry since
   * @param whole it holds the group's state, and lacks no payloads but its late copies
   * @param completeThrough its disk has the entries up to here, with those of their payloads that
   *     are neither deleted nor lost
   * @param lackingBytes payload that it has yet to fetch, late copies included
   * @param storedBytes payload that it has
   * @param members an owner's committed membership. Another replica gives the newest in its log,
   *     which may never commit
   * @param copies if it is the owner: how many voters answer, and are whole but for what none can
   *     read, itself included
   * @param closedRuns if it knows of an owner: the closing runs that the group has closed
   * @param awaited the nodes without which it can't end its wait after a restart
   * @param damagedBytes the part of what it lacks of which it keeps a copy that has failed a read
   * @param unreadable if it is the owner: a few events with a fragment that no voter can read
   * @param differs its state has differed from the present owner's at the same entry
   */
  public record Replica(
      int group,
      long term,
      long lastIndex,
      SalvageState salvage,
      boolean owner,
      boolean whole,
      long completeThrough,
      long lackingBytes,
      long storedBytes,
      long heldEvents,
      Membership members,
      int copies,
      List<Long> closedRuns,
      Trust trust,
      List<Long> awaited,
      long damagedBytes,
      List<EventId> unreadable,
      boolean differs) {}

  /** An event, with its run. */
  public record EventId(long run, long event) {}

  /** Whether a replica takes part in its group. */
  public enum Trust {
    FULL,
    /** Its disk may be an older copy, so it waits to compare its log with the other voters'. */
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
   * @param archivingFailed it holds an event that an archiver released, or lost more than once
   * @param takenOver the parts of the ledger that a former owner's last report may still have too
   * @param spacing of the newest events, with the weight of all that have begun
   * @param overdue the oldest few claims that filters have held for far longer than their leases,
   *     or for long without a renewal
   * @param quarantined the numbers of a few such events, which are held or have only just gone
   * @param holdup present while it has unbuilt events in a group with a replica that is 85% full
   * @param highestEvent of those that have begun, unsigned; 0 if none has
   */
  public record Run(
      long run,
      Ledger ledger,
      int[] lacking,
      Optional<Stuck> stuck,
      long sinceCompleteMs,
      boolean archivingFailed,
      List<Share> takenOver,
      SeenEvents spacing,
      Filtering filtering,
      List<Overdue> overdue,
      List<Long> quarantined,
      Optional<Holdup> holdup,
      long highestEvent) {
    /** The most overdue claims, and the most quarantined events, that it names. */
    public static final int MOST_NAMED = 5;

    /** A run that has no events. */
    public static Run empty(long run) {
      return new Run(
          run,
          Ledger.EMPTY,
          new int[0],
          Optional.empty(),
          0,
          false,
          List.of(),
          SeenEvents.NONE,
          Filtering.NONE,
          List.of(),
          List.of(),
          Optional.empty(),
          0);
    }

    /** A long lease is not renewed for long, so such a claim is measured by those that ended. */
    public List<Overdue> unusuallyOverdue() {
      return overdue.stream()
          .filter(claim -> claim.renewed || claim.heldMs >= 2 * filtering.lastHeldMs)
          .toList();
    }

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
          spacing.plus(other.spacing),
          filtering.plus(other.filtering),
          Stream.concat(overdue.stream(), other.overdue.stream())
              .sorted(Comparator.comparingLong(Overdue::heldMs).reversed())
              .limit(MOST_NAMED)
              .toList(),
          Stream.concat(quarantined.stream(), other.quarantined.stream())
              .distinct()
              .sorted(Long::compareUnsigned)
              .limit(MOST_NAMED)
              .toList(),
          Stream.concat(holdup.stream(), other.holdup.stream()).reduce(Holdup::plus),
          Long.compareUnsigned(highestEvent, other.highestEvent) > 0
              ? highestEvent
              : other.highestEvent);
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

  /**
   * How filters attend to a run.
   *
   * @param sinceClaimMs since one claimed from it, or {@code Long.MAX_VALUE} if none is known to
   *     have
   * @param lastHeldMs how long the claim that was finished last had been held, the longest of the
   *     groups'
   * @param withheld how many ready events are held, or wait out the run's claim-after time
   * @param types one for each of the run's trigger types, in their order
   */
  public record Filtering(
      long oldestReadyMs,
      long sinceClaimMs,
      long lastHeldMs,
      long withheld,
      List<Backlog> backlogs,
      List<TypeBacklog> types) {
    public static final Filtering NONE = new Filtering(0, Long.MAX_VALUE, 0, 0, List.of());

    /** Of a run without types. */
    public Filtering(
        long oldestReadyMs,
        long sinceClaimMs,
        long lastHeldMs,
        long withheld,
        List<Backlog> backlogs) {
      this(oldestReadyMs, sinceClaimMs, lastHeldMs, withheld, backlogs, List.of());
    }

    Filtering plus(Filtering other) {
      return new Filtering(
          Math.max(oldestReadyMs, other.oldestReadyMs),
          Math.min(sinceClaimMs, other.sinceClaimMs),
          Math.max(lastHeldMs, other.lastHeldMs),
          withheld + other.withheld,
          List.copyOf(
              Stream.concat(backlogs.stream(), other.backlogs.stream())
                  .collect(
                      Collectors.toMap(Backlog::stage, each -> each, Backlog::plus, TreeMap::new))
                  .values()),
          TypeBacklog.sum(types, other.types));
    }
  }

  /**
   * What waits in one of a run's stages.
   *
   * @param sinceClaimMs since a worker claimed from it: 0 while one holds a claim, and {@code
   *     Long.MAX_VALUE} if none is known to have
   * @param streams those of its oldest event, in the archivers' stage
   * @param failing those on which workers keep failing
   * @param served whether a worker has finished one in the last few seconds
   */
  public record Backlog(
      int stage,
      long events,
      long oldestMs,
      long sinceClaimMs,
      String streams,
      long failing,
      boolean served) {
    Backlog plus(Backlog other) {
      return new Backlog(
          stage,
          events + other.events,
          Math.max(oldestMs, other.oldestMs),
          Math.min(sinceClaimMs, other.sinceClaimMs),
          oldestMs >= other.oldestMs ? streams : other.streams,
          failing + other.failing,
          served || other.served);
    }
  }

  /** A claim that its filter doesn't finish. */
  public record Overdue(long worker, String name, long event, long heldMs, boolean renewed) {}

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
