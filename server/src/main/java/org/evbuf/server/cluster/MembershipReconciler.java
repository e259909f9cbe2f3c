package org.evbuf.server.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.replica.StoredEntry;
import org.evbuf.server.store.Space;

/**
 * Takes each group that this node owns to the controller's target, a step at a time: add a learner,
 * promote it once it is filled, remove the old member, and hand over to the preferred owner.
 */
public final class MembershipReconciler {
  /** The preferred owner must have kept up for this many ticks. */
  private static final int STEADY_TICKS = 80;

  /** Voters time out on a new owner whose first heartbeat comes much later after their votes. */
  private static final int MAX_ROUND_TRIP_TICKS = 14;

  private static final long HANDOVER_GAP_MS = 3000;

  /** Long enough for the preferred owner to fetch what it lacks, and catch up as a follower. */
  private static final long RETURN_MS = 3000;

  private final LongSupplier clockMs;
  private final Space space;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Replicas replicas;
  private final HandoverPolicy handovers;
  private final Map<Integer, Long> nextHandoverMs = new HashMap<>();
  private final Map<Integer, Long> returningUntilMs = new HashMap<>();
  private boolean handedOver;

  public MembershipReconciler(
      LongSupplier clockMs,
      Space space,
      MapMachine cachedMap,
      PeerTable peers,
      Replicas replicas,
      HandoverPolicy handovers) {
    this.clockMs = clockMs;
    this.space = space;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.replicas = replicas;
    this.handovers = handovers;
  }

  public void reconcile() {
    handedOver = false;
    for (Replica replica : replicas.held()) {
      Leadership<StoredEntry> leadership = replica.leadership();
      ClusterMap.Group group = cachedMap.group(replica.group);
      if (leadership != null
          && group != null
          && leadership.canChangeMembers()
          && space.fitsControl()) {
        leadership.holders().findLostPayloads(this::replaced);
        Membership members = replica.members();
        if (!members.voters().containsAll(group.target())
            || members.voters().size() != group.target().size()) {
          leadership.wantAllCopies();
        }
        if (!changeMembers(leadership, members, group.target())) {
          handOver(replica.group, leadership, members, group.target());
        }
      }
    }
  }

  private boolean changeMembers(
      Leadership<StoredEntry> leadership, Membership members, List<Long> target) {
    List<Long> voters = members.voters();
    List<Long> learners = target.stream().filter(member -> !voters.contains(member)).toList();
    if (!Set.copyOf(learners).equals(Set.copyOf(members.learners()))) {
      leadership.changeMembers(voters, learners);
      return true;
    }
    Long filled =
        learners.stream()
            .filter(leadership::upToDate)
            .filter(leadership.holders()::filled)
            .findFirst()
            .orElse(null);
    List<Long> leaving =
        voters.stream()
            .filter(voter -> voter != peers.selfId() && !target.contains(voter))
            .toList();
    if (filled == null) {
      return voters.size() > target.size() && removeOne(leadership, members, leaving);
    }
    // Remove a voter that can't return before promoting its replacement. With both as voters, every
    // commit would need the replacement too. But never let fewer disks than usual make a majority:
    // an odd number of voters keeps its majority without one.
    List<Long> replaced = leaving.stream().filter(this::replaced).toList();
    if (!replaced.isEmpty() && (voters.size() % 2 == 1 || voters.size() >= target.size())) {
      return removeOne(leadership, members, replaced);
    }
    List<Long> promoted = Stream.concat(voters.stream(), Stream.of(filled)).toList();
    if (leadership.holders().majorityFilled(promoted)) {
      leadership.changeMembers(promoted, without(learners, filled));
    }
    return true;
  }

  private static boolean removeOne(
      Leadership<StoredEntry> leadership, Membership members, List<Long> leaving) {
    for (long voter : leaving) {
      if (canSpare(leadership, members.voters(), voter)) {
        leadership.changeMembers(without(members.voters(), voter), members.learners());
        return true;
      }
    }
    return false;
  }

  /**
   * Whether the node is lost, or a newer identity has its address. The map may have dropped the old
   * one already, if the controller never heard that it had become a voter here.
   */
  private boolean replaced(long id) {
    if (cachedMap.isLost(id)) {
      return true;
    } else if (cachedMap.map().node(id).isEmpty()) {
      return !peers.live(id);
    }
    String address = peers.addressOf(id);
    return cachedMap.map().nodes().stream()
        .dropWhile(other -> other.id() != id)
        .skip(1)
        .anyMatch(newer -> newer.address().equals(address));
  }

  /**
   * A dead voter may be removed if a majority of the others is up to date, and a working one only
   * if all of them are.
   */
  private static boolean canSpare(
      Leadership<StoredEntry> leadership, List<Long> voters, long voter) {
    List<Long> others = without(voters, voter);
    long healthy = others.stream().filter(leadership::upToDate).count();
    return healthy >= (leadership.upToDate(voter) ? others.size() : others.size() / 2 + 1)
        && leadership.holders().majorityFilled(others);
  }

  private void handOver(
      int group, Leadership<StoredEntry> leadership, Membership members, List<Long> target) {
    boolean leaving = !target.contains(peers.selfId()) || cachedMap.isOut(peers.selfId());
    if (handedOver
        || (!leaving && (group == ClusterMap.CONTROLLER || !isReturning(group, target.get(0))))
        || clockMs.getAsLong() < nextHandoverMs.getOrDefault(group, 0L)) {
      return;
    }
    Predicate<Long> distant = member -> leadership.roundTripTicks(member) > MAX_ROUND_TRIP_TICKS;
    List<Long> successors =
        (leaving ? target : target.subList(0, 1))
            .stream().filter(member -> !cachedMap.isOut(member)).toList();
    // An owner that must leave takes a distant successor only if there is no other.
    boolean anyWillDo =
        leaving && successors.stream().filter(leadership::upToDate).allMatch(distant);
    for (long successor : successors) {
      if (members.voters().contains(successor)
          && leadership.healthyTicks(successor) >= STEADY_TICKS
          && (anyWillDo || !distant.test(successor))
          && (leaving || !peers.healthOf(successor).slow())) {
        if (!leadership.holders().filled(successor)) {
          leadership.wantAllCopies();
          continue;
        }
        leadership.transferTo(successor, 0);
        nextHandoverMs.put(group, clockMs.getAsLong() + HANDOVER_GAP_MS);
        handedOver = true;
        returningUntilMs.clear();
        return;
      }
    }
  }

  /** A decision to return a group stands for a while, or the copies that it needs never end. */
  private boolean isReturning(int group, long preferred) {
    if (handovers.mayReturnTo(preferred)) {
      returningUntilMs.put(group, clockMs.getAsLong() + RETURN_MS);
    }
    return clockMs.getAsLong() < returningUntilMs.getOrDefault(group, 0L);
  }

  private static List<Long> without(List<Long> nodes, long node) {
    return nodes.stream().filter(other -> other != node).toList();
  }
}
