package org.evbuf.server.capacity;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Runs;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replicas;

/**
 * When each run's filters last had something to claim, in this node's groups or its neighbours'. A
 * run's filters are those that ask for it, so the events of a run that none of them takes don't
 * count. While nobody has asked for a run, its filters may be taking any.
 */
public final class FilterSupply {
  private static final int SURVEY_MS = 400;

  /** A filter that is still there asks again within this. */
  private static final int ASKS_AGAIN_MS = Limits.MAX_WATCH_MS + 5_000;

  private static final int MAX_ASKS = 256;
  private static final int FORGET_MS = 600_000;

  private final LongSupplier clockMs;
  private final PeerTable peers;
  private final Replicas replicas;

  /** When filters last asked for these runs, the longest ago first. */
  private final Map<Runs, Long> askedMs = new LinkedHashMap<>(16, 0.75f, true);

  private final NavigableMap<Long, Long> suppliedMs = new TreeMap<>();

  /** Any run may have had events up to this time. */
  private long knownSinceMs;

  private long surveyedMs;

  public FilterSupply(LongSupplier clockMs, PeerTable peers, Replicas replicas) {
    this.clockMs = clockMs;
    this.peers = peers;
    this.replicas = replicas;
    knownSinceMs = clockMs.getAsLong();
  }

  /** A filter watches for or claims events of these runs. */
  public void onAsked(Runs runs) {
    askedMs.put(runs, clockMs.getAsLong());
    if (askedMs.size() > MAX_ASKS) {
      askedMs.remove(askedMs.keySet().iterator().next());
    }
  }

  public void onSupplied(List<Long> runs) {
    runs.forEach(run -> suppliedMs.put(run, clockMs.getAsLong()));
  }

  /** The neighbours are told only while the busy signal is up, as it is when any node is full. */
  public void tick(Set<Long> neighbours, boolean busy) {
    long nowMs = clockMs.getAsLong();
    if (nowMs - surveyedMs < SURVEY_MS) {
      return;
    }
    surveyedMs = nowMs;
    Set<Long> found = new TreeSet<>();
    for (EventReplica replica : replicas.ofEvents()) {
      replica.events().takeSuppliedRuns(replica.serving(), found::add);
    }
    List<Long> runs = List.copyOf(found);
    onSupplied(runs);
    if (busy && !runs.isEmpty()) {
      neighbours.forEach(neighbour -> peers.send(neighbour, new PeerMessage.Supplied(runs)));
    }
    if (suppliedMs.values().removeIf(atMs -> nowMs - atMs > FORGET_MS)) {
      knownSinceMs = nowMs - FORGET_MS;
    }
  }

  /** Whether the run's filters have had nothing to claim for so long. */
  public boolean starved(long run, int forMs) {
    long sinceMs = clockMs.getAsLong() - forMs;
    Runs taken = takenWith(run);
    return knownSinceMs <= sinceMs
        && suppliedMs.subMap(taken.first(), true, taken.last(), true).values().stream()
            .allMatch(atMs -> atMs <= sinceMs);
  }

  /** The runs that this one's filters take, going by the last that were here. */
  private Runs takenWith(long run) {
    List<Map.Entry<Runs, Long>> asks =
        askedMs.entrySet().stream().filter(ask -> ask.getKey().includes(run)).toList();
    return asks.stream()
        .filter(ask -> asks.get(asks.size() - 1).getValue() - ask.getValue() <= ASKS_AGAIN_MS)
        .map(Map.Entry::getKey)
        .reduce((a, b) -> new Runs(Math.min(a.first(), b.first()), Math.max(a.last(), b.last())))
        .orElse(Runs.ALL);
  }
}
