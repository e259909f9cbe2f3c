package org.evbuf.server.core;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.Rare;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A working node: passes each input to the part that deals with it, and sets the order of a turn.
 */
final class Member implements Life {
  private static final Logger LOG = LoggerFactory.getLogger(Member.class);
  private static final int TICKS_PER_SECOND = 1000 / NodeCore.TICK_MS;

  private final Surroundings outside;
  private final Shared node;
  private final Replicas replicas;
  private final Relief relief;
  private final Room room;
  private final Checkpointer checkpointer;
  private final Cleaner cleaner;
  private final Scrubber scrubber;
  private final StateTransfers transfers;
  private final PayloadRepair repair;
  private final Steering steering;
  private final ControllerDesk controller;
  private final Reporter reporter;
  private final Liaison liaison;
  private final BusyGossip gossip;
  private final Clients clients;

  /** Its identity and the start of its log are durable, so it may speak and append. */
  private boolean started;

  private boolean rolledBack;
  private long ticks;
  private long seenSyncs;
  private long wroteAtTick;
  private long syncedMark;
  private long followedMapVersion;
  private long ownedMembersDigest;

  Member(Surroundings outside, long id, Recovered state) {
    this.outside = outside;
    LongSupplier clockMs = outside.clockMs();
    long boot = outside.newId();
    Store store = state.recovery.open(outside.random().nextLong(), clockMs);
    Packet.Sender self =
        new Packet.Sender(id, outside.settings().address(), boot, store.log().durableMark());
    Peers peers =
        new Peers(
            self,
            state.witnesses,
            new Restart(state.loaded),
            outside.routes(),
            store.log(),
            state.map,
            clockMs);
    node =
        new Shared(
            outside.settings(),
            clockMs,
            outside.random(),
            store,
            new Space(store),
            state.map,
            peers,
            new Pacer(),
            new Stats());
    replicas = new Replicas(node, state.replicas.values());
    relief = new Relief(node, replicas);
    room = new Room(node, replicas, relief);
    checkpointer = new Checkpointer(node, replicas, room);
    cleaner = new Cleaner(node, replicas, checkpointer);
    scrubber = new Scrubber(node, replicas);
    transfers = new StateTransfers(node, replicas);
    repair = new PayloadRepair(node, replicas);
    steering = new Steering(node, replicas, relief);
    gossip = new BusyGossip(node);
    controller = new ControllerDesk(node, replicas, new RunRecorder(node, gossip));
    reporter = new Reporter(node, replicas, room);
    liaison = new Liaison(node, controller, reporter::report);
    clients =
        new Clients(
            node,
            replicas,
            controller,
            new Founding(node, replicas, checkpointer),
            reporter,
            gossip);
    room.survey();
    checkpointer.request(() -> started = true);
  }

  @Override
  public void onCall(Link link, Call call) {
    clients.onCall(link, call, started && !rolledBack);
  }

  @Override
  public void onClosed(Link link) {
    clients.onClosed(link);
  }

  @Override
  public void onPacket(Packet packet) {
    long from = packet.from().id();
    long clusterId = node.map().clusterId();
    boolean foreign = clusterId != 0 && packet.clusterId() != 0 && packet.clusterId() != clusterId;
    if (!started || rolledBack || foreign || from == node.self()) {
      return;
    }
    if (packet.to() != 0 && packet.to() != node.self()) {
      onPacketForAnother(packet);
      return;
    }
    // An outcast has no mark to check, and two nodes that were both rolled back must each still be
    // told.
    for (PeerMessage message : packet.messages()) {
      if (message instanceof PeerMessage.AskToRejoin ask) {
        if (ask.node() == from) {
          node.peers().witnesses.raise(from, packet.mark());
        }
        liaison.onAskToRejoin(ask);
        return;
      } else if (message instanceof PeerMessage.Gone gone) {
        node.peers().restart.onGone(gone.node());
        return;
      }
      rolledBack |=
          message instanceof PeerMessage.RolledBack verdict
              && verdict.boot() == node.peers().self.boot();
    }
    if (!rolledBack && node.peers().hear(packet)) {
      liaison.onVitals(from, packet.vitals());
      for (PeerMessage message : packet.messages()) {
        onMessage(from, message);
      }
    }
  }

  /** Unless this node has just moved here, it is what became of the node that had its address. */
  private void onPacketForAnother(Packet packet) {
    String address = node.settings().address();
    if (packet.asksToCompare()
        && node.map().node(node.self()).stream().allMatch(own -> own.address().equals(address))) {
      List<PeerMessage> gone = List.of(new PeerMessage.Gone(packet.to()));
      node.peers().sendNow(packet.from().id(), packet.from().address(), false, gone);
    }
  }

  private void onMessage(long from, PeerMessage message) {
    if (message instanceof PeerMessage.MapCopy copy) {
      node.cachedMap().adopt(ClusterMap.CODEC.decode(copy.encoded()));
    } else if (node.map().clusterId() == 0) {
      return;
    } else if (message instanceof PeerMessage.OfGroup ofGroup) {
      onGroupMessage(from, ofGroup);
    } else if (message instanceof PeerMessage.WantPayloads want) {
      repair.onWant(from, want);
    } else if (message instanceof PeerMessage.HavePayloads have) {
      repair.onHave(have);
    } else if (message instanceof PeerMessage.AskIfMember ask) {
      replicas.onAskIfMember(from, ask.group());
    } else if (message instanceof PeerMessage.NotMember verdict) {
      replicas.onNotMember(verdict);
    } else if (message instanceof PeerMessage.WantMap want) {
      liaison.onWantMap(from, want.knownVersion());
    } else if (message instanceof PeerMessage.MapEdits newer) {
      newer.edits().forEach(node.cachedMap()::edit);
    } else if (message instanceof PeerMessage.Report report) {
      liaison.onReport(from, report.report());
    } else if (message instanceof PeerMessage.ControllerIs hint) {
      liaison.onControllerIs(from, hint);
    } else if (message instanceof PeerMessage.Pressure pressure) {
      gossip.hear(from, pressure);
    } else if (message instanceof PeerMessage.Backlog backlog) {
      clients.onBacklog(from, backlog);
    }
  }

  private void onGroupMessage(long from, PeerMessage.OfGroup message) {
    Replica replica = replicas.getOrBlank(message.group());
    if (replica.meet(message.term())) {
      replicas.relist();
    }
    if (message instanceof PeerMessage.Raft raft) {
      if (raft.message() instanceof RaftMessage.Heartbeat heartbeat) {
        node.peers().patience.onHeartbeat(from, heartbeat, node.nowMs());
      } else if (raft.message() instanceof RaftMessage.TakeOver) {
        relief.onTakeOver(replica.group, from);
      }
      replica.raft.step(from, raft.message());
      if (raft.message() instanceof RaftMessage.Summary) {
        replicas.discardIfLeftOut(replica);
      }
    } else if (message instanceof PeerMessage.Entries entries) {
      replica.onEntries(from, entries);
    } else if (message instanceof PeerMessage.State piece) {
      transfers.onPiece(from, replica, piece);
    }
  }

  @Override
  public void tick() {
    if (!started || rolledBack) {
      return;
    }
    ticks++;
    node.peers().restart.tick();
    node.pacer().tick();
    clients.tick();
    node.peers().patience.tick(node.nowMs());
    watchDisk();
    // Looking at every segment is a third of an idle node's work, and little changes unwritten.
    boolean looks = ticks - wroteAtTick < TICKS_PER_SECOND || ticks % (TICKS_PER_SECOND / 2) == 0;
    if (looks) {
      room.survey();
    }
    for (Office office : replicas.offices()) {
      if (office.takeClosedARun()) {
        liaison.reportSoon();
      }
    }
    gossip.tick(room.nearlyFull(), clients.nearlyOverloaded(), room.vitals().fillPermille());
    clients.answerBusyWatches();
    reporter.tick();
    liaison.tick();
    if (ticks % 6 == 1) {
      Set<Long> neighbours = replicas.neighbours();
      node.peers().keepInTouch(neighbours);
      saveMarks(neighbours);
      clients.tendWorkers(neighbours);
    }
    tickGroups();
    controller.tick();
    transfers.tick();
    repair.tick();
    scrubber.tick();
    if (looks) {
      cleaner.plan();
    }
  }

  private void saveMarks(Set<Long> neighbours) {
    if (node.space().fitsControl()) {
      node.peers().witnesses.save(neighbours, node.store().log());
    }
  }

  private void watchDisk() {
    Store.Activity disk = node.store().activity();
    wroteAtTick = disk.syncs() == seenSyncs && disk.runningSyncMs() == 0 ? wroteAtTick : ticks;
    seenSyncs = disk.syncs();
    node.stats().syncMs.record(Math.max(disk.lastSyncMs(), disk.runningSyncMs()));
    if (ticks % TICKS_PER_SECOND == 0) {
      node.stats().syncMs.nextSecond();
    }
  }

  private void tickGroups() {
    long digest = 0;
    for (Replica replica : replicas.held()) {
      if (replica.raft.leadership() != null && replica.shouldMakeWay()) {
        replica.raft.stepDown();
      }
      replica.raft.tick(ticks);
      digest =
          31 * digest
              + (replica.raft.leadership() == null
                  ? 0
                  : replica.raft.log().committedMembers().index());
    }
    if (digest != ownedMembersDigest) {
      ownedMembersDigest = digest;
      liaison.reportSoon();
    }
    if (ticks % 2 == 0) {
      for (Office office : replicas.offices()) {
        office.followMap();
        office.runTimers();
      }
    }
    if (ticks % 4 == 0) {
      steering.steer();
    }
    relief.tick(ticks);
    if (ticks % (5 * TICKS_PER_SECOND) == 0) {
      replicas.askAboutStrays();
    }
  }

  @Override
  public Life flush() {
    if (rolledBack) {
      return node.store().writing() ? this : castOut();
    }
    if (started) {
      advance();
      clients.admitWaitingPuts();
    }
    checkpointer.runIfDue();
    node.peers().setOwnVitals(room.vitals());
    Pacer.Round round = node.pacer().takeRound(node.nowMs());
    writeIfDue();
    if (started) {
      for (Replica replica : replicas.held()) {
        replica.flush(round);
      }
    }
    node.peers().flush();
    clients.flush();
    // A replica's flush may have saved a vote.
    writeIfDue();
    return this;
  }

  private void writeIfDue() {
    if (node.store().writing()) {
      return;
    }
    if (node.pacer().takeWrite()) {
      node.store().flush();
    } else {
      node.store().flushAllButLog();
    }
  }

  @Override
  public long dueMs() {
    if (rolledBack) {
      // It only waits for its disk, and would otherwise be woken again and again.
      return Long.MAX_VALUE;
    }
    return node.pacer().dueMs();
  }

  /** Passes on what has happened since the last turn: finished syncs, lost peers, a newer map. */
  private void advance() {
    long mark = node.store().log().durableMark();
    if (mark != syncedMark) {
      syncedMark = mark;
      replicas.all().forEach(replica -> replica.raft.onSynced(mark));
    }
    for (long lost : node.peers().takeLost()) {
      replicas.held().forEach(replica -> replica.raft.onPeerLost(lost));
    }
    Replica records = replicas.get(ClusterMap.CONTROLLER);
    if (records != null && !records.raft.installing()) {
      node.cachedMap().follow((MapMachine) records.machine());
    }
    if (followedMapVersion != node.map().version()) {
      if (followedMapVersion == 0) {
        LOG.info(
            "This is node {} of cluster {}",
            Long.toHexString(node.self()),
            Long.toHexString(node.map().clusterId()));
      }
      followedMapVersion = node.map().version();
      node.peers().onNewMap();
      replicas.followMap();
      replicas.offices().forEach(Office::followMap);
    }
    replicas.all().forEach(Replica::appendDeferred);
    cleaner.step();
  }

  private Life castOut() {
    Rare.DISK_ROLLED_BACK.reached();
    LOG.warn("a peer remembers promises that this disk has lost: it is an older copy");
    clients.closeAll();
    return new Outcast(outside, node.self(), 0, node.map());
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
            replica ->
                new StateDigest(
                    replica.group, replica.raft.log().commit(), replica.machine().digest()))
        .toList();
  }

  @Override
  public Map<Integer, Long> terms() {
    return replicas.held().stream()
        .collect(Collectors.toMap(replica -> replica.group, replica -> replica.raft.term()));
  }

  @Override
  public ClusterMap map() {
    return node.map();
  }
}
