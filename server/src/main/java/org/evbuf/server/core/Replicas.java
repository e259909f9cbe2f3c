package org.evbuf.server.core;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.RaftReplay;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.store.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * This node's replicas, and the offices that it holds. Founds and discards replicas as the map
 * says.
 */
final class Replicas {
  private final Shared node;
  private final Map<Integer, Replica> byGroup = new TreeMap<>();
  private final Map<Integer, Office> offices = new TreeMap<>();

  /** The replicas that aren't blank, and those of them that hold events. */
  private List<Replica> held = List.of();

  private List<Replica> ofEvents = List.of();

  Replicas(Shared node, Collection<Recovered.Replica> recovered) {
    this.node = node;
    for (Recovered.Replica saved : recovered) {
      Replica replica = new Replica(node, saved.contents(), saved.raft());
      replica.meet(replica.raft.term());
      byGroup.put(replica.group, replica);
    }
    relist();
  }

  @Nullable Replica get(int group) {
    return byGroup.get(group);
  }

  Replica getOrBlank(int group) {
    return byGroup.computeIfAbsent(
        group,
        id ->
            new Replica(
                node,
                new Contents(id, node.store().segments(), node.clockMs()),
                new RaftReplay<>(RaftState.BLANK)));
  }

  Collection<Replica> all() {
    return byGroup.values();
  }

  List<Replica> held() {
    return held;
  }

  List<Replica> ofEvents() {
    return ofEvents;
  }

  /** Call after a replica has got or lost its state. */
  void relist() {
    held = byGroup.values().stream().filter(replica -> !replica.raft.blank()).toList();
    ofEvents = held.stream().filter(replica -> replica.group != ClusterMap.CONTROLLER).toList();
  }

  /** The office of a group of events that this node is serving, or null. */
  @Nullable Office office(Replica replica) {
    if (!replica.serving()) {
      return null;
    }
    Office office = offices.get(replica.group);
    if (office == null || office.term != replica.raft.term()) {
      office = new Office(node, replica);
      offices.put(replica.group, office);
      node.stats().electionsWon++;
    }
    return office;
  }

  List<Office> offices() {
    List<Office> serving = new ArrayList<>();
    for (Replica replica : ofEvents) {
      Office office = office(replica);
      if (office != null) {
        serving.add(office);
      } else if (replica.raft.leadership() == null) {
        offices.remove(replica.group);
      }
    }
    return serving;
  }

  /** The other nodes that share a group with this one. */
  Set<Long> neighbours() {
    Set<Long> nodes = new TreeSet<>();
    for (Replica replica : held) {
      nodes.addAll(replica.raft.log().members().voters());
      nodes.addAll(replica.raft.log().members().learners());
    }
    nodes.remove(node.self());
    return nodes;
  }

  void followMap() {
    Long self = node.self();
    for (ClusterMap.Group group : node.map().groups()) {
      Membership members = group.members();
      if (members.index() == Generation.start(0).index()
          && members.voters().contains(self)
          && !getOrBlank(group.id()).everHeld()) {
        getOrBlank(group.id()).found(members, this::foundingState);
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
  void discardIfLeftOut(Replica replica) {
    ClusterMap.Group group = node.group(replica.group);
    if (group != null
        && leftOut(group)
        && group.members().index() >= replica.raft.log().members().index()
        && replica.raft.comparison().agreesThrough(group.members().index())
        && !replica.raft.blank()
        && !replica.raft.installing()) {
      replica.discard();
      relist();
    }
  }

  private void compareIfLeftOut(Replica replica) {
    ClusterMap.Group group = node.group(replica.group);
    if (group != null && leftOut(group)) {
      group.members().voters().forEach(replica.raft.comparison()::ask);
    }
  }

  private boolean leftOut(ClusterMap.Group group) {
    return !group.members().includes(node.self()) && !group.target().contains(node.self());
  }

  /** A membership that added this node may never have committed, and then no map will be newer. */
  void askAboutStrays() {
    for (Replica replica : held) {
      compareIfLeftOut(replica);
      ClusterMap.Group group = node.group(replica.group);
      if (group != null && leftOut(group)) {
        group
            .members()
            .voters()
            .forEach(voter -> node.peers().send(voter, new PeerMessage.AskIfMember(group.id())));
      }
    }
  }

  void onAskIfMember(long from, int group) {
    Replica replica = get(group);
    if (replica != null
        && replica.serving()
        && !replica.raft.log().members().includes(from)
        && !replica.raft.log().committedMembers().includes(from)) {
      node.peers().send(from, new PeerMessage.NotMember(group, replica.raft.term()));
    }
  }

  /** A replica from before that owner's term has been counted by neither it nor any later one. */
  void onNotMember(PeerMessage.NotMember verdict) {
    Replica replica = get(verdict.group());
    if (replica != null
        && !replica.raft.blank()
        && !replica.raft.installing()
        && replica.raft.comparison().trust() != NodeReport.Trust.DIVERGED
        && replica.raft.term() < verdict.term()) {
      replica.discard();
      relist();
    }
  }

  private void foundingState(StateMachine machine) {
    if (machine instanceof MapMachine records) {
      records.adopt(node.map());
    }
  }
}
