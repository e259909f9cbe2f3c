package org.evbuf.server.controller;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.server.controller.Assignment.Load;
import org.evbuf.server.controller.Assignment.Tier;
import org.evbuf.server.raft.Generation;

/**
 * Evens out one tier of groups: first the replicas, then the owners, then the followers that get
 * payloads at once, which are those next in each target.
 */
final class PlacementBalancer {
  private static final int MAX_MOVES_PER_NODE = 3;

  private final Assignment assignment;
  private final SlotOrder slotOrder;
  private final Tier tier;

  PlacementBalancer(Assignment assignment, SlotOrder slotOrder, Tier tier) {
    this.assignment = assignment;
    this.slotOrder = slotOrder;
    this.tier = tier;
  }

  void balance(int replicas) {
    assignment.countThrough(tier);
    balanceReplicas();
    for (int place = 0; place <= replicas / 2; place++) {
      new Place(place).balance();
    }
  }

  private void balanceReplicas() {
    List<Load> fewestFirst = new ArrayList<>(assignment.usable);
    Comparator<Load> byReplicas = Comparator.comparingInt(load -> load.groups.size());
    fewestFirst.sort(byReplicas);
    for (Load to : List.copyOf(fewestFirst)) {
      while (to.incoming < MAX_MOVES_PER_NODE
          && assignment.hasRoom()
          && takeReplica(to, fewestFirst)) {
        fewestFirst.sort(byReplicas);
      }
    }
  }

  /** Moves a replica from the node with the most that can give one, if that has two more. */
  private boolean takeReplica(Load to, List<Load> fewestFirst) {
    int toCome = to.room.stillToCome(to.groups);
    for (int i = fewestFirst.size() - 1;
        fewestFirst.get(i).groups.size() >= to.groups.size() + 2;
        i--) {
      Load giver = fewestFirst.get(i);
      long from = giver.node.id();
      Optional<Group> given =
          giver.groups.stream()
              .filter(id -> to.room.takes(id, giver.room, toCome))
              .map(assignment::group)
              .filter(group -> movable(group) && assignment.fits(group, from, to))
              .filter(group -> !giver.keepsDamaged(group))
              .max(
                  Comparator.comparing((Group group) -> freesRoom(giver, group))
                      .thenComparingInt(group -> -assignment.partnersTooClose(group, from, to))
                      .thenComparing(slotOrder.byDistanceFrom(to.groups)));
      if (given.isPresent()) {
        assignment.move(given.get(), from, to);
        return true;
      }
    }
    return false;
  }

  /**
   * A replica that was copied to a node lies together on its disk, so its leaving frees whole
   * segments. One that grew there leaves a little garbage in each, which isn't worth collecting.
   */
  private static boolean freesRoom(Load giver, Group group) {
    List<Long> voters = group.members().voters();
    return !giver.room.ample()
        && group.members().index() > Generation.start(0).index()
        && voters.get(voters.size() - 1) == giver.node.id();
  }

  private boolean movable(Group group) {
    return tier.has(group)
        && group.settled()
        && group.target().stream().allMatch(member -> assignment.loadOf(member).usable);
  }

  /** A node swaps places in a group's target with the node that has the place. */
  private record Swap(int group, Load taker) {}

  /**
   * Evens out how often each node is at one place of a target or before it, by swaps within groups.
   * A node shares groups only with a few others, so a surplus may have to pass along a chain of
   * them.
   */
  private final class Place {
    private final int place;
    private final Map<Load, List<Integer>> held = new HashMap<>();

    /** Nodes from which no chain leads to a surplus. Skipping them bounds a plan's work. */
    private final Set<Load> exhausted = new HashSet<>();

    /**
     * Replicas on the move will change the counts, and a chain of handovers may then be in vain.
     */
    private final boolean chains = assignment.usable.stream().allMatch(load -> load.incoming == 0);

    Place(int place) {
      this.place = place;
    }

    void balance() {
      List<Load> fewestFirst = new ArrayList<>(assignment.usable);
      fewestFirst.sort(Comparator.comparingInt(load -> heldBy(load).size()));
      int most = fewestFirst.stream().mapToInt(load -> heldBy(load).size()).max().orElse(0);
      for (Load to : fewestFirst) {
        boolean gained = true;
        while (gained && heldBy(to).size() + 2 <= most && assignment.hasRoom()) {
          gained = takeOne(to);
        }
      }
    }

    /** Searches breadth first for a node with two more than this one, and passes one of them on. */
    private boolean takeOne(Load to) {
      Map<Load, Swap> reached = new HashMap<>();
      Deque<Load> takers = new ArrayDeque<>(List.of(to));
      while (!takers.isEmpty()) {
        Load taker = takers.remove();
        for (Group group : offersTo(taker)) {
          Load giver = assignment.loadOf(group.target().get(place));
          if (!giver.equals(to)
              && !exhausted.contains(giver)
              && reached.putIfAbsent(giver, new Swap(group.id(), taker)) == null) {
            if (heldBy(giver).size() >= heldBy(to).size() + 2) {
              passOn(giver, reached);
              return true;
            } else if (chains) {
              takers.add(giver);
            }
          }
        }
      }
      if (chains) {
        exhausted.addAll(reached.keySet());
      }
      return false;
    }

    private void passOn(Load giver, Map<Load, Swap> chain) {
      for (Swap swap = chain.get(giver); swap != null; swap = chain.get(swap.taker)) {
        Group group = assignment.group(swap.group);
        group.target().forEach(member -> held.remove(assignment.loadOf(member)));
        assignment.promote(group, swap.taker.node.id(), place);
      }
    }

    /** The groups in which the node could move up to the place, farthest from its own first. */
    private List<Group> offersTo(Load taker) {
      return taker.groups.stream()
          .map(assignment::group)
          .filter(group -> placeIn(group, taker) > place && movable(group))
          .sorted(slotOrder.byDistanceFrom(heldBy(taker)).reversed())
          .toList();
    }

    private List<Integer> heldBy(Load load) {
      return held.computeIfAbsent(
          load,
          any ->
              load.groups.stream()
                  .filter(id -> placeIn(assignment.group(id), load) <= place)
                  .toList());
    }

    private static int placeIn(Group group, Load load) {
      return group.target().indexOf(load.node.id());
    }
  }
}
