package org.evbuf.monitor;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.client.ClusterStatus;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.BusyTime;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.DroppedPuts;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Holdup;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Lineage;
import org.evbuf.protocol.LoggedRun;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeRelease;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.RecentCounts.OfStage;
import org.evbuf.protocol.RecentCounts.StageId;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState;
import org.evbuf.protocol.SeenEvents;
import org.evbuf.protocol.ShareSignal;
import org.evbuf.protocol.Stages;

/**
 * The statuses that a cluster would give, a second at a time. Node n (from 1) owns group n, which
 * the next two nodes follow. Rates and counts are for each node.
 */
final class ModelCluster {
  private static final int SUBDETECTORS = 40;
  private static final long EVENT_BYTES = SUBDETECTORS * 2_000L;
  private static final long CAPACITY_BYTES = 3 * EVENT_BYTES * 100_000;

  private final int nodes;
  final Set<Integer> down = new HashSet<>();
  final Map<Integer, NodeReport.Trust> trust = new HashMap<>();
  final Map<Integer, SalvageState> salvage = new HashMap<>();
  final Set<Integer> differing = new HashSet<>();
  final Map<Integer, DroppedPuts> dropped = new HashMap<>();
  final List<LoggedRun> forgotten = new ArrayList<>();

  /** By group, members that its logs have and the map hasn't. */
  final Map<Integer, Membership> logged = new HashMap<>();

  final List<ClusterStatus.Unheard> unheard = new ArrayList<>();
  final List<Long> awaited = new ArrayList<>();
  final Map<Integer, List<Long>> unreached = new HashMap<>();
  final Map<Integer, Integer> syncMs = new HashMap<>();
  final Map<Integer, Fitness.Reason> unfit = new HashMap<>();
  final Map<Integer, Integer> readMs = new HashMap<>();
  final Map<Integer, Long> repairPendingBytes = new HashMap<>();
  final int[] lacking = new int[SUBDETECTORS];
  int nodesPerServer = 1;
  IntFunction<String> zoneOf = node -> "zone-" + (1 + (node - 1) / nodesPerServer);
  List<RunRecord.LeftOut> leftOut = List.of();
  RunRecord.State runState = RunRecord.State.OPEN;
  RunSettings settings = RunSettings.of(SUBDETECTORS).withRangeWidth(64);
  List<ShareSignal> shares = List.of();

  /** What a node has filled with other things than held events. */
  int otherPermille;

  int timingOut;
  Judges judges = Judges.NONE;

  /** By group, unless it is 0. */
  final Map<Integer, Long> generations = new HashMap<>();

  /** The groups for which the map has named an heir that has not begun. */
  final Set<Integer> awaitingHeir = new HashSet<>();

  List<Long> otherRuns = List.of();
  boolean controllerUp = true;
  int arriving = 200;
  int building = 200;
  int filtering = 200;
  int refusing;
  List<Integer> changingOwner = List.of();
  int ownerSlot;
  int draining;
  long mapVersion = 1;
  long kept;
  long deleted;
  long ready;
  long filling;
  long oldestReadyMs;
  long oldestKeptMs;
  long quarantined;
  int quarantining;
  long lateCopyBytes;
  int replicas = 3;

  /** Salvages have left every group with no more. */
  int mostVoters = Integer.MAX_VALUE;

  /** Every copy of one of its payloads is damaged. */
  int damagedGroup = -1;

  int level = NodeReport.FLOW_LEVEL;
  long heldInReadoutsBytes;
  List<Long> heldEndings = List.of();

  /** By stage, the events that enter and leave it each second, unless it is the only one. */
  final Map<Integer, long[]> passages = new HashMap<>();

  boolean archivingFailed;

  /** Unless this is set, it follows from the counts and ages. */
  NodeReport.Filtering filteringOfRun = NodeReport.Filtering.NONE;

  long highestEvent = 2_000;
  SeenEvents spacing = SeenEvents.NONE;
  Optional<NodeReport.Stuck> stuck = Optional.empty();
  long sinceCompleteMs;
  Optional<Holdup> holdup = Optional.empty();
  BusySignal.Cause busy = BusySignal.Cause.NONE;

  /** They reach too few others to be sure of the signal. */
  boolean doubting;

  boolean frozen;
  long unservedPuts;
  int shedding;
  int electing;
  int failingClaims;

  /** The run's groups, or all if this is empty. */
  int[] groupsOfRun = {};

  List<NodeReport.Overdue> overdue = List.of();
  List<Long> quarantinedEvents = List.of();
  List<Integer> stopped = List.of();
  final Set<Integer> out = new HashSet<>();
  final Set<Integer> lost = new HashSet<>();

  /** Those of the lost that missed a salvage. */
  final Set<Integer> shutOut = new HashSet<>();

  /** Of those that are down, the ones whose machines are back on empty disks. */
  final Set<Integer> emptied = new HashSet<>();

  /** Their slow syncs are those of a freeze that has just ended. */
  final Set<Integer> thawed = new HashSet<>();

  private final Deque<long[]> seconds = new ArrayDeque<>();
  private final Deque<Long> unservedBySecond = new ArrayDeque<>();
  private long nowMs;
  private long put;
  private long refused;
  private long countedUnservedPuts;
  private BusyTime busyTime = BusyTime.NONE;

  ModelCluster(int nodes) {
    this.nodes = nodes;
  }

  /** Lets two seconds pass, and diagnoses them. */
  Summary diagnose() {
    tick();
    tick();
    return Diagnosis.of(sample());
  }

  void tick() {
    nowMs += 1000;
    put += arriving;
    refused += refusing + shedding;
    busyTime = doubting ? busyTime : busyTime.plus(busy, 1000);
    filling += arriving - building;
    ready += building - filtering;
    deleted += filtering;
    seconds.addFirst(frozen ? new long[Count.KINDS] : thisSecond());
    unservedBySecond.addFirst(unservedPuts - countedUnservedPuts);
    countedUnservedPuts = unservedPuts;
  }

  private long[] thisSecond() {
    long[] counts = new long[Count.KINDS];
    counts[Count.BEGUN.ordinal()] = arriving;
    counts[Count.BUILT.ordinal()] = building;
    counts[Count.TIMED_OUT.ordinal()] = timingOut;
    counts[Count.DELETED.ordinal()] = filtering;
    counts[Count.QUARANTINED.ordinal()] = quarantining;
    counts[Count.FRAGMENTS.ordinal()] = (long) arriving * SUBDETECTORS;
    counts[Count.BYTES.ordinal()] = arriving * EVENT_BYTES;
    counts[Count.REFUSED_FRAGMENTS.ordinal()] = (long) refusing + shedding;
    counts[Count.SHED_FRAGMENTS.ordinal()] = shedding;
    counts[Count.FAILED_CLAIMS.ordinal()] = failingClaims;
    counts[Count.ELECTIONS_WON.ordinal()] = electing;
    BusyTime second = BusyTime.NONE.plus(busy, 1000);
    counts[Count.FULL_MS.ordinal()] = second.fullMs();
    counts[Count.OVERLOADED_MS.ordinal()] = second.overloadedMs();
    counts[Count.STOPPED_MS.ordinal()] = second.stoppedMs();
    counts[Count.DOUBTED_MS.ordinal()] = doubting ? second.stoppedMs() : 0;
    counts[Count.AWAKE_MS.ordinal()] = 1000;
    return counts;
  }

  /** Before the first tick, all went as in it. */
  private RecentCounts recent(boolean repairing) {
    List<long[]> recent =
        new ArrayList<>(seconds.stream().limit(RecentCounts.SECONDS).map(long[]::clone).toList());
    while (recent.size() < RecentCounts.SECONDS) {
      recent.add(seconds.isEmpty() ? thisSecond() : seconds.getLast().clone());
    }
    recent.forEach(second -> second[Count.REPAIRED_BYTES.ordinal()] = repairing ? 50_000_000 : 0);
    Map<Integer, List<long[]>> stages = new HashMap<>();
    stages.put(
        0,
        recent.stream()
            .map(
                second ->
                    new long[] {second[Count.BUILT.ordinal()], second[Count.DELETED.ordinal()]})
            .toList());
    passages.forEach((stage, each) -> stages.put(stage, recent.stream().map(any -> each).toList()));
    return RecentCounts.of(
        0,
        recent,
        stages.entrySet().stream()
            .filter(any -> level >= NodeReport.FLOW_LEVEL)
            .map(each -> OfStage.of(new StageId(7, each.getKey()), each.getValue()))
            .toList());
  }

  private NodeReport.Filtering filtering() {
    if (!filteringOfRun.equals(NodeReport.Filtering.NONE)) {
      return filteringOfRun;
    }
    long sinceClaimMs = filtering + failingClaims > 0 ? 0 : Long.MAX_VALUE;
    List<NodeReport.Backlog> backlogs = new ArrayList<>();
    if (ready + filtering > 0) {
      backlogs.add(
          new NodeReport.Backlog(0, ready, oldestReadyMs, sinceClaimMs, "", 0, filtering > 0));
    }
    if (kept + quarantined > 0) {
      backlogs.add(
          new NodeReport.Backlog(
              Stages.ARCHIVE, kept + quarantined, oldestKeptMs, Long.MAX_VALUE, "", 0, false));
    }
    return new NodeReport.Filtering(oldestReadyMs, sinceClaimMs, 0, 0, backlogs);
  }

  NodeSnapshot snapshot(int node) {
    NodeSnapshot alone = NodeSnapshot.of(report(node), map());
    alone.waits().put().record(3);
    List<Reply.Heard> heard = node == 1 && controllerUp ? status().nodes() : List.of();
    return new NodeSnapshot(
        alone.report(),
        alone.map(),
        !lost.contains(node),
        alone.waits(),
        List.of(),
        stopped,
        heard,
        quarantined);
  }

  Sample sample() {
    return Sample.of(status(), nowMs);
  }

  ClusterStatus status() {
    List<Reply.Heard> heard = new ArrayList<>();
    for (int node = 1; node <= nodes; node++) {
      if (controllerUp || !down.contains(node)) {
        heard.add(new Reply.Heard(report(node), down.contains(node) ? 60_000 : 300));
      }
    }
    emptied.forEach(node -> heard.add(new Reply.Heard(reportOfEmptied(node), 300)));
    return new ClusterStatus(map(), controllerUp ? 1 : 0, heard, List.copyOf(unheard));
  }

  private NodeReport reportOfEmptied(int node) {
    NodeReport old = report(node);
    return new NodeReport(
        1,
        1000 + node,
        old.address(),
        old.zone(),
        1,
        old.gauges(),
        old.counters(),
        List.of(),
        List.of(),
        List.of(),
        RecentCounts.NONE,
        NodeReport.Costs.NONE,
        List.of(),
        NodeReport.Kin.NONE);
  }

  ClusterMap map() {
    RunRecord run = new RunRecord(7, settings, 0, runState, 1, leftOut, judges);
    return new ClusterMap(
        1,
        mapVersion,
        new ClusterMap.Shape(nodes, replicas, 1),
        IntStream.rangeClosed(1, nodes)
            .mapToObj(
                node ->
                    new ClusterMap.Node(
                        node,
                        address(node),
                        zoneOf.apply(node),
                        node == draining || lost.contains(node),
                        lost.contains(node),
                        out.contains(node) ? 3_600_000 : 0,
                        shutOut.contains(node)))
            .toList(),
        IntStream.rangeClosed(0, nodes)
            .mapToObj(group -> new ClusterMap.Group(group, members(group).voters(), members(group)))
            .map(
                group ->
                    awaitingHeir.contains(group.id())
                        ? group.withHeir(new ClusterMap.Heir(1, 65))
                        : group)
            .toList(),
        List.of(groupsOfRun.length > 0 ? groupsOfRun : IntStream.rangeClosed(1, nodes).toArray()),
        Stream.concat(
                otherRuns.stream()
                    .map(other -> new RunRecord(other, settings, 0, runState, 1, List.of())),
                Stream.of(run))
            .toList(),
        Lineage.FIRST,
        level,
        level);
  }

  private String address(int node) {
    return "buffer"
        + (1 + (node - 1) / nodesPerServer)
        + ":"
        + (7400 + (node - 1) % nodesPerServer);
  }

  private Membership members(int group) {
    List<Long> voters =
        IntStream.range(0, Math.min(replicas, mostVoters))
            .mapToObj(i -> Math.floorMod(group - 1 + i, nodes) + 1L)
            .toList();
    long index = 1 + (generations.getOrDefault(group, 0L) << Membership.GENERATION_SHIFT);
    return new Membership(index, voters, List.of());
  }

  private NodeReport.Replica replica(int node, int group) {
    List<Long> up =
        members(group).voters().stream()
            .filter(voter -> !down.contains(voter.intValue()))
            .filter(voter -> !trust.containsKey(voter.intValue()))
            .toList();
    boolean owner =
        !logged.containsKey(group)
            && up.size() >= members(group).majority()
            && up.get(ownerSlot) == node;
    boolean whole = group != damagedGroup;
    Membership members = logged.getOrDefault(group, members(group));
    return new NodeReport.Replica(
        group,
        1,
        1,
        salvage.getOrDefault(node, SalvageState.NONE),
        owner,
        whole,
        0,
        0,
        0,
        0,
        members,
        owner ? up.size() : 0,
        List.of(),
        trust.getOrDefault(node, NodeReport.Trust.FULL),
        List.copyOf(awaited),
        whole ? 0 : 100,
        owner && !whole ? List.of(new NodeReport.EventId(7, 42)) : List.of(),
        differing.contains(node));
  }

  NodeReport report(int node) {
    long held = filling + ready + kept;
    long storedBytes = 3 * EVENT_BYTES * held;
    int permille = otherPermille + (int) (1000 * storedBytes / CAPACITY_BYTES);
    long repairing = repairPendingBytes.getOrDefault(node, 0L);
    Ledger ledger =
        new Ledger(held + deleted, filling, ready, 0, kept, quarantined, deleted, 0, 0, 0)
            .withStages(
                settings.stages().names().stream()
                    .map(name -> new Ledger.Stage(name, waitingIn(name), 0))
                    .toList());
    return new NodeReport(
        1,
        node,
        address(node),
        zoneOf.apply(node),
        1,
        new NodeReport.Gauges(
            CAPACITY_BYTES,
            CAPACITY_BYTES,
            storedBytes,
            permille,
            permille >= 1000,
            syncMs.getOrDefault(node, 4),
            readMs.getOrDefault(node, 0),
            12,
            oldestReadyMs,
            oldestKeptMs,
            repairing,
            lateCopyBytes,
            lateCopyBytes > 0 ? 4_000 : 0,
            false,
            (syncMs.containsKey(node) || readMs.containsKey(node)) && !thawed.contains(node),
            Fitness.USUAL.atBest(unfit.getOrDefault(node, Fitness.Reason.NONE)),
            unreached.getOrDefault(node, List.of())),
        new NodeReport.Counters(
            put * SUBDETECTORS,
            put * EVENT_BYTES,
            refused,
            0,
            deleted,
            deleted,
            0,
            0,
            1,
            nowMs,
            0,
            repairing > 0 ? nowMs * 50_000 : 0,
            0,
            0),
        IntStream.range(0, 3)
            .mapToObj(i -> replica(node, Math.floorMod(node - 1 - i, nodes) + 1))
            .toList(),
        List.of(
            new NodeReport.Run(
                7,
                ledger,
                lacking.clone(),
                stuck,
                sinceCompleteMs,
                archivingFailed,
                List.of(),
                spacing,
                filtering(),
                node == 1 ? overdue : List.of(),
                quarantinedEvents,
                holdup,
                highestEvent)),
        changingOwner,
        recent(repairing > 0),
        costs(node),
        forgotten.stream().filter(logged -> logged.group() == node).toList(),
        NodeReport.Kin.NONE,
        dropped.getOrDefault(node, DroppedPuts.NONE),
        NodeRelease.PLAIN,
        new NodeReport.Flow(heldInReadoutsBytes, 0, List.of(), heldEndings));
  }

  private long waitingIn(String stage) {
    return filteringOfRun.backlogs().stream()
        .filter(backlog -> backlog.stage() == settings.stages().numberOf(stage))
        .mapToLong(NodeReport.Backlog::events)
        .sum();
  }

  private NodeReport.Costs costs(int node) {
    long lately =
        unservedBySecond.stream().limit(NodeReport.Costs.LATELY_S).mapToLong(puts -> puts).sum();
    return new NodeReport.Costs(
        busy,
        busyTime,
        new RefusalCounts(0, 0, unservedPuts, 0, 0),
        node == 1 && lately > 0
            ? List.of(new RefusalReport.OfRun(7, new RefusalCounts(0, 0, lately, 0, 0)))
            : List.of(),
        shares);
  }

  static NodeReport with(
      NodeReport report,
      List<NodeReport.Replica> replicas,
      List<NodeReport.Run> runs,
      RecentCounts recent) {
    return new NodeReport(
        report.clusterId(),
        report.id(),
        report.address(),
        report.zone(),
        report.mapVersion(),
        report.gauges(),
        report.counters(),
        replicas,
        runs,
        report.changingOwner(),
        recent,
        report.costs(),
        report.forgotten(),
        NodeReport.Kin.NONE);
  }

  /** Gives each node 160 events that have long waited for the subdetector. */
  void strand(int subdetector) {
    int[] absent = new int[SUBDETECTORS];
    absent[subdetector] = 64;
    filling = 160;
    stuck = Optional.of(new NodeReport.Stuck(filling, 180_000, 160_000, absent));
  }
}
