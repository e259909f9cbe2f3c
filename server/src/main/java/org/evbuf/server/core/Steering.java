package org.evbuf.server.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.server.raft.Leadership;

/**
 * Takes each group that this node owns to the controller's target, a step at a time: add a learner,
 * promote it once it is filled, remove the old member, and hand over to the preferred owner.
 */
final class Steering {
  /** The preferred owner must have kept up for this many ticks. */
  private static final int STEADY_TICKS = 80;

  private static final long HANDOVER_GAP_MS = 3000;

  private final Shared node;
  private final Replicas replicas;
  private final Relief relief;
  private final Map<Integer, Long> nextHandoverMs = new HashMap<>();
  private boolean handedOver;

  Steering(Shared node, Replicas replicas, Relief relief) {
    this.relief = relief;
    this.node = node;
    this.replicas = replicas;
  }

  void steer() {
    handedOver = false;
    for (Replica replica : replicas.held()) {
      Leadership<StoredEntry> leadership = replica.raft.leadership();
      ClusterMap.Group group = node.group(replica.group);
      if (leadership != null
          && group != null
          && leadership.canChangeMembers()
          && node.space().fitsControl()) {
        Membership members = replica.raft.log().members();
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
            .filter(leadership::holdsAllPayloads)
            .findFirst()
            .orElse(null);
    List<Long> leaving =
        voters.stream().filter(voter -> voter != node.self() && !target.contains(voter)).toList();
    if (filled == null) {
      return voters.size() > target.size() && removeOne(leadership, members, leaving);
    }
    // A voter that can't return goes before its heir comes. With both, a majority would need the
    // heir too.
    List<Long> replaced = leaving.stream().filter(this::replaced).toList();
    if (!replaced.isEmpty()) {
      return removeOne(leadership, members, replaced);
    }
    List<Long> promoted = Stream.concat(voters.stream(), Stream.of(filled)).toList();
    if (leadership.payloadsAreSafeOn(promoted)) {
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
   * Whether a newer identity has the node's address. The map may have dropped the old one already,
   * if the controller never heard that it had become a voter here.
   */
  private boolean replaced(long id) {
    if (node.map().node(id).isEmpty()) {
      return !node.peers().live(id);
    }
    String address = node.peers().addressOf(id);
    return node.map().nodes().stream()
        .dropWhile(other -> other.id() != id)
        .skip(1)
        .anyMatch(newer -> newer.address().equals(address));
  }

  /**
   * A dead voter goes if a majority of the rest is well, and a working one only if all of them are.
   */
  private static boolean canSpare(
      Leadership<StoredEntry> leadership, List<Long> voters, long voter) {
    List<Long> rest = without(voters, voter);
    long well = rest.stream().filter(leadership::upToDate).count();
    return well >= (leadership.upToDate(voter) ? rest.size() : rest.size() / 2 + 1)
        && leadership.payloadsAreSafeOn(rest);
  }

  private void handOver(
      int group, Leadership<StoredEntry> leadership, Membership members, List<Long> target) {
    boolean leaving = !target.contains(node.self());
    if (handedOver
        || (!leaving && (group == ClusterMap.CONTROLLER || relief.borrowed(group)))
        || node.nowMs() < nextHandoverMs.getOrDefault(group, 0L)) {
      return;
    }
    for (long successor : leaving ? target : target.subList(0, 1)) {
      if (members.voters().contains(successor)
          && leadership.healthyTicks(successor) >= STEADY_TICKS
          && (leaving || !node.peers().vitalsOf(successor).slow())) {
        if (!leadership.holdsAllPayloads(successor)) {
          leadership.wantAllCopies();
          continue;
        }
        leadership.transferTo(successor, 0);
        nextHandoverMs.put(group, node.nowMs() + HANDOVER_GAP_MS);
        handedOver = true;
        return;
      }
    }
  }

  private static List<Long> without(List<Long> nodes, long node) {
    return nodes.stream().filter(other -> other != node).toList();
  }
}
