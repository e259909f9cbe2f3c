package org.evbuf.server.replica;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ElectionStages;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.RaftReplay;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's replicas, and its state as the owner of some. Founds and discards replicas as the map
 * says.
 */
public final class Replicas {
  private static final Logger LOG = LoggerFactory.getLogger(Replicas.class);

  /** Makes a replica from what the disk had of it, or from nothing. */
  public interface Factory {
    Replica create(ReplicaState replicaState, RaftReplay<StoredEntry> replayed);
  }

  private final LongSupplier clockMs;
  private final Store store;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Stats stats;
  private final Factory factory;
  private final Function<Replica, OwnerState> newOwnerState;
  private final Map<Integer, Replica> byGroup = new TreeMap<>();
  private final Map<Integer, OwnerState> owned = new TreeMap<>();

  /** The replicas that aren't blank, and those of them that hold events. */
  private List<Replica> held = List.of();

  private List<Replica> ofEvents = List.of();

  public Replicas(
      LongSupplier clockMs,
      Store store,
      MapMachine cachedMap,
      PeerTable peers,
      Stats stats,
      Factory factory,
      Function<Replica, OwnerState> newOwnerState,
      Collection<RecoveredState.Replica> recovered) {
    this.clockMs = clockMs;
    this.store = store;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.stats = stats;
    this.factory = factory;
    this.newOwnerState = newOwnerState;
    for (RecoveredState.Replica saved : recovered) {
      Replica replica = factory.create(saved.replicaState(), saved.raft());
      replica.discardIfOutdated(replica.term());
      byGroup.put(replica.group, replica);
    }
    relist();
  }

  public @Nullable Replica get(int group) {
    return byGroup.get(group);
  }

  public Replica getOrBlank(int group) {
    return byGroup.computeIfAbsent(
        group,
        id ->
            factory.create(
                new ReplicaState(id, store.segments(), clockMs),
                new RaftReplay<>(RaftState.BLANK)));
  }

  public Collection<Replica> all() {
    return byGroup.values();
  }

  public List<Replica> held() {
    return held;
  }

  public List<Replica> ofEvents() {
    return ofEvents;
  }

  /** Call after a replica has got or lost its state. */
  public void relist() {
    held = byGroup.values().stream().filter(replica -> !replica.blank()).toList();
    ofEvents = held.stream().filter(replica -> replica.group != ClusterMap.CONTROLLER).toList();
  }

  /** The owner's state for a group of events that this node is serving, or null. */
  public @Nullable OwnerState ownerState(Replica replica) {
    if (!replica.serving()) {
      return null;
    }
    OwnerState owner = owned.get(replica.group);
    if (owner == null || owner.term != replica.term()) {
      owner = newOwnerState.apply(replica);
      owned.put(replica.group, owner);
      stats.electionsWon++;
    }
    return owner;
  }

  public List<OwnerState> ownerStates() {
    List<OwnerState> serving = new ArrayList<>();
    for (Replica replica : ofEvents) {
      OwnerState owner = ownerState(replica);
      if (owner != null) {
        serving.add(owner);
      } else if (!replica.leads()) {
        owned.remove(replica.group);
      }
    }
    return serving;
  }

  /** How many groups of events this node leads, served yet or not. */
  public int ledGroups() {
    int groups = 0;
    for (Replica replica : ofEvents) {
      groups += replica.leads() ? 1 : 0;
    }
    return groups;
  }

  /** Call at the end of every turn. */
  public void observeElections() {
    long nowMs = clockMs.getAsLong();
    for (Replica replica : held) {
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

  /**
   * Counts this node's time in touch with a majority, for the replicas that it has yet to found.
   */
  public void tick() {
    for (Replica replica : held) {
      if (replica.leader() != 0 || replica.rollbackGuard().waitsWithAMajority()) {
        peers.restart.tickInTouch();
        return;
      }
    }
  }

  public void followMap() {
    for (ClusterMap.Group group : cachedMap.map().groups()) {
      Membership members = group.members();
      if (members.index() == Generation.start(0).index()
          && members.voters().contains(peers.selfId())
          && !getOrBlank(group.id()).everHeld()) {
        getOrBlank(group.id()).found(members, this::foundingState);
        getOrBlank(group.id()).rollbackGuard().onFounded(peers.restart.ticksInTouch());
      }
    }
    relist();
    for (Replica replica : held) {
      compareIfLeftOut(replica);
      discardIfLeftOut(replica);
    }
  }

  /**
   * Only a committed membership without this node, no older than its own and in a log that lacks
   * nothing that it has committed, lets it free the data.
   */
  public void discardIfLeftOut(Replica replica) {
    ClusterMap.Group group = cachedMap.group(replica.group);
    if (group != null
        && leftOut(group)
        && group.members().index() >= replica.members().index()
        && replica.rollbackGuard().agreesThrough(group.members().index())
        && !replica.blank()
        && !replica.installing()) {
      replica.discard();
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
   * Discarding is safe if the replica's term is older than the owner's: neither that owner nor a
   * later one can have counted it in a majority.
   */
  public void onNotMember(PeerMessage.NotMember verdict) {
    Replica replica = get(verdict.group());
    if (replica != null
        && !replica.blank()
        && !replica.installing()
        && replica.rollbackGuard().trust() != NodeReport.Trust.DIVERGED
        && replica.term() < verdict.term()) {
      replica.discard();
      relist();
    }
  }

  private void foundingState(StateMachine machine) {
    if (machine instanceof MapMachine records) {
      records.adopt(cachedMap.map());
    }
  }
}
