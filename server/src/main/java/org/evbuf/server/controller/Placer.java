package org.evbuf.server.controller;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.ClusterMap.Node;
import org.evbuf.protocol.ClusterRoom;
import org.evbuf.protocol.Limits;
import org.evbuf.server.controller.Assignment.Load;
import org.evbuf.server.controller.Assignment.Tier;

/**
 * Decides where replicas should be: replaces those of dead and draining nodes and those that share
 * a zone or that no voter reaches, calls off moves that can't end, adds groups for new nodes, and
 * has the rest balanced. Each group's owner then gets there a step at a time.
 */
final class Placer {
  /** The controller's voters in so many zones or more. They outlive any two nodes. */
  private static final int MOST_CONTROLLER_VOTERS = 5;

  private static final Comparator<Load> SPARSEST_WITH_ONE_MORE =
      Comparator.comparingDouble(Load::densityWithOneMore);

  private final ClusterMap map;
  private final NodeLiveness liveness;
  private final SlotOrder slotOrder;
  private final Assignment assignment;
  private final StillbornGroups stillborn;
  private final Set<Long> dead;
  private final long zones;

  Placer(ClusterMap map, NodeLiveness liveness) {
    this.map = map;
    this.liveness = liveness;
    slotOrder = new SlotOrder(map.shape());
    assignment = new Assignment(map, liveness);
    stillborn = new StillbornGroups(map, liveness);
    dead = map.nodes().stream().filter(liveness::dead).map(Node::id).collect(Collectors.toSet());
    zones = assignment.usable.stream().map(load -> load.node.zone()).distinct().count();
  }

  Collection<Group> plan() {
    List<Tier> tiers = assignment.tiers();
    repair(tiers);
    if (assignment.changed().isEmpty()) {
      addGroups();
      spareSmallNodes();
    }
    // Balancing around a node that is only quiet would be undone when it returns, or dies.
    boolean allKnown =
        map.nodes().stream()
            .allMatch(node -> liveness.fresh(node.id()) != null || dead.contains(node.id()));
    for (Tier tier : tiers) {
      if (allKnown && assignment.changed().isEmpty()) {
        new PlacementBalancer(assignment, slotOrder, tier).balance(map.shape().replicas());
      }
    }
    if (allKnown && assignment.changed().isEmpty() && mayPartPartners()) {
      liveness.partedVersion = map.version();
      new Parting(map, assignment).plan();
    }
    return assignment.changed();
  }

  /** Fewer nodes can't keep a slot's three groups apart. A search of one map is not repeated. */
  private boolean mayPartPartners() {
    return assignment.usable.size() > 2 * map.shape().replicas()
        && liveness.partedVersion != map.version()
        && map.groups().stream().allMatch(Group::settled);
  }

  private void repair(List<Tier> tiers) {
    for (Tier tier : tiers) {
      assignment.countThrough(tier);
      for (int id = tier.first(); id <= tier.last() && assignment.hasRoom(); id++) {
        foundAnewIfStillborn(id);
        replaceLeavers(id);
        callOffMoves(id);
      }
    }
    replaceLeavers(ClusterMap.CONTROLLER);
    resizeController();
  }

  private void replaceLeavers(int id) {
    if (hasMajority(assignment.group(id))) {
      // One that shares a zone may stay, once the other has gone.
      for (long member : assignment.group(id).target()) {
        if (assignment.loadOf(member).node.draining()
            || dead.contains(member)
            || !assignment.canFill(assignment.group(id), member)) {
          replace(assignment.group(id), member);
        }
      }
      for (long member : assignment.group(id).target()) {
        if (doublesZone(assignment.group(id), member)) {
          replace(assignment.group(id), member);
        }
      }
    }
  }

  /**
   * Gives a learner's place back to a voter that may stay, if the move can't end. Half-filled
   * learners would otherwise keep their space, and wait for each other's.
   */
  private void callOffMoves(int id) {
    List<Long> voters = assignment.group(id).members().voters();
    for (long member : assignment.group(id).target()) {
      if (!voters.contains(member)) {
        Group group = assignment.group(id);
        voters.stream()
            .filter(voter -> !group.target().contains(voter) && assignment.knows(voter))
            .map(assignment::loadOf)
            .filter(leaver -> leaver.usable && assignment.fits(group, member, leaver))
            .filter(leaver -> cannotEnd(group, leaver, assignment.loadOf(member)))
            .findFirst()
            .ifPresent(leaver -> assignment.move(group, member, leaver));
      }
    }
  }

  /**
   * A learner that lacks another amount than its leaver may hold the last good copy of something.
   */
  private static boolean cannotEnd(Group group, Load leaver, Load learner) {
    return learner.room.overflows(leaver.room)
        || (leaver.keepsDamaged(group)
            && leaver.lackingBytes(group) == learner.lackingBytes(group));
  }

  private void foundAnewIfStillborn(int id) {
    if (!hasMajority(assignment.group(id)) && stillborn.has(assignment.group(id))) {
      for (long member : assignment.group(id).target()) {
        if (stillborn.gone(member)) {
          replace(assignment.group(id), member);
        }
      }
      Group group = assignment.group(id);
      if (group.target().stream().noneMatch(stillborn::gone)) {
        assignment.foundAnew(group, stillborn.generationFor(group));
      }
    }
  }

  /** Whether a member before this one in the target has its zone, as after a node's move. */
  private boolean doublesZone(Group group, long member) {
    String zone = assignment.loadOf(member).node.zone();
    return group.target().stream()
        .takeWhile(other -> other != member)
        .anyMatch(other -> assignment.loadOf(other).node.zone().equals(zone));
  }

  /** It grows with the cluster, and gives up the members for which there are no longer zones. */
  private void resizeController() {
    Group controller = assignment.group(ClusterMap.CONTROLLER);
    int members = controller.target().size();
    int size =
        Math.max(zones, map.shape().replicas()) >= MOST_CONTROLLER_VOTERS
            ? MOST_CONTROLLER_VOTERS
            : 3;
    // Unlike the usable zones, these include one that is only quiet or out.
    long livingZones =
        map.nodes().stream()
            .filter(node -> !node.draining() && !dead.contains(node.id()))
            .map(Node::zone)
            .distinct()
            .count();
    if (members < size && zones >= 3) {
      replace(controller, 0);
    } else if (members > Math.max(livingZones, map.shape().replicas()) && hasMajority(controller)) {
      controller.target().stream()
          .filter(
              member ->
                  assignment.loadOf(member).node.draining()
                      || (dead.contains(member) && members > Math.max(3, map.shape().replicas()))
                      || doublesZone(controller, member))
          .findFirst()
          .ifPresent(member -> assignment.remove(controller, member));
    }
  }

  /**
   * Gives the place of a member, or a new place if that is 0, to the node with the fewest replicas
   * for its room. Another may be preferred, but no smaller one, which would fill before all others.
   */
  private void replace(Group group, long member) {
    List<Load> candidates =
        assignment.usable.stream()
            .filter(load -> assignment.fits(group, member, load) && !awaitsItsServer(load, member))
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    Load sparsest = Collections.min(candidates, SPARSEST_WITH_ONE_MORE);
    candidates.stream()
        .min(
            Comparator.comparing((Load load) -> !group.members().includes(load.node.id()))
                .thenComparing(load -> load.needsRelief)
                .thenComparing(sparsest::outsizes)
                .thenComparing(load -> !load.room.ample())
                .thenComparingInt(load -> assignment.partnersTooClose(group, member, load))
                .thenComparing(SPARSEST_WITH_ONE_MORE)
                .thenComparingInt(load -> load.incoming)
                .thenComparingDouble(load -> -slotOrder.distance(group.id(), load.groups)))
        .ifPresent(load -> assignment.move(group, member, load));
  }

  /**
   * A server's nodes arrive one by one. Where no other zone can repair, the first would be given
   * the replicas of all, fill up, and stop the puts of every group. So it takes only its own share
   * until the others have had their time.
   */
  private boolean awaitsItsServer(Load load, long leaver) {
    return dead.contains(leaver)
        && liveness.arriving(load.node.id())
        && load.groups.size() >= map.shape().replicas() * map.shape().groupsPerNode()
        && zoneHasOthers(assignment.loadOf(leaver).node);
  }

  private boolean zoneHasOthers(Node node) {
    return map.nodes().stream()
        .anyMatch(
            other -> other.zone().equals(node.zone()) && !other.address().equals(node.address()));
  }

  private void addGroups() {
    ClusterMap.Shape shape = map.shape();
    List<Load> usable = assignment.usable;
    // The controller is founded on one node. No run can open without groups, so creating the first
    // ones waits until the controller has its other replicas.
    Group controller = assignment.group(ClusterMap.CONTROLLER);
    boolean replicated = controller.members().voters().containsAll(controller.target());
    int wanted = Math.min(1 + usable.size() * shape.groupsPerNode(), Limits.MAX_GROUPS);
    if (zones < shape.replicas()
        || assignment.groupCount() >= wanted
        || (assignment.groupCount() == 1 && (usable.size() < shape.nodes() || !replicated))
        || (!slotOrder.isFirst(assignment.groupCount()) && holdsLessWith(wanted))) {
      return;
    }
    Layout layout = new Layout(usable.stream().map(load -> load.node).toList());
    List<Integer> order = layout.placementOrder();
    for (int nth = 0; nth < shape.groupsPerNode(); nth++) {
      for (int place : order) {
        // The first groups go round the nodes. A later node's are consecutive, to sit far apart.
        int upTo = slotOrder.isFirst(assignment.groupCount()) ? nth + 1 : shape.groupsPerNode();
        if (assignment.loadOf(layout.nodeAt(place)).owned.size() == nth) {
          for (int own = nth;
              own < upTo && assignment.groupCount() < wanted && assignment.hasRoom();
              own++) {
            assignment.add(layout.members(place, own, shape.replicas()));
          }
        }
      }
    }
  }

  /** Nodes take whole replicas, and more groups may divide worse among them. */
  private boolean holdsLessWith(int groupCount) {
    ClusterRoom room =
        new ClusterRoom(
            assignment.usable.stream()
                .map(load -> liveness.fresh(load.node.id()))
                .filter(Objects::nonNull)
                .toList(),
            map.shape().replicas());
    return room.heldBytes(groupCount - 1) < room.heldBytes(assignment.groupCount() - 1);
  }

  /**
   * The layout treats all nodes alike. Before the new groups have anything to copy, larger nodes
   * take the places that smaller ones have too many of. Those that stay are far apart in the list.
   */
  private void spareSmallNodes() {
    List<Integer> added =
        assignment.changed().stream()
            .map(Group::id)
            .sorted(
                Comparator.comparingDouble(
                    id -> slotOrder.isFirst(id) ? SlotOrder.scatter(id) : id))
            .toList();
    for (int place = map.shape().replicas() - 1; place >= 0; place--) {
      for (int id : added) {
        Group group = assignment.group(id);
        long member = group.target().get(place);
        Load small = assignment.loadOf(member);
        assignment.usable.stream()
            .filter(load -> load.outsizes(small) && load.densityWithOneMore() < small.density())
            .filter(load -> assignment.fits(group, member, load))
            .min(SPARSEST_WITH_ONE_MORE)
            .ifPresent(load -> assignment.substitute(group, member, load));
      }
    }
  }

  /** A node that is only quiet may die next, and a stopped group's target should name no other. */
  private boolean hasMajority(Group group) {
    return group
        .members()
        .isQuorum(
            voter ->
                assignment.knows(voter) && !dead.contains(voter) && liveness.fresh(voter) != null);
  }
}
