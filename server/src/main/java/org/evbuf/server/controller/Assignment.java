package org.evbuf.server.controller;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.ClusterMap.Node;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunRecord;
import org.evbuf.server.raft.Generation;
import org.jspecify.annotations.Nullable;

/**
 * The groups' targets while a plan is made, and what they put on each node.
 *
 * <p>A run uses only the groups that existed when it opened, so counting all groups would let a new
 * node fill its share with groups that get no puts. The groups are therefore taken in
 * <em>tiers</em> by number, one ending with the last group of each open run. A tier is placed by
 * the counts of itself and the tiers before it, which evens out every open run, and the next run
 * too.
 */
final class Assignment {

  /** Groups {@code first} to {@code last}. */
  record Tier(int first, int last) {
    boolean has(Group group) {
      return group.id() >= first && group.id() <= last;
    }
  }

  /** A node, with the counted groups whose targets name it. */
  static final class Load {
    final Node node;
    final List<Integer> groups = new ArrayList<>();
    final List<Integer> owned = new ArrayList<>();
    final boolean usable;

    /** It would be slow to take a copy or to give it, so a copy there is the last choice. */
    final boolean needsRelief;

    final NodeRoom room;
    int incoming;
    private final List<NodeReport.Replica> reported;

    private Load(Node node, NodeLiveness liveness) {
      this.node = node;
      NodeReport report = liveness.fresh(node.id());
      usable = report != null && !node.draining() && !node.out() && !liveness.dead(node);
      needsRelief = report != null && report.gauges().fitness().needsRelief();
      room = new NodeRoom(report);
      reported = report == null ? List.of() : report.replicas();
    }

    /** Replicas for each byte of room. All groups grow alike, so the densest node fills first. */
    double density() {
      return (double) groups.size() / room.usableBytes();
    }

    double densityWithOneMore() {
      return (groups.size() + 1.0) / room.usableBytes();
    }

    /** Like machines differ a little in room, which is no reason to treat them differently. */
    boolean outsizes(Load other) {
      return room.usableBytes() > other.room.usableBytes() + other.room.usableBytes() / 16;
    }

    long lackingBytes(Group group) {
      return replicaOf(group).mapToLong(NodeReport.Replica::lackingBytes).sum();
    }

    /** The group's owner lets no such copy go while the other members lack its payload. */
    boolean keepsDamaged(Group group) {
      return replicaOf(group).anyMatch(replica -> replica.damagedBytes() > 0);
    }

    private Stream<NodeReport.Replica> replicaOf(Group group) {
      return reported.stream().filter(replica -> replica.group() == group.id());
    }
  }

  final List<Load> usable;
  private final ClusterMap map;
  private final CutLinks cutLinks;
  private final List<Group> groups;
  private final Map<Integer, Group> changed = new TreeMap<>();
  private final Long2ObjectMap<Load> loads = new Long2ObjectOpenHashMap<>();

  /** The loads count groups 1 to this. The controller's group is no load. */
  private int lastCounted;

  /** Most plans move nothing, and need none. */
  private @Nullable Partners partners;

  Assignment(ClusterMap map, NodeLiveness liveness) {
    this.map = map;
    cutLinks = liveness.cutLinks;
    groups = new ArrayList<>(map.groups());
    map.nodes().forEach(node -> loads.put(node.id(), new Load(node, liveness)));
    usable =
        map.nodes().stream().map(node -> loadOf(node.id())).filter(load -> load.usable).toList();
  }

  /** In order. Together they have every group of the map but the controller's. */
  List<Tier> tiers() {
    NavigableSet<Integer> ends = new TreeSet<>(List.of(map.groups().size() - 1));
    map.runTable().unclosed().stream()
        .map(RunRecord::groupList)
        .distinct()
        .forEach(
            groupList -> Arrays.stream(map.groupLists().get(groupList)).max().ifPresent(ends::add));
    List<Tier> tiers = new ArrayList<>();
    int first = 1;
    for (int last : ends) {
      tiers.add(new Tier(first, last));
      first = last + 1;
    }
    return tiers;
  }

  /** Makes the loads count this tier and those before it. */
  void countThrough(Tier tier) {
    while (lastCounted < tier.last) {
      count(groups.get(++lastCounted), 1);
    }
    while (lastCounted > tier.last) {
      count(groups.get(lastCounted--), -1);
    }
  }

  Group group(int id) {
    return groups.get(id);
  }

  int groupCount() {
    return groups.size();
  }

  Collection<Group> changed() {
    return changed.values();
  }

  /** Whether the edit has room for another group. */
  boolean hasRoom() {
    return changed.size() < Planner.MAX_RECORDS_PER_EDIT;
  }

  Load loadOf(long node) {
    return Objects.requireNonNull(loads.get(node), "a target names a node that isn't in the map");
  }

  /** False for a node that has left the map, which an old membership may still name. */
  boolean knows(long node) {
    return loads.containsKey(node);
  }

  /** A replacement may share the zone of the member that it replaces, and no other's. */
  boolean fits(Group group, long leaving, Load to) {
    for (long member : group.target()) {
      if (member != leaving && loadOf(member).node.zone().equals(to.node.zone())) {
        return false;
      }
    }
    return to.node.id() != leaving && canFill(group, to.node.id());
  }

  /** Whether some voter could send the node the group's log. */
  boolean canFill(Group group, long node) {
    return group.members().voters().stream().anyMatch(voter -> !cutLinks.isCut(voter, node));
  }

  /** With how many of its {@link Partners} the group would share a majority after the move. */
  int partnersTooClose(Group group, long leaving, Load to) {
    if (partners == null) {
      partners = new Partners(map);
    }
    List<Long> target = targetAfterMove(group, leaving, to);
    int close = 0;
    for (int partner : partners.of(group.id())) {
      close += JudgeChoice.beyondMinority(target, group(partner).target()) > 0 ? 1 : 0;
    }
    return close;
  }

  /** All groups must be counted. */
  void add(List<Long> members) {
    Group group = newGroup(groups.size(), members);
    groups.add(group);
    changed.put(group.id(), group);
    countThrough(new Tier(group.id(), group.id()));
  }

  void move(Group group, long leaving, Load to) {
    retarget(group, targetAfterMove(group, leaving, to));
  }

  /** Gives a member's place to another node, in a group that this plan has added. */
  void substitute(Group group, long leaving, Load to) {
    List<Long> members = new ArrayList<>(group.target());
    members.set(members.indexOf(leaving), to.node.id());
    put(group, newGroup(group.id(), List.copyOf(members)));
  }

  private static Group newGroup(int id, List<Long> members) {
    Membership first = new Membership(Generation.start(0).index(), members, List.of());
    return new Group(id, members, first, List.of());
  }

  private static List<Long> targetAfterMove(Group group, long leaving, Load to) {
    return afterMove(group.target(), leaving, to.node.id());
  }

  /** The new member comes last, since it has nothing yet. */
  static List<Long> afterMove(List<Long> before, long leaving, long coming) {
    List<Long> target = new ArrayList<>(before);
    target.remove(Long.valueOf(leaving));
    target.add(coming);
    return target;
  }

  void remove(Group group, long leaving) {
    retarget(group, group.target().stream().filter(member -> member != leaving).toList());
  }

  /** Swaps the member with the one at a place in the target. */
  void promote(Group group, long member, int place) {
    List<Long> target = new ArrayList<>(group.target());
    Collections.swap(target, place, target.indexOf(member));
    retarget(group, target);
  }

  void retarget(Group group, List<Long> target) {
    put(group, group.withTarget(target));
  }

  /** Has the group's target found it afresh. All that the group held is given up. */
  void foundAnew(Group group, long generation) {
    long index = Generation.start(generation).index();
    put(group, group.withMembers(new Membership(index, group.target(), List.of())));
  }

  private void put(Group group, Group moved) {
    if (group.id() != ClusterMap.CONTROLLER) {
      count(group, -1);
      count(moved, 1);
    }
    groups.set(group.id(), moved);
    changed.put(group.id(), moved);
  }

  private void count(Group group, int change) {
    tally(loadOf(group.target().get(0)).owned, group, change);
    for (Long member : group.target()) {
      Load load = loadOf(member);
      load.incoming += group.members().voters().contains(member) ? 0 : change;
      tally(load.groups, group, change);
    }
  }

  private static void tally(List<Integer> ids, Group group, int change) {
    if (change > 0) {
      ids.add(group.id());
    } else {
      ids.remove(Integer.valueOf(group.id()));
    }
  }
}
