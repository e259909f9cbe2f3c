package org.evbuf.server.controller;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;

/** Lays out new groups. */
final class Layout {
  /**
   * For each of a node's groups, how far along the ring its two followers are. Each distance up to
   * 8 occurs once to either side, and once between two followers. So a node has 16 neighbours,
   * which bounds its heartbeats, and shares just three groups with each. When it dies, no node is
   * left as the only follower of more than two.
   */
  private static final int[] FOLLOWER_STEPS = {
    -5, -8, -7, -1, -2, -6, -4, 4, 2, -3, 1, 8, 5, 3, 6, 7
  };

  private final List<ClusterMap.Node> ring;

  /** How many zones a ring has that goes through the same few again and again; otherwise 0. */
  private final int period;

  /**
   * Puts the nodes in a ring, in which neighbours are in different zones as far as can be. Zones
   * whose names are close often share a host or a switch, and slow down together, so they are kept
   * apart too.
   */
  Layout(List<ClusterMap.Node> nodes) {
    Map<String, Integer> seen = new HashMap<>();
    Map<Long, Integer> placeInZone = new HashMap<>();
    nodes.forEach(node -> placeInZone.put(node.id(), seen.merge(node.zone(), 1, Integer::sum)));
    List<String> zones = seen.keySet().stream().sorted().toList();
    Map<String, Double> zonePlaces = new HashMap<>();
    for (int i = 0; i < zones.size(); i++) {
      // In a small ring all are neighbours anyway.
      zonePlaces.put(zones.get(i), zones.size() > FOLLOWER_STEPS.length ? SlotOrder.scatter(i) : i);
    }
    boolean repeats = nodes.size() > zones.size() && Set.copyOf(seen.values()).size() == 1;
    period =
        repeats && zones.size() > 3 && zones.size() <= FOLLOWER_STEPS.length ? zones.size() : 0;
    ring =
        nodes.stream()
            .sorted(
                Comparator.comparing(
                        (ClusterMap.Node node) -> placeInZone.getOrDefault(node.id(), 0))
                    .thenComparing(node -> zonePlaces.getOrDefault(node.zone(), 0.0)))
            .toList();
  }

  /**
   * The ring's places in the order in which they get groups, and so in which ranges come to them.
   * Neighbours share followers, so they are kept far apart.
   */
  List<Integer> placementOrder() {
    return IntStream.range(0, ring.size())
        .boxed()
        .sorted(Comparator.comparingDouble(SlotOrder::scatter))
        .toList();
  }

  long nodeAt(int place) {
    return ring.get(place).id();
  }

  /**
   * The members of the {@code nth} group that the node at a place owns. There must be enough zones.
   */
  List<Long> members(int place, int nth, int replicas) {
    List<ClusterMap.Node> chosen = new ArrayList<>(List.of(ring.get(place)));

    for (int follower = 0; follower < replicas - 1; follower++) {
      int step = FOLLOWER_STEPS[(nth * (replicas - 1) + follower) % FOLLOWER_STEPS.length];
      if (period > 0) {
        // Each other zone takes its turn, so that a lost zone's work falls on all alike.
        int zonesAhead = (follower % 2 == 0 ? 1 : -1) * (1 + (nth + follower / 2) % (period - 1));
        step += Math.floorMod(zonesAhead - step, period);
      }
      while (sharesZone(chosen, ring.get(Math.floorMod(place + step, ring.size())))) {
        step++;
      }
      chosen.add(ring.get(Math.floorMod(place + step, ring.size())));
    }
    return chosen.stream().map(ClusterMap.Node::id).toList();
  }

  private static boolean sharesZone(List<ClusterMap.Node> chosen, ClusterMap.Node node) {
    return chosen.stream().anyMatch(member -> member.zone().equals(node.zone()));
  }
}
