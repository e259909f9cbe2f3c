package org.evbuf.server.controller;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.protocol.ClusterMap.Node;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.server.raft.Generation;
import org.jspecify.annotations.Nullable;

/**
 * Decides where replicas should be: replaces those of dead and draining nodes, adds groups for new
 * nodes, and evens out replicas and owners. Each group's owner then gets there a step at a time.
 */
final class Placer {
  private static final int MAX_GROUPS_PER_EDIT = 256;
  private static final int MAX_BALANCING_MOVES_PER_NODE = 3;

  /** Balancing moves no replica to a fuller node. Repair does, and new events then wait for it. */
  private static final int MAX_FILL_PERMILLE = 850;

  /** A cluster of this many zones gets five controller replicas. */
  private static final int LARGE_CLUSTER_ZONES = 7;

  private static final class Load {
    final Node node;
    final List<Integer> groups = new ArrayList<>();
    final List<Integer> owned = new ArrayList<>();
    boolean usable;
    boolean roomy;
    int incoming;

    Load(Node node) {
      this.node = node;
    }
  }

  private final ClusterMap map;
  private final Roster roster;
  private final Seating seating;
  private final List<Group> groups;
  private final Map<Integer, Group> changed = new TreeMap<>();
  private final Map<Long, Load> loads = new LinkedHashMap<>();
  private final List<Load> usable;
  private final long zones;

  Placer(ClusterMap map, Roster roster) {
    this.map = map;
    this.roster = roster;
    seating = new Seating(map.shape());
    groups = new ArrayList<>(map.groups());
    for (Node node : map.nodes()) {
      Load load = new Load(node);
      NodeReport report = roster.fresh(node.id());
      load.usable = report != null && !node.draining() && !roster.dead(node);
      load.roomy = report != null && report.gauges().fillPermille() < MAX_FILL_PERMILLE;
      loads.put(node.id(), load);
    }
    groups.forEach(group -> count(group, 1));
    usable = loads.values().stream().filter(load -> load.usable).toList();
    zones = usable.stream().map(load -> load.node.zone()).distinct().count();
  }

  Collection<Group> plan() {
    repair();
    if (changed.isEmpty()) {
      addGroups();
    }
    // Balancing around a node that is only quiet would be undone when it returns, or dies.
    if (changed.isEmpty()
        && loads.values().stream()
            .allMatch(load -> roster.fresh(load.node.id()) != null || roster.dead(load.node))) {
      balanceReplicas();
      balanceOwners();
    }
    return changed.values();
  }

  private void repair() {
    for (int id = 0; id < groups.size() && changed.size() < MAX_GROUPS_PER_EDIT; id++) {
      Group group = groups.get(id);
      for (long member : group.target()) {
        Node node = loadOf(member).node;
        if ((node.draining() || roster.dead(node)) && hasMajority(group)) {
          replace(groups.get(id), member);
        }
      }
    }
    Group controller = groups.get(ClusterMap.CONTROLLER);
    int size = zones >= LARGE_CLUSTER_ZONES || map.shape().replicas() == 5 ? 5 : 3;
    if (controller.target().size() < size && zones >= 3) {
      replace(controller, 0);
    }
  }

  /**
   * Gives the place of a member, or a new place if that is 0, to the node with the fewest replicas.
   */
  private void replace(Group group, long member) {
    usable.stream()
        .filter(load -> fits(group, member, load))
        .min(
            Comparator.comparing((Load load) -> !group.members().includes(load.node.id()))
                .thenComparing(load -> !load.roomy)
                .thenComparingInt(load -> load.groups.size())
                .thenComparingInt(load -> load.incoming)
                .thenComparingDouble(load -> -seating.distance(group.id(), load.groups)))
        .ifPresent(load -> move(group, member, load));
  }

  private void addGroups() {
    ClusterMap.Shape shape = map.shape();
    // The controller is founded on one node. Groups let runs open, so the first wait for its
    // copies.
    Group controller = groups.get(ClusterMap.CONTROLLER);
    boolean replicated = controller.members().voters().containsAll(controller.target());
    int wanted = Math.min(1 + usable.size() * shape.groupsPerNode(), Limits.MAX_GROUPS);
    if (zones < shape.replicas()
        || groups.size() >= wanted
        || (groups.size() == 1 && (usable.size() < shape.nodes() || !replicated))) {
      return;
    }
    Layout layout = new Layout(usable.stream().map(load -> load.node).toList());
    List<Integer> order = layout.dealingOrder();
    for (int nth = 0; nth < shape.groupsPerNode(); nth++) {
      for (int place : order) {
        // The first groups go round the nodes. A later node's are consecutive, to sit far apart.
        int upTo = seating.isFirst(groups.size()) ? nth + 1 : shape.groupsPerNode();
        if (loadOf(layout.nodeAt(place)).owned.size() == nth) {
          for (int own = nth;
              own < upTo && groups.size() < wanted && changed.size() < MAX_GROUPS_PER_EDIT;
              own++) {
            addGroup(layout.members(place, own, shape.replicas()));
          }
        }
      }
    }
  }

  private void addGroup(List<Long> members) {
    Group group =
        new Group(
            groups.size(),
            members,
            new Membership(Generation.start(0).index(), members, List.of()));
    groups.add(group);
    changed.put(group.id(), group);
    count(group, 1);
  }

  private void balanceReplicas() {
    List<Load> fewestFirst = new ArrayList<>(usable);
    fewestFirst.sort(Comparator.comparingInt(load -> load.groups.size()));
    for (Load to : fewestFirst) {
      for (int i = fewestFirst.size() - 1;
          i >= 0 && to.roomy && to.incoming < MAX_BALANCING_MOVES_PER_NODE;
          i--) {
        Load from = fewestFirst.get(i);
        if (from.groups.size() - to.groups.size() < 2 || changed.size() >= MAX_GROUPS_PER_EDIT) {
          break;
        }
        from.groups.stream()
            .map(groups::get)
            .filter(group -> healthy(group) && fits(group, from.node.id(), to))
            .max(seating.byDistanceFrom(to.groups))
            .ifPresent(group -> move(group, from.node.id(), to));
      }
    }
  }

  private void balanceOwners() {
    for (Load to : usable) {
      for (Group group = nextToOwn(to);
          group != null && changed.size() < MAX_GROUPS_PER_EDIT;
          group = nextToOwn(to)) {
        List<Long> target = new ArrayList<>(group.target());
        Collections.swap(target, 0, target.indexOf(to.node.id()));
        retarget(group, target);
      }
    }
  }

  private @Nullable Group nextToOwn(Load to) {
    return to.groups.stream()
        .map(groups::get)
        .filter(group -> loadOf(group.target().get(0)).owned.size() - to.owned.size() >= 2)
        .filter(this::healthy)
        .max(seating.byDistanceFrom(to.owned))
        .orElse(null);
  }

  private boolean healthy(Group group) {
    return group.settled() && group.target().stream().allMatch(member -> loadOf(member).usable);
  }

  private boolean hasMajority(Group group) {
    long alive =
        group.members().voters().stream()
            .map(loads::get)
            .filter(load -> load != null && !roster.dead(load.node))
            .count();
    return alive >= group.members().majority();
  }

  /** A replacement may share the zone of the member that it replaces, and no other's. */
  private boolean fits(Group group, long leaving, Load to) {
    return to.node.id() != leaving
        && group.target().stream()
            .noneMatch(
                member -> member != leaving && loadOf(member).node.zone().equals(to.node.zone()));
  }

  private void move(Group group, long leaving, Load to) {
    List<Long> target = new ArrayList<>(group.target());
    target.remove(Long.valueOf(leaving));
    target.add(to.node.id());
    retarget(group, target);
  }

  private void retarget(Group group, List<Long> target) {
    Group moved = new Group(group.id(), List.copyOf(target), group.members());
    count(group, -1);
    count(moved, 1);
    groups.set(group.id(), moved);
    changed.put(group.id(), moved);
  }

  private void count(Group group, int change) {
    if (group.id() == ClusterMap.CONTROLLER) {
      return;
    }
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

  private Load loadOf(long node) {
    return Objects.requireNonNull(loads.get(node), "a target names a node that isn't in the map");
  }
}
