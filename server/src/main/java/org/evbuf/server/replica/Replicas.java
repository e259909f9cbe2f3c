package org.evbuf.server.replica;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ElectionStages;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.RaftReplay;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's replicas, and its state as the owner of some. Founds and discards replicas as the map
 * says.
 */
public final class Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

  public final RoomLedger ledger;
  public final RulingRouter rulingRouter;
  public final DroppedEntries dropped;
  private final LongSupplier clockMs;
  private final ReplicaEnvironment node;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Stats stats;

  private final Int2ObjectMap<Replica> byGroup = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<OwnerState> owned = new Int2ObjectOpenHashMap<>();

  /** In the order of their groups. */
  private List<Replica> all = List.of();

  /**
   * As of the last {@link #observeElections}. Only these have work in a turn without input for
   * them.
   */
  private final List<Replica> leading = new ArrayList<>();

  private boolean electing;

  /** The replicas that aren't blank. */
  private List<Replica> held = List.of();

  /** Those and the outdated ones; and of all these, the ones that hold events. */
  private List<Replica> withState = List.of();

  private List<EventReplica> ofEvents = List.of();
  private @Nullable ControllerReplica controller;

  public Replicas(ReplicaEnvironment node, Stats stats, RecoveredState recovered) {
    this.node = node;
    this.stats = stats;
    clockMs = node.clockMs();
    cachedMap = node.cachedMap();
    peers = node.peers();
    dropped = recovered.dropped;
    ledger = new RoomLedger(clockMs, peers, byGroup::get);
    rulingRouter = new RulingRouter(cachedMap, peers, this);
    recovered
        .controller()
        .ifPresent(
            saved ->
                controller = add(new ControllerReplica(node, saved.replicaState(), saved.raft())));
    for (RecoveredState.Replica<EventMachine> saved : recovered.eventReplicas.values()) {
      add(new EventReplica(node, saved.replicaState(), saved.raft()));
    }
    relist();
  }

  private <R extends Replica> R add(R replica) {
    replica.discardIfOutdated(replica.term());
    byGroup.put(replica.group, replica);
    all = byGroup.values().stream().sorted(Comparator.comparingInt(each -> each.group)).toList();
    return replica;
  }

  public @Nullable Replica get(int group) {
    return byGroup.get(group);
  }

  public Replica getOrBlank(int group) {
    return group == ClusterMap.CONTROLLER ? controller() : ofEvents(group);
  }

  /** This node's replica of the controller's group, which is blank on most nodes. */
  public ControllerReplica controller() {
    if (controller == null) {
      controller =
          add(
              new ControllerReplica(
                  node,
                  ReplicaState.ofController(node.store().segments()),
                  new RaftReplay<>(RaftState.BLANK)));
    }
    return controller;
  }

  /** The replica of any group but the controller's. It may be blank. */
  public EventReplica ofEvents(int group) {
    Invariant.check(group != ClusterMap.CONTROLLER, "the controller's group holds no events");
    return byGroup.get(group) instanceof EventReplica known
        ? known
        : add(
            new EventReplica(
                node,
                ReplicaState.ofEvents(
                    group, node.store().segments(), dropped, node.store().sizes(), clockMs),
                new RaftReplay<>(RaftState.BLANK)));
  }

  public List<Replica> all() {
    return all;
  }

  /** Those that led at the last {@link #observeElections}. Some may have been deposed since. */
  public List<Replica> leading() {
    return leading;
  }

  /** Whether a replica knew of no serving owner at the last {@link #observeElections}. */
  public boolean electing() {
    return electing;
  }

  public List<Replica> held() {
    return held;
  }

  /**
   * Those that it holds, and the blank ones that have a vote. A founder is blank if it first heard
   * of its group from a map with later members.
   */
  public List<Replica> heldOrVoting() {
    return all.stream().filter(replica -> replica.hasState() || votesBlank(replica)).toList();
  }

  private boolean votesBlank(Replica replica) {
    ClusterMap.Group group = cachedMap.group(replica.group);
    return !replica.everHeld()
        && group != null
        && group.members().voters().contains(peers.selfId());
  }

  public List<Replica> withState() {
    return withState;
  }

  /** With the {@linkplain Replica#outdated outdated} ones, which take room like any other. */
  public List<EventReplica> ofEvents() {
    return ofEvents;
  }

  /** Call after a replica has got or lost its state. */
  public void relist() {
    held = all.stream().filter(replica -> !replica.blank()).toList();
    withState = all.stream().filter(Replica::hasState).toList();
    ofEvents =
        withState.stream()
            .filter(EventReplica.class::isInstance)
            .map(EventReplica.class::cast)
            .toList();
  }

  /** The owner's state for a group of events that this node is serving, or null. */
  public @Nullable OwnerState ownerState(Replica replica) {
    if (!(replica instanceof EventReplica events) || !replica.serving()) {
      return null;
    }
    OwnerState owner = owned.get(replica.group);
    if (owner == null || owner.term != replica.term()) {
      owner = new OwnerState(node, stats, ledger, rulingRouter, this::likelySharePermille, events);
      owned.put(replica.group, owner);
      stats.electionsWon++;
    }
    return owner;
  }

  /**
   * The owners here share one credit, as a run's puts come to one group at a time. For each further
   * copy, another node may be adding as much to the same replicas.
   */
  private double likelySharePermille(long run) {
    double unseenPermille = 0;
    for (OwnerState owner : owned.values()) {
      unseenPermille += owner.lasts() ? owner.shareCredit.unseenPermille(run) : 0;
    }
    return node.peers().shares.fillPermille(run)
        + unseenPermille * node.cachedMap().map().shape().replicas();
  }

  public List<OwnerState> ownerStates() {
    List<OwnerState> serving = new ArrayList<>(leading.size());
    for (Replica replica : leading) {
      OwnerState owner = ownerState(replica);
      if (owner != null) {
        serving.add(owner);
      }
    }
    return serving;
  }

  public void onRoomMessage(long from, PeerMessage.OfRoom message) {
    OwnerState owner = owned.get(message.group());
    if (message instanceof PeerMessage.HoldRoom hold) {
      ledger.onMessage(from, hold);
    } else if (owner != null) {
      owner.reservations.onMessage(from, message);
    }
  }

  /** Call in every turn, once its puts are in the log. */
  public void flushReservations() {
    for (OwnerState owner : owned.values()) {
      owner.grants.flush();
      owner.reservations.flush();
    }
  }

  /** How many groups of events this node leads, served yet or not. */
  public int ledGroups() {
    int groups = 0;
    for (Replica replica : leading) {
      groups += replica instanceof EventReplica ? 1 : 0;
    }
    return groups;
  }

  /** Call in every turn, once its input and its finished syncs have been passed on. */
  public void observeElections() {
    long nowMs = clockMs.getAsLong();
    for (Replica replica : leading) {
      discardIfSuperseded(replica);
      if (!replica.leads()) {
        owned.remove(replica.group);
      }
    }
    leading.clear();
    electing = false;
    for (Replica replica : held) {
      if (replica.leads()) {
        leading.add(replica);
      }
      electing |= replica.leads() ? !replica.serving() : replica.leader() == 0;
      ElectionStages won = replica.observeElection(nowMs);
      if (won != null) {
        stats.onElection(won);
        if (won.term() > 1 && !won.handedOver()) {
          LOG.info(
              "Serving group {} in term {}, {} ms after its last owner was heard: stood at {}, had pre-votes at {} and won at {}",
              won.group(),
              won.term(),
              won.servedMs(),
              won.stoodMs(),
              won.preVotedMs(),
              won.wonMs());
        }
      }
    }
  }

  /**
   * The voters of an earlier generation can elect an owner without meeting any of the later one. It
   * must not serve the runs of a map that has gone on without it. This comes before the turn's
   * round, so nothing that it has done by such a map is confirmed or committed.
   */
  private void discardIfSuperseded(Replica owner) {
    ClusterMap.Group group = cachedMap.group(owner.group);
    if (group != null
        && owner instanceof EventReplica
        && owner.discardIfOutdated(Generation.start(group.lastGeneration()).term())) {
      relist();
    }
  }

  /** The other nodes that share a group with this one. */
  public Set<Long> neighbours() {
    Set<Long> nodes = new TreeSet<>();
    for (Replica replica : held) {
      nodes.addAll(replica.members().voters());
      nodes.addAll(replica.members().learners());
    }
    nodes.remove(peers.selfId());
    return nodes;
  }

  public void followMap() {
    for (ClusterMap.Group group : cachedMap.map().groups()) {
      if (mustFound(group)) {
        getOrBlank(group.id()).found(group.members());
      }
    }
    relist();
    held.forEach(this::compareIfLeftOut);
  }

  /** A later generation that starts with one voter is a salvage, which has a state to keep. */
  private boolean mustFound(ClusterMap.Group group) {
    Membership members = group.members();
    long generation = Generation.ofIndex(members.index());
    if (!Generation.isStart(members.index())
        || !members.voters().contains(peers.selfId())
        || (generation > 0 && members.voters().size() == 1)) {
      return false;
    }
    Replica replica = getOrBlank(group.id());
    return !replica.everHeld() || Generation.ofTerm(replica.term()) < generation;
  }

  /**
   * Only a committed membership without this node, no older than its own and in a log that lacks
   * nothing that it has committed, lets it free the data. Call it on an owner's summary: a group
   * that has lost its majority since may need this copy for a salvage.
   */
  public void discardIfLeftOut(Replica replica) {
    ClusterMap.Group group = cachedMap.group(replica.group);
    if (group != null
        && leftOut(group)
        && group.members().index() >= replica.members().index()
        && replica.rollbackGuard().agreesThrough(group.members().index())
        && !replica.blank()
        && !replica.installing()) {
      replica.discard(Generation.ofIndex(group.members().index()));
      relist();
    }
  }

  private void compareIfLeftOut(Replica replica) {
    ClusterMap.Group group = cachedMap.group(replica.group);
    if (group != null && leftOut(group)) {
      group.members().voters().forEach(replica.rollbackGuard()::ask);
    }
  }

  private boolean leftOut(ClusterMap.Group group) {
    return !group.members().includes(peers.selfId()) && !group.target().contains(peers.selfId());
  }

  /**
   * Asks the voters about each replica that the map leaves out. The membership that added this node
   * may never have committed, and then no newer map will ever say to discard it.
   */
  public void askAboutStrays() {
    for (Replica replica : held) {
      compareIfLeftOut(replica);
      ClusterMap.Group group = cachedMap.group(replica.group);
      if (group != null && leftOut(group)) {
        group
            .members()
            .voters()
            .forEach(voter -> peers.send(voter, new PeerMessage.AskIfMember(group.id())));
      }
    }
  }

  public void onAskIfMember(long from, int group) {
    Replica replica = get(group);
    if (replica != null
        && replica.serving()
        && !replica.members().includes(from)
        && !replica.committedMembers().includes(from)) {
      peers.send(from, new PeerMessage.NotMember(group, replica.term()));
    }
  }

  /**
   * Discarding is safe if the replica's log ends in a term before the owner's: neither that owner
   * nor a later one can have counted it in a majority. Its own term says nothing, since votes and
   * witnesses raise that too.
   */
  public void onNotMember(PeerMessage.NotMember verdict) {
    Replica replica = get(verdict.group());
    if (replica != null
        && !replica.blank()
        && !replica.installing()
        && replica.rollbackGuard().agreesWithOwnerOf(verdict.term())
        && replica.log().termAt(replica.log().lastIndex()) < verdict.term()) {
      replica.discard(Generation.ofTerm(verdict.term()));
      relist();
    }
  }

  /** A replica that waits has yet to compare its log again, so the last finding stands. */
  public void recordDivergence() {
    boolean diverged = false;
    for (EventReplica replica : ofEvents) {
      NodeReport.Trust trust = replica.rollbackGuard().trust();
      diverged |=
          trust == NodeReport.Trust.DIVERGED
              || (trust == NodeReport.Trust.WAITING && node.store().diverged());
    }
    node.store().setDiverged(diverged);
  }
}
