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
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap.Group;
import org.evbuf.server.controller.Assignment.Load;
import org.evbuf.server.controller.Assignment.Tier;
import org.evbuf.server.raft.Generation;
import org.jspecify.annotations.Nullable;

/**
 * Evens out one tier of groups: first the replicas, by the nodes' room, then the owners, then the
 * followers that get payloads at once, which are those next in each target.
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
    if (atRest()) {
      relieveDensestByChain();
    }
    for (int place = 0; place <= replicas / 2; place++) {
      new Place(place).balance();
    }
  }

  private void balanceReplicas() {
    List<Load> sparsestFirst = new ArrayList<>(assignment.usable);
    Comparator<Load> byDensity = Comparator.comparingDouble(Load::density);
    sparsestFirst.sort(byDensity);
    List<Load> takers =
        sparsestFirst.stream()
            .sorted(Comparator.comparingDouble(Load::densityWithOneMore))
            .toList();
    for (Load to : takers) {
      while (to.incoming < MAX_MOVES_PER_NODE
          && assignment.hasRoom()
          && takeReplica(to, sparsestFirst)) {
        sparsestFirst.sort(byDensity);
      }
    }
  }

  /** Moves a replica from the densest node that can give one, if the taker stays below that. */
  private boolean takeReplica(Load to, List<Load> sparsestFirst) {
    for (int i = sparsestFirst.size() - 1;
        sparsestFirst.get(i).density() > to.densityWithOneMore();
        i--) {
      Load giver = sparsestFirst.get(i);
      Optional<Group> given = offers(giver, to).max(bestToMove(giver, to));
      if (given.isPresent()) {
        assignment.move(given.get(), giver.node.id(), to);
        return true;
      }
    }
    return false;
  }

  private boolean atRest() {
    return assignment.usable.stream().allMatch(load -> load.incoming == 0);
  }

  /** A move that makes room for the one {@code before}, whose taker is this one's giver. */
  private record Move(Group group, Load giver, Load taker, @Nullable Move before) {
    boolean involves(Group other) {
      return group.id() == other.id() || (before != null && before.involves(other));
    }
  }

  /**
   * Every group of the densest node may have a member in the zone that has room. A node of another
   * zone then takes one of them, and passes on one of its own. The search is breadth first.
   */
  private void relieveDensestByChain() {
    double most = assignment.usable.stream().mapToDouble(Load::density).max().orElse(0);
    if (assignment.usable.stream().noneMatch(load -> load.densityWithOneMore() < most)) {
      return;
    }
    Deque<Load> givers = new ArrayDeque<>();
    List<Load> unreached = new ArrayList<>();
    assignment.usable.forEach(load -> (load.density() < most ? unreached : givers).add(load));
    Map<Load, Move> reachedBy = new HashMap<>();
    while (!givers.isEmpty()) {
      Load giver = givers.remove();
      for (Load taker : List.copyOf(unreached)) {
        Move move = findMove(giver, taker, reachedBy.get(giver));
        if (move != null && taker.densityWithOneMore() < most) {
          for (Move each = move; each != null; each = each.before) {
            assignment.move(each.group, each.giver.node.id(), each.taker);
          }
          return;
        } else if (move != null) {
          reachedBy.put(taker, move);
          unreached.remove(taker);
          givers.add(taker);
        }
      }
    }
  }

  private @Nullable Move findMove(Load giver, Load taker, @Nullable Move before) {
    return offers(giver, taker)
        .filter(group -> before == null || !before.involves(group))
        .max(bestToMove(giver, taker))
        .map(group -> new Move(group, giver, taker, before))
        .orElse(null);
  }

  private Stream<Group> offers(Load giver, Load taker) {
    int toCome = taker.room.stillToCome(taker.groups);
    return giver.groups.stream()
        .filter(id -> !taker.needsRelief && taker.room.takes(id, giver.room, toCome))
        .map(assignment::group)
        .filter(group -> assignment.fits(group, giver.node.id(), taker) && movable(group))
        .filter(group -> !giver.keepsDamaged(group));
  }

  private Comparator<Group> bestToMove(Load giver, Load taker) {
    return Comparator.comparing((Group group) -> freesRoom(giver, group))
        .thenComparingInt(group -> -assignment.partnersTooClose(group, giver.node.id(), taker))
        .thenComparing(slotOrder.byDistanceFrom(taker.groups));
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
    private final boolean chains = atRest();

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
