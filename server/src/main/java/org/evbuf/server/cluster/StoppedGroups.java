package org.evbuf.server.cluster;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.controller.Uptime;
import org.evbuf.server.peer.Distances;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replica;

/**
 * Which groups are stopped, as a distance vector: each replica vouches for its group while it knows
 * of an owner, and a group that nobody in reach vouches for is stopped. So a group needs no
 * survivor to be missed, and no replica that is cut off can make it seem stopped.
 *
 * <p>A failover or a handover changes no distance, so a healthy cluster seldom has news.
 */
final class StoppedGroups {

  private record Heard(Distances distances, long atMs) {}

  private final long self;
  private final Map<Long, Heard> heard = new HashMap<>();

  /** By group, when this node last knew of its owner, if that was lately. */
  private final Map<Integer, Long> ownedMs = new HashMap<>();

  /** By place in the map, the nodes that aren't retired. */
  private final BitSet active = new BitSet();

  private ClusterMap map = ClusterMap.NONE;
  private int place = -1;
  private Distances distances = new Distances(new byte[0], new byte[0]);
  private BitSet served = new BitSet();
  private boolean outdated;
  private boolean tooMany;
  private boolean reachesMost;

  StoppedGroups(long self) {
    this.self = self;
  }

  Distances distances() {
    return distances;
  }

  BitSet served() {
    return served;
  }

  /** Whether some open run has more stopped groups than its settings allow. */
  boolean tooMany() {
    return tooMany;
  }

  /** If not, the other nodes may be serving every group, out of this one's hearing. */
  boolean reachesMostNodes() {
    return reachesMost;
  }

  /** A neighbour that sends no distances still has its last ones. */
  void hear(long from, Optional<Distances> sent, long nowMs) {
    Heard last = heard.get(from);
    Distances theirs = sent.orElse(last == null ? null : last.distances);
    if (theirs != null) {
      outdated |= last == null || !same(last.distances, theirs);
      heard.put(from, new Heard(theirs, nowMs));
    }
  }

  /**
   * Returns whether this node's distances have changed.
   *
   * @param heartbeatMs how long a live neighbour may be silent
   */
  boolean tick(
      ClusterMap newest, Collection<Replica> replicas, int maxHops, int heartbeatMs, long nowMs) {
    boolean newMap = followMap(newest, nowMs);
    for (Replica replica : replicas) {
      if ((replica.leads() ? replica.serving() : replica.leader() != 0)
          && (!(replica instanceof EventReplica events) || events.takesPuts())) {
        outdated |= ownedMs.put(replica.group, nowMs) == null;
      }
    }
    outdated |= ownedMs.values().removeIf(atMs -> nowMs - atMs >= Uptime.LEAST_OUTAGE_MS);
    outdated |=
        heard.values().removeIf(last -> nowMs - last.atMs >= Uptime.LEAST_OUTAGE_MS + heartbeatMs);
    if (!outdated) {
      return false;
    }
    outdated = false;
    Distances before = distances;
    distances =
        new Distances(
            merge(map.groups().size(), ownedMs.keySet(), Distances::groups, maxHops),
            merge(map.nodes().size(), List.of(place), Distances::nodes, maxHops));
    BitSet servedBefore = served;
    served = unreachable(distances.groups());
    served.flip(0, distances.groups().length);
    if (newMap || !served.equals(servedBefore)) {
      tooMany = map.tooManyStopped(served);
    }
    long missed = unreachable(distances.nodes()).stream().filter(active::get).count();
    reachesMost = 2 * missed < active.cardinality();
    return !same(before, distances);
  }

  /** A group that has just been laid out has had no time to elect an owner. */
  private boolean followMap(ClusterMap newest, long nowMs) {
    if (newest.version() == map.version()) {
      return false;
    }
    for (int group = map.groups().size(); group > 0 && group < newest.groups().size(); group++) {
      ownedMs.put(group, nowMs);
    }
    map = newest;
    place = map.nodes().stream().map(ClusterMap.Node::id).toList().indexOf(self);
    active.clear();
    for (int node = 0; node < map.nodes().size(); node++) {
      active.set(node, !map.nodes().get(node).retired());
    }
    outdated = true;
    return true;
  }

  private byte[] merge(
      int size, Collection<Integer> here, Function<Distances, byte[]> part, int maxHops) {
    byte[] nearest = new byte[size];
    Arrays.fill(nearest, Distances.UNREACHABLE);
    for (Heard last : heard.values()) {
      byte[] theirs = part.apply(last.distances);
      for (int i = 0; i < Math.min(size, theirs.length); i++) {
        if (theirs[i] < maxHops && theirs[i] < nearest[i]) {
          nearest[i] = (byte) (theirs[i] + 1);
        }
      }
    }
    here.stream().filter(i -> i >= 0 && i < size).forEach(i -> nearest[i] = 0);
    return nearest;
  }

  private static BitSet unreachable(byte[] hops) {
    BitSet found = new BitSet();
    for (int i = 0; i < hops.length; i++) {
      if (hops[i] == Distances.UNREACHABLE) {
        found.set(i);
      }
    }
    return found;
  }

  private static boolean same(Distances a, Distances b) {
    return Arrays.equals(a.groups(), b.groups()) && Arrays.equals(a.nodes(), b.nodes());
  }
}
