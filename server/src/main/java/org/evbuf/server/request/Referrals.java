package org.evbuf.server.request;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.support.Cadence;

/**
 * Sends workers to the neighbour whose events are oldest. A worker watches only a few nodes, so
 * without this a node with few or slow watchers would fall ever further behind in a backlog.
 */
final class Referrals {
  /** How much older than this node's a neighbour's events must be. */
  private static final long LEAD_MS = 1_000;

  /** Each referral may cost the neighbour a new link. */
  private static final long SPACING_MS = 200;

  private record Heard(String address, long oldestAgeMs, long atMs) {}

  private final Map<Long, Heard> backlogs = new LinkedHashMap<>();
  private final PeerTable peers;
  private final LongSupplier clockMs;

  /** As often as nodes ping each other, so that it takes no further packets. */
  private final Cadence announcements = new Cadence(PeerTable.PING_MS);

  private final Cadence referrals = new Cadence(SPACING_MS);

  Referrals(PeerTable peers, LongSupplier clockMs) {
    this.peers = peers;
    this.clockMs = clockMs;
  }

  /** Tells the neighbours of this node's backlog, if it has one. */
  void announce(long oldestAgeMs, Set<Long> neighbours) {
    long nowMs = clockMs.getAsLong();
    if (oldestAgeMs > LEAD_MS && announcements.take(nowMs)) {
      neighbours.stream()
          .filter(peers::live)
          .forEach(neighbour -> peers.send(neighbour, new PeerMessage.Backlog(oldestAgeMs)));
    }
  }

  void onBacklog(long from, PeerMessage.Backlog backlog) {
    backlogs.put(
        from, new Heard(peers.addressOf(from), backlog.oldestAgeMs(), clockMs.getAsLong()));
  }

  /** The address that the next offer should name, or empty. */
  String next(long ownOldestAgeMs) {
    long nowMs = clockMs.getAsLong();
    if (!referrals.take(nowMs)) {
      return "";
    }

    backlogs.values().removeIf(heard -> nowMs - heard.atMs > PeerTable.LIVE_MS);
    return backlogs.values().stream()
        .filter(heard -> heard.oldestAgeMs > ownOldestAgeMs + LEAD_MS)
        .max(Comparator.comparingLong(Heard::oldestAgeMs))
        .map(Heard::address)
        .orElse("");
  }
}
