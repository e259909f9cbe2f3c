package org.evbuf.server.core;

import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.admission.Admission;
import org.evbuf.server.admission.PutHandler;
import org.evbuf.server.capacity.CapacityMonitor;
import org.evbuf.server.cluster.Bootstrap;
import org.evbuf.server.cluster.BusyGossip;
import org.evbuf.server.cluster.ControllerClient;
import org.evbuf.server.cluster.ControllerService;
import org.evbuf.server.cluster.HandoverPolicy;
import org.evbuf.server.cluster.MembershipReconciler;
import org.evbuf.server.cluster.Reporter;
import org.evbuf.server.cluster.RunRecorder;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.maintenance.Checkpointer;
import org.evbuf.server.maintenance.Compactor;
import org.evbuf.server.maintenance.PayloadRepair;
import org.evbuf.server.maintenance.Scrubber;
import org.evbuf.server.maintenance.SnapshotTransfers;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.peer.Restart;
import org.evbuf.server.peer.RollbackDetector;
import org.evbuf.server.replica.ControllerReplica;
import org.evbuf.server.replica.GroupCommit;
import org.evbuf.server.replica.LogRecord;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.replica.RecoveredState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.ReplicaEnvironment;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.request.ActionHandler;
import org.evbuf.server.request.BusyWatches;
import org.evbuf.server.request.ClaimHandler;
import org.evbuf.server.request.OwnerAnnouncer;
import org.evbuf.server.request.OwnerWatches;
import org.evbuf.server.request.ReachabilityMonitor;
import org.evbuf.server.request.ReadHandler;
import org.evbuf.server.request.RequestDispatcher;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A working node: passes each input to the part that deals with it, and sets the order of a turn.
 */
final class ActiveNode implements NodeState {
  private static final Logger LOG = LoggerFactory.getLogger(ActiveNode.class);

  private final NodeEnvironment environment;
  private final NodeSettings settings;
  private final LongSupplier clockMs;
  private final RandomGenerator random;
  private final Store store;
  private final Space space;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final GroupCommit groupCommit;
  private final Stats stats;
  private final Load load;
  private final Replicas replicas;
  private final HandoverPolicy handovers;
  private final CapacityMonitor capacity;
  private final Checkpointer checkpointer;
  private final Compactor compactor;
  private final Scrubber scrubber;
  private final SnapshotTransfers transfers;
  private final PayloadRepair repair;
  private final MembershipReconciler reconciler;
  private final ControllerService controller;
  private final Reporter reporter;
  private final ControllerClient controllerClient;
  private final BusyGossip gossip;
  private final RequestDispatcher requests;
  private final MessageDispatcher messages;

  /** Its identity and the start of its log are durable, so it may speak and append. */
  private boolean started;

  /** Its peers will never hear it again: its disk is an older copy, or it was declared lost. */
  private boolean excluded;

  private boolean declaredLost;
  private long ticks;
  private long seenSyncs;
  private long wroteAtTick;
  private long syncedSequence;
  private long followedMapVersion;
  private long ownedMembersDigest;

  ActiveNode(NodeEnvironment environment, long id, RecoveredState state) {
    this.environment = environment;
    clockMs = environment.clockMs();
    long boot = environment.newId();
    store = state.recovery.open(environment.random().nextLong(), clockMs);
    Packet.Sender sender =
        new Packet.Sender(
            id, environment.settings().address(), boot, store.log().durableSequence());
    peers =
        new PeerTable(
            sender,
            state.rollbackDetector,
            new Restart(state.loaded),
            environment.links(),
            store.log(),
            state.map,
            clockMs);
    settings = environment.settings();
    space = new Space(store);
    cachedMap = state.map;
    groupCommit = new GroupCommit(settings.limits());
    stats = new Stats();
    load = new Load(settings.limits(), store::backlog, environment.scheduler()::unreadPayloadMs);
    random = environment.random();
    replicas =
        new Replicas(
            new ReplicaEnvironment(
                settings.limits(),
                clockMs,
                random,
                store,
                space,
                cachedMap,
                peers,
                peers.restart,
                groupCommit,
                load),
            stats,
            state);
    handovers =
        new HandoverPolicy(
            clockMs,
            random,
            cachedMap,
            peers,
            load,
            environment.scheduler().speed,
            stats,
            replicas);
    capacity =
        new CapacityMonitor(
            settings, clockMs, space, cachedMap, stats, replicas, handovers::ownLoad);
    checkpointer = new Checkpointer(clockMs, store, space, cachedMap, peers, replicas, capacity);
    compactor = new Compactor(clockMs, store, space, cachedMap, replicas, checkpointer);
    scrubber = new Scrubber(clockMs, store, load, replicas);
    transfers = new SnapshotTransfers(clockMs, random, store, space, peers, replicas);
    repair = new PayloadRepair(clockMs, store, space, peers, load, stats, replicas);
    reconciler = new MembershipReconciler(clockMs, space, cachedMap, peers, replicas, handovers);
    gossip = new BusyGossip(clockMs, cachedMap, peers, replicas);
    controller =
        new ControllerService(
            clockMs, space, peers, replicas, new RunRecorder(clockMs, space, gossip));
    reporter =
        new Reporter(
            peers.selfId(),
            settings,
            clockMs,
            store,
            space,
            cachedMap,
            stats,
            environment.scheduler().turns,
            replicas,
            capacity,
            gossip);
    controllerClient =
        new ControllerClient(
            settings, clockMs, random, cachedMap, peers, controller, reporter::report);
    requests = newRequestDispatcher();
    messages =
        new MessageDispatcher(
            clockMs,
            cachedMap,
            peers,
            replicas,
            repair,
            transfers,
            controllerClient,
            gossip,
            requests);
    capacity.survey();
    checkpointer.request(() -> started = true);
  }

  private RequestDispatcher newRequestDispatcher() {
    OwnerWatches owners = new OwnerWatches(clockMs, peers, replicas);
    BusyWatches busy = new BusyWatches(clockMs, gossip);
    Admission admission =
        new Admission(
            settings.limits(),
            clockMs,
            store,
            load,
            stats,
            settings.address(),
            new PutHandler(clockMs, space, groupCommit, stats),
            replicas::ownerState,
            owners::ownerOf);
    ActionHandler actions = new ActionHandler(space, peers, stats);
    ClaimHandler claims =
        new ClaimHandler(
            clockMs, store, cachedMap, peers, load, stats, replicas, admission.workers);
    ReadHandler reads = new ReadHandler(store, cachedMap, stats, admission.workers);
    return new RequestDispatcher(
        settings.limits(),
        clockMs,
        cachedMap,
        replicas,
        controller,
        new Bootstrap(settings, clockMs, random, cachedMap, peers, replicas, checkpointer),
        reporter,
        owners,
        new OwnerAnnouncer(peers, replicas),
        new ReachabilityMonitor(clockMs, peers, replicas, handovers),
        busy,
        admission,
        actions,
        claims,
        reads);
  }

  @Override
  public void onCall(Link link, Call call) {
    requests.onCall(link, call, started && !excluded);
  }

  @Override
  public void onClosed(Link link) {
    requests.onClosed(link);
  }

  @Override
  public void onPacket(Packet packet) {
    long from = packet.from().id();
    long clusterId = cachedMap.map().clusterId();
    boolean foreign = clusterId != 0 && packet.clusterId() != 0 && packet.clusterId() != clusterId;
    if (!started || excluded || foreign || from == peers.selfId()) {
      return;
    }
    if (packet.to() != 0 && packet.to() != peers.selfId()) {
      onPacketForAnother(packet);
      return;
    }
    if (cachedMap.isLost(from)) {
      peers.sendNow(from, packet.from().address(), false, List.of(new PeerMessage.DeclaredLost()));
      return;
    }
    // These come before the check for a rollback: an untrusted node has no sequence to check, and
    // two nodes that were both rolled back must each still be told.
    for (PeerMessage message : packet.messages()) {
      if (message instanceof PeerMessage.AskToRejoin ask) {
        if (ask.node() == from) {
          peers.rollbackDetector.raise(from, packet.sequence());
        }
        controllerClient.onAskToRejoin(ask);
        return;
      } else if (message instanceof PeerMessage.Gone gone) {
        peers.restart.onGone(gone.node());
        return;
      }
      declaredLost |= message instanceof PeerMessage.DeclaredLost;
      excluded |= declaredLost;
      excluded |=
          message instanceof PeerMessage.RolledBack verdict && verdict.boot() == peers.self.boot();
    }
    if (!excluded && peers.hear(packet)) {
      controllerClient.onHealth(from, packet.health());
      for (PeerMessage message : packet.messages()) {
        messages.onMessage(from, message);
      }
    }
  }

  /**
   * The packet is for an earlier identity at this address. If the map confirms the address, that
   * identity is gone for good, so a restarted sender is told not to wait for it.
   */
  private void onPacketForAnother(Packet packet) {
    String address = settings.address();
    if (packet.asksToCompare()
        && cachedMap.map().node(peers.selfId()).stream()
            .allMatch(own -> own.address().equals(address))) {
      List<PeerMessage> gone = List.of(new PeerMessage.Gone(packet.to()));
      peers.sendNow(packet.from().id(), packet.from().address(), false, gone);
    }
  }

  @Override
  public void tick() {
    if (!started || excluded) {
      return;
    }
    ticks++;
    groupCommit.tick();
    requests.tick();

    watchDisk();
    // Surveying the segments is a third of an idle node's work, so an idle node does it seldom.
    boolean surveyDue =
        ticks - wroteAtTick < Ticks.PER_SECOND || ticks % (Ticks.PER_SECOND / 2) == 0;
    if (surveyDue) {
      capacity.survey();
    }
    for (OwnerState owner : replicas.ownerStates()) {
      if (owner.takeClosedARun()) {
        controllerClient.reportSoon();
      }
    }
    gossip.tick(
        capacity.nearlyFull(), requests.nearlyOverloaded(), capacity.health().fillPermille());
    requests.answerBusyWatches();
    reporter.tick();
    controllerClient.tick();
    if (ticks % 6 == 1) {
      Set<Long> neighbours = replicas.neighbours();
      peers.keepInTouch(neighbours);
      saveSequences(neighbours);
      requests.tickWatchers(neighbours);
    }
    tickGroups();
    controller.tick();
    transfers.tick();
    repair.tick();
    scrubber.tick();
    if (surveyDue) {
      compactor.plan();
    }
  }

  private void saveSequences(Set<Long> neighbours) {
    if (space.fitsControl()) {
      List<RollbackDetector.PeerSequence> sequences =
          peers.rollbackDetector.takeUnsaved(neighbours);
      if (!sequences.isEmpty()) {
        store
            .log()
            .append(LogRecord.CODEC, new LogRecord.PeerSequences(sequences), Unpooled.EMPTY_BUFFER);
      }
    }
  }

  private void watchDisk() {
    Store.Activity disk = store.activity();
    wroteAtTick = disk.syncs() == seenSyncs && disk.runningSyncMs() == 0 ? wroteAtTick : ticks;
    seenSyncs = disk.syncs();
    stats.syncMs.record(Math.max(disk.lastSyncMs(), disk.runningSyncMs()));
    if (ticks % Ticks.PER_SECOND == 0) {
      stats.syncMs.nextSecond();
    }
  }

  private void tickGroups() {
    long digest = 0;
    for (Replica replica : replicas.all()) {

      replica.tick(ticks);
      digest = 31 * digest + (replica.leads() ? replica.committedMembers().index() : 0);
    }
    if (digest != ownedMembersDigest) {
      ownedMembersDigest = digest;
      controllerClient.reportSoon();
    }
    if (ticks % 2 == 0) {
      for (OwnerState owner : replicas.ownerStates()) {
        owner.followMap();
        owner.runTimers(environment.scheduler().unreadMs());
      }
    }
    if (ticks % 4 == 0) {
      reconciler.reconcile();
    }
    handovers.tick(ticks);
    if (ticks % (5 * Ticks.PER_SECOND) == 0) {
      replicas.askAboutStrays();
    }
  }

  @Override
  public NodeState flush() {
    if (excluded) {
      return store.writing() ? this : becomeUntrusted();
    }
    if (started) {
      advance();
      requests.admitWaitingPuts();
    }
    checkpointer.runIfDue();
    peers.setOwnHealth(capacity.health());
    GroupCommit.Round round = groupCommit.takeRound(clockMs.getAsLong());
    writeIfDue();
    if (started) {
      for (Replica replica : replicas.held()) {
        replica.flush(round);
      }
    }
    replicas.observeElections();
    peers.flush();
    requests.flush();
    // A replica's flush may have saved a vote.
    writeIfDue();
    return this;
  }

  private void writeIfDue() {
    if (store.writing()) {
      return;
    }
    if (groupCommit.takeWrite()) {
      store.flush();
    } else {
      store.flushAllButLog();
    }
  }

  @Override
  public long dueMs() {
    if (excluded) {
      // It only waits for its disk, and would otherwise be woken again and again.
      return Long.MAX_VALUE;
    }
    return requests.hasUnsentReplies() ? clockMs.getAsLong() : groupCommit.dueMs();
  }

  /** Passes on what has happened since the last turn: finished syncs, lost peers, a newer map. */
  private void advance() {
    long sequence = store.log().durableSequence();
    if (sequence != syncedSequence) {
      syncedSequence = sequence;
      replicas.all().forEach(replica -> replica.onSynced(sequence));
    }
    for (long lost : peers.takeLost()) {
      replicas.held().forEach(replica -> replica.onPeerLost(lost));
    }
    if (replicas.get(ClusterMap.CONTROLLER) instanceof ControllerReplica own && !own.installing()) {
      cachedMap.follow(own.records());
    }
    if (followedMapVersion != cachedMap.map().version()) {
      if (followedMapVersion == 0) {
        LOG.info(
            "This is node {} of cluster {}",
            Long.toHexString(peers.selfId()),
            Long.toHexString(cachedMap.map().clusterId()));
      }
      followedMapVersion = cachedMap.map().version();
      peers.onNewMap();
      replicas.followMap();
      replicas.ownerStates().forEach(OwnerState::followMap);
    }
    replicas.all().forEach(Replica::appendDeferred);
    compactor.step();
  }

  private NodeState becomeUntrusted() {
    requests.closeAll();
    if (declaredLost) {
      return UntrustedNode.declaredLost(environment, peers.selfId(), cachedMap.map());
    }
    CoverageMark.DISK_ROLLED_BACK.reached();
    LOG.warn("a peer remembers promises that this disk has lost: it is an older copy");
    return new UntrustedNode(environment, peers.selfId(), 0, cachedMap.map());
  }

  @Override
  public NodeReport report() {
    return reporter.report();
  }

  @Override
  public NodeSnapshot snapshot() {
    return reporter.snapshot(controller.reports());
  }

  @Override
  public List<StateDigest> digests() {
    return replicas.held().stream()
        .map(
            replica -> new StateDigest(replica.group, replica.commit(), replica.machine().digest()))
        .toList();
  }

  @Override
  public Map<Integer, Long> terms() {
    return replicas.held().stream()
        .collect(Collectors.toMap(replica -> replica.group, replica -> replica.term()));
  }

  @Override
  public ClusterMap map() {
    return cachedMap.map();
  }
}
