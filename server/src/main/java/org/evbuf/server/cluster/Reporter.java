package org.evbuf.server.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evbuf.protocol.BusyTime;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Delays;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.LoggedRun;
import org.evbuf.protocol.NodeRelease;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.RecentCounts.StageId;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.SalvageState;
import org.evbuf.protocol.net.SentMeter;
import org.evbuf.server.capacity.CapacityMonitor;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.metrics.CountHistory;
import org.evbuf.server.metrics.HeldReadouts;
import org.evbuf.server.metrics.RecentRefusals;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.raft.PayloadStatus;
import org.evbuf.server.replica.ControllerReplica;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.scheduler.PutDelay;
import org.evbuf.server.scheduler.SyncDelay;
import org.evbuf.server.scheduler.TurnMeter;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.Ticks;

/** Writes this node's {@link NodeReport}. */
public final class Reporter {
  /** Long enough for a new owner to hear from its followers, and to report that. */
  private static final int OWNER_CHANGE_MS = 2_000;

  /** One stall or freeze stays in the gauges for up to two seconds of ticks. */
  private static final int SLOW_AFTER_TICKS = 3 * Ticks.PER_SECOND;

  private record KnownOwner(long id, long sinceMs) {}

  private final long self;
  private final NodeSettings settings;
  private final LongSupplier clockMs;
  private final Store store;
  private final Space space;
  private final MapMachine cachedMap;
  private final Stats stats;
  private final PutDelay putDelay;
  private final SyncDelay syncDelay;
  private final TurnMeter turns;
  private final Replicas replicas;
  private final CapacityMonitor capacity;
  private final BusyGossip gossip;
  private final Supplier<NodeRelease> release;
  private final Supplier<List<Long>> heldEndings;
  private final CountHistory history;
  private final RecentRefusals refusals = new RecentRefusals();
  private final HeldReadouts held = new HeldReadouts();

  /** By {@link Count}, of the groups while this node owned them. */
  private final long[] eventTotals = new long[Count.KINDS];

  private Map<Integer, KnownOwner> owners = Map.of();
  private long tickedMs;
  private int slowTicks;
  private long seenFragments;
  private long lastFragmentMs;

  /** Unlike the cluster's clock of busy time, this doesn't leap when the node has started. */
  private BusyTime seenBusy = BusyTime.NONE;

  private long doubtedMs;
  private long awakeMs;

  public Reporter(
      long self,
      NodeSettings settings,
      LongSupplier clockMs,
      Store store,
      Space space,
      MapMachine cachedMap,
      Stats stats,
      PutDelay putDelay,
      SyncDelay syncDelay,
      TurnMeter turns,
      Replicas replicas,
      CapacityMonitor capacity,
      BusyGossip gossip,
      Supplier<NodeRelease> release,
      Supplier<List<Long>> heldEndings) {
    this.heldEndings = heldEndings;
    this.release = release;
    this.self = self;
    this.settings = settings;
    this.clockMs = clockMs;
    this.store = store;
    this.space = space;
    this.cachedMap = cachedMap;
    this.stats = stats;
    this.putDelay = putDelay;
    this.syncDelay = syncDelay;
    this.turns = turns;
    this.replicas = replicas;
    this.capacity = capacity;
    this.gossip = gossip;
    tickedMs = clockMs.getAsLong();
    history = new CountHistory(tickedMs);
  }

  public void tick() {
    for (OwnerState owner : replicas.ownerStates()) {
      owner.survey.moveCountsTo(eventTotals);
    }
    long nowMs = clockMs.getAsLong();
    long stepMs = nowMs - tickedMs;
    tickedMs = nowMs;
    if (stepMs > 0 && stepMs <= BusyGossip.MAX_STEP_MS) {
      seenBusy = seenBusy.plus(gossip.signal().cause(), stepMs);
      doubtedMs += gossip.doubtful() ? stepMs : 0;
      awakeMs += stepMs;
    }
    refusals.tick(nowMs);
    boolean slow =
        syncDelay.longestMs() >= NodeReport.Gauges.SLOW_SYNC_MS
            || putDelay.longestMs() >= NodeReport.Gauges.SLOW_PUT_MS;
    slowTicks = slow ? Math.min(slowTicks + 1, SLOW_AFTER_TICKS) : 0;
    lastFragmentMs = stats.putFragments == seenFragments ? lastFragmentMs : nowMs;
    seenFragments = stats.putFragments;
    history.tick(nowMs, this::totals, this::takePassages);
  }

  private Map<StageId, long[]> takePassages() {
    Map<StageId, long[]> passages = new LinkedHashMap<>();
    replicas.ownerStates().forEach(owner -> owner.survey.movePassagesTo(passages));
    return passages;
  }

  private long[] totals() {
    long[] totals = eventTotals.clone();
    totals[Count.FRAGMENTS.ordinal()] = stats.putFragments;
    totals[Count.BYTES.ordinal()] = stats.putBytes;
    totals[Count.REFUSED_FRAGMENTS.ordinal()] = stats.refusedFragments;
    totals[Count.REPAIRED_BYTES.ordinal()] = stats.repairedBytes;
    totals[Count.SHED_FRAGMENTS.ordinal()] = stats.shedFragments;
    totals[Count.ELECTIONS_WON.ordinal()] = stats.electionsWon;
    totals[Count.FULL_MS.ordinal()] = seenBusy.fullMs();
    totals[Count.OVERLOADED_MS.ordinal()] = seenBusy.overloadedMs();
    totals[Count.STOPPED_MS.ordinal()] = seenBusy.stoppedMs();
    totals[Count.DOUBTED_MS.ordinal()] = doubtedMs;
    totals[Count.AWAKE_MS.ordinal()] = awakeMs;
    return totals;
  }

  public NodeSnapshot snapshot(List<Reply.Heard> heard) {
    return new NodeSnapshot(
        report(),
        cachedMap.map(),
        true,
        new NodeSnapshot.Waits(
            putDelay.histogram(), store.syncWaits(), stats.claimWaits.copy(), turns.histogram()),
        replicas.held().stream()
            .filter(replica -> replica.leader() == 0)
            .map(replica -> replica.group)
            .toList(),
        gossip.stoppedGroups(),
        heard,
        eventTotals[Count.QUARANTINED.ordinal()]);
  }

  public Delays delays() {
    return new Delays(
        stats.slowestPuts.list(clockMs.getAsLong()),
        stats.elections(),
        stats.decisions(),
        turns.turnsByMs(),
        SentMeter.counts());
  }

  public NodeReport report() {
    List<OwnerState> owned = replicas.ownerStates();
    List<Long> closing =
        cachedMap.map().runTable().unclosed().stream()
            .filter(run -> run.state() == RunRecord.State.CLOSING)
            .map(RunRecord::run)
            .toList();
    return new NodeReport(
        cachedMap.map().clusterId(),
        self,
        settings.address(),
        settings.zone(),
        cachedMap.map().version(),
        gauges(owned),
        stats.counters(store.activity()),
        replicas.heldOrVoting().stream().map(replica -> describe(replica, closing)).toList(),
        runs(owned),
        changingOwner(),
        history.recent(clockMs.getAsLong()),
        new NodeReport.Costs(
            gossip.signal().cause(),
            gossip.busyTime(),
            failedPuts(),
            refusals.byRun(),
            gossip.shares()),
        forgotten(),
        new NodeReport.Kin(store.log().erased(), settings.nextOnServer(), settings.boot().get()),
        replicas.dropped.counts(),
        release.get(),
        new NodeReport.Flow(
            stats.heldInReadoutsBytes,
            stats.shedFragments,
            held.lowest(clockMs.getAsLong()),
            heldEndings.get()));
  }

  private List<LoggedRun> forgotten() {
    ClusterMap map = cachedMap.map();
    return MapMachine.historyOf(map.version()) == 0
        ? List.of()
        : replicas.ofEvents().stream()
            .filter(replica -> !replica.blank())
            .filter(replica -> replica.rollbackGuard().trust() != NodeReport.Trust.DIVERGED)
            .flatMap(replica -> replica.queries().forgottenBy(map, replica.group).stream())
            .toList();
  }

  private RefusalCounts failedPuts() {
    return replicas.get(ClusterMap.CONTROLLER) instanceof ControllerReplica controller
        ? controller.records().summaries().refused()
        : RefusalCounts.NONE;
  }

  /** A client's puts have ended unsaved, or are held up. */
  public void note(Request.NoteRefusals notice) {
    held.hear(notice, cachedMap.map(), clockMs.getAsLong());
    notice.runs().stream()
        .filter(each -> cachedMap.map().run(each.run()).isPresent())
        .forEach(refusals::add);
  }

  private List<Integer> changingOwner() {
    List<Integer> groups = new ArrayList<>();
    Map<Integer, KnownOwner> known = new HashMap<>();
    for (EventReplica replica : replicas.ofEvents()) {
      KnownOwner owner = owners.get(replica.group);
      if (owner == null || owner.id != replica.leader()) {
        owner = new KnownOwner(replica.leader(), clockMs.getAsLong());
      }
      known.put(replica.group, owner);
      if (clockMs.getAsLong() - owner.sinceMs < OWNER_CHANGE_MS) {
        groups.add(replica.group);
      }
    }
    owners = known;
    return groups;
  }

  private NodeReport.Gauges gauges(List<OwnerState> owned) {

    NodeHealth health = capacity.health();
    return new NodeReport.Gauges(
        space.capacityBytes(),
        space.usableBytes(),
        capacity.storedBytes(),
        health.fillPermille(),
        health.intake() != NodeHealth.Intake.ALL,
        syncDelay.longestSyncMs(),
        syncDelay.longestReadMs(),
        putDelay.longestMs(),
        longestWaitMs(owned, Queue.READY),
        longestWaitMs(owned, Queue.KEPT),
        payloads(true).mapToLong(Payloads::pendingBytes).sum(),
        payloads(false).mapToLong(Payloads::lackingBytes).sum(),
        payloads(false).mapToLong(Payloads::lackingAgeMs).max().orElse(0),
        settings.warming().getAsBoolean(),
        slowTicks == SLOW_AFTER_TICKS,
        health.load().fitness(),
        health.load().unreached());
  }

  private long longestWaitMs(List<OwnerState> owned, Queue queue) {
    long nowMs = clockMs.getAsLong();
    return nowMs
        - owned.stream()
            .mapToLong(owner -> owner.selector.oldestSinceMs(queue))
            .reduce(nowMs, Math::min);
  }

  private Stream<Payloads> payloads(boolean repairing) {
    return replicas.ofEvents().stream()
        .filter(replica -> !replica.outdated())
        .map(replica -> replica.payloads())
        .filter(payloads -> payloads.repairing() == repairing);
  }

  private static NodeReport.Replica describe(Replica replica, List<Long> closing) {
    // Members that vote and take no entries can elect one owner after another that never serves.
    Leadership<StoredEntry> leadership = replica.takingOver() ? null : replica.leadership();
    EventReplica events = replica instanceof EventReplica ofEvents ? ofEvents : null;
    return new NodeReport.Replica(
        replica.group,
        replica.log().termAt(replica.log().lastIndex()),
        replica.log().lastIndex(),
        events == null ? SalvageState.NONE : events.salvageState(),
        leadership != null,
        !replica.blank() && replica.payloadStatus() != PayloadStatus.REPAIRING,
        replica.completeThrough(),
        events == null ? 0 : events.payloads().lackingBytes(),
        events == null ? 0 : events.payloads().storedBytes(),
        events == null ? 0 : events.queries().heldEvents(),
        leadership == null ? replica.members() : replica.committedMembers(),
        leadership == null ? 0 : leadership.copies(),
        // Followers say so too, as the owner may be cut off from the controller.
        events == null || replica.leader() == 0
            ? List.of()
            : closing.stream().filter(events.queries()::closed).toList(),
        replica.rollbackGuard().trust(),
        replica.rollbackGuard().awaited(),
        events == null ? 0 : events.payloads().damagedCopies().bytes(),
        events != null && leadership != null && leadership.holders().foundLost()
            ? events.payloads().lackingEvents(NodeReport.Run.MOST_NAMED)
            : List.of(),
        events != null && events.events().comparison.differs());
  }

  private List<NodeReport.Run> runs(List<OwnerState> owned) {
    long quietMs = tickedMs - lastFragmentMs;
    int fillPermille = gossip.signal().fillPermille();
    NavigableMap<Long, List<OwnerState>> surveys = new TreeMap<>();
    for (OwnerState owner : owned) {
      for (long run : owner.survey.usedRuns(owner.grants.refusedRuns())) {
        surveys.computeIfAbsent(run, first -> new ArrayList<>()).add(owner);
      }
    }
    // The controller sends every node's report in one reply, so the newest runs' counts must do.
    int countsLeft = Limits.MAX_SUBDETECTORS;
    Deque<NodeReport.Run> runs = new ArrayDeque<>();
    for (Map.Entry<Long, List<OwnerState>> each : surveys.descendingMap().entrySet()) {
      int maxCounts = countsLeft;
      NodeReport.Run run =
          each.getValue().stream()
              .map(owner -> owner.describe(each.getKey(), quietMs, maxCounts, fillPermille))
              .reduce(NodeReport.Run::plus)
              .orElseThrow();
      int stuckCounts = run.stuck().map(stuck -> stuck.lacking().length).orElse(0);
      int offerCounts = run.holdup().map(holdup -> holdup.lowestOffered().length).orElse(0);
      countsLeft -= Math.max(run.lacking().length, Math.max(stuckCounts, offerCounts));
      runs.addFirst(run);
    }
    return List.copyOf(runs);
  }
}
