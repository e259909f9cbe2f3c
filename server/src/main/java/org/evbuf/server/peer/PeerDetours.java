package org.evbuf.server.peer;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Membership;

/**
 * Chooses third nodes to carry the packets between two voters that are cut from each other. It does
 * so only while a group has no majority without that link, as seen from both ends: a detour loads
 * the third node, and hides the cut from all that would work round it. See
 * journal/decisions/cut-links.md.
 */
final class PeerDetours {

  /** How long a peer's word holds, and so how long a third node has to show that it works. */
  private static final int WORD_MS = 3 * (int) PeerTable.PING_MS;

  /** Between this node and one of its fellow voters. */
  private static final class Way {
    /** When a packet last came straight from it, on each link. */
    long controlMs;

    long dataMs;

    /** Until then it says that our packets don't come straight to it. */
    long missesUsUntilMs = Long.MIN_VALUE;

    /** The third node, or 0. */
    long via;

    long viaUntilMs;

    Way(long nowMs) {
      controlMs = nowMs;
      dataMs = nowMs;
    }
  }

  private final long self;
  private final LongSupplier clockMs;
  private final Map<Long, Way> ways = new TreeMap<>();

  /** {@code clockMs} leaves out this node's pauses. */
  PeerDetours(long self, LongSupplier clockMs) {
    this.self = self;
    this.clockMs = clockMs;
  }

  void onDirect(long node, boolean onDataLink) {
    Way way = ways.get(node);
    if (way != null && onDataLink) {
      way.dataMs = clockMs.getAsLong();
    } else if (way != null) {
      way.controlMs = clockMs.getAsLong();
    }
  }

  /** Says whether this node needs the detour too, and so takes the packet. */
  boolean onRelayed(PeerMessage.Relayed relayed) {
    Way way = ways.get(relayed.from());
    if (way == null) {
      return false;
    }
    long untilMs = clockMs.getAsLong() + WORD_MS;
    way.missesUsUntilMs = relayed.missesYou() ? untilMs : way.missesUsUntilMs;
    way.viaUntilMs = relayed.getsYours() ? untilMs : way.viaUntilMs;
    return way.via != 0;
  }

  /** The node through which packets for this one go as well, or 0. */
  long via(long node) {
    Way way = ways.get(node);
    return way == null ? 0 : way.via;
  }

  /** Whether one of the node's links to this one has long brought nothing. */
  boolean misses(long node) {
    Way way = ways.get(node);
    return way != null
        && clockMs.getAsLong() - Math.min(way.controlMs, way.dataMs) >= LinkMonitor.LASTING_MS;
  }

  boolean isMissedBy(long node) {
    Way way = ways.get(node);
    return way != null && clockMs.getAsLong() < way.missesUsUntilMs;
  }

  /** {@code works} says whether a node is heard, and not sick. */
  void plan(Collection<Membership> groups, LongPredicate works) {
    long nowMs = clockMs.getAsLong();
    Set<Long> fellows = new TreeSet<>();
    Set<Long> needed = new TreeSet<>();
    for (Membership members : groups) {
      fellows.addAll(members.voters());
      if (members.voters().contains(self) && !members.isQuorum(voter -> !isCut(voter))) {
        members.voters().stream().filter(this::isCut).forEach(needed::add);
      }
    }
    fellows.remove(self);
    ways.keySet().retainAll(fellows);
    fellows.forEach(node -> ways.computeIfAbsent(node, first -> new Way(nowMs)));
    List<Long> thirds =
        needed.isEmpty()
            ? List.of()
            : fellows.stream().filter(node -> !isCut(node) && works.test(node)).toList();
    ways.forEach(
        (node, way) -> {
          if (!needed.contains(node) || thirds.isEmpty()) {
            way.via = 0;
          } else if (!thirds.contains(way.via) || nowMs >= way.viaUntilMs) {
            way.via = thirds.get((thirds.indexOf(way.via) + 1) % thirds.size());
            way.viaUntilMs = nowMs + WORD_MS;
          }
        });
  }

  private boolean isCut(long node) {
    return misses(node) || isMissedBy(node);
  }
}
