package org.evbuf.server.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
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
 * swap it for the old member once it is filled, and hand over to the preferred owner. A node that
 * is {@linkplain PeerTable#badlyLinked badly linked} hands over to any member that is not.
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
        Membership members = replica.members();
        if (!members.voters().containsAll(group.target())
            || members.voters().size() != group.target().size()) {
          leadership.wantAllCopies();
        }
        if (hearsOfNewerMap(members)
            || !new MemberChange(cachedMap, peers, leadership, replica, group.target()).make()) {
          handOver(replica.group, leadership, members, group.target());
        }
      }
    }
  }

  /** An older map has an older target, and may not know a voter at all. */
  private boolean hearsOfNewerMap(Membership members) {
    return members.voters().stream()
        .anyMatch(voter -> peers.healthOf(voter).mapVersion() > cachedMap.map().version());
  }

  private void handOver(
      int group, Leadership<StoredEntry> leadership, Membership members, List<Long> target) {
    boolean leaving = !target.contains(peers.selfId()) || cachedMap.isOut(peers.selfId());
    boolean yielding = leaving || peers.badlyLinked() || peers.healthOf(peers.selfId()).overfull();
    if (handedOver
        || (!yielding && (group == ClusterMap.CONTROLLER || !isReturning(group, target.get(0))))
        || clockMs.getAsLong() < nextHandoverMs.getOrDefault(group, 0L)) {
      return;
    }
    Predicate<Long> distant = member -> leadership.roundTripTicks(member) > MAX_ROUND_TRIP_TICKS;
    List<Long> successors =
        (yielding ? target : target.subList(0, 1))
            .stream()
                .filter(member -> member != peers.selfId() && !cachedMap.isOut(member))
                .sorted(handovers.likeliestFirst(leadership))
                .toList();
    // An owner that must leave takes a distant successor only if no other is likely to take over.
    boolean anyWillDo =
        yielding
            && successors.stream()
                .filter(leadership::upToDate)
                .allMatch(
                    distant
                        .or(handovers::unfit)
                        .or(each -> leadership.failedTransfersTo(each) > 0));
    for (long successor : successors) {
      if (members.voters().contains(successor)
          && leadership.healthyTicks(successor) >= STEADY_TICKS
          && (anyWillDo || !distant.test(successor))
          && ((leaving && anyWillDo) || !handovers.unfit(successor))) {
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
}
