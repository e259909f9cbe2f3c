package org.evbuf.server.capacity;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Runs;
import org.evbuf.server.peer.NewsRelay;
import org.evbuf.server.peer.PeerMessage.Sighting;
import org.evbuf.server.peer.PeerMessage.Supplied;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replicas;

/**
 * When each run's filters last had something to claim, anywhere in the cluster. A run's filters are
 * those that ask for it, so the events of a run that none of them takes don't count. While nobody
 * has asked for a run, its filters may be taking any.
 */
public final class FilterSupply {
  private static final int SURVEY_MS = 400;

  /** A filter that is still there asks again within this. */
  private static final int ASKS_AGAIN_MS = Limits.MAX_WATCH_MS + 5_000;

  private static final int MAX_ASKS = 256;
  private static final int LEAST_MEMORY_MS = 600_000;

  /** What it remembers of a run has about so many steps in time. */
  private static final int STEPS = 600;

  private final LongSupplier clockMs;
  private final NewsRelay relay;
  private final Replicas replicas;

  /** When filters last asked for these runs, the longest ago first. */
  private final Map<Runs, Long> askedMs = new LinkedHashMap<>(16, 0.75f, true);

  private final SupplyHistory history = new SupplyHistory();

  /** Any run may have had events up to this time. */
  private long knownSinceMs;

  /** It covers the longest time that {@link #starved} may be asked about. */
  private long memoryMs = LEAST_MEMORY_MS;

  private long surveyedMs;
  private boolean busy;

  public FilterSupply(LongSupplier clockMs, PeerTable peers, Replicas replicas) {
    this.clockMs = clockMs;
    relay = new NewsRelay(clockMs, peers, Supplied::new);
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

  public void onSupplied(List<Sighting> sightings) {
    long stepMs = memoryMs / STEPS;
    for (Sighting sighting : sightings) {
      long atMs = clockMs.getAsLong() - sighting.agoMs();
      // While the signal is down no node is full, so the event is older than any clog to come.
      long begunMs =
          busy ? Math.floorDiv(atMs - sighting.ageMs(), stepMs) * stepMs : Long.MIN_VALUE;
      if (relay.takeIfNews(sighting, history.lastMs(sighting.subject(), begunMs))) {
        history.add(sighting.subject(), begunMs, atMs);
      }
    }
  }

  /** Others are told only while the busy signal is up, as it is when any node is full. */
  public void tick(List<Long> toTell, boolean signalUp) {
    busy = signalUp;
    long nowMs = clockMs.getAsLong();
    if (nowMs - surveyedMs < SURVEY_MS) {
      return;
    }
    surveyedMs = nowMs;
    Map<Long, Long> agesMs = new TreeMap<>();
    memoryMs = LEAST_MEMORY_MS;
    for (EventReplica replica : replicas.ofEvents()) {
      memoryMs = Math.max(memoryMs, replica.queries().longestFullAfterMs());
      replica
          .events()
          .takeSuppliedRuns(replica.serving(), (run, ageMs) -> agesMs.merge(run, ageMs, Math::max));
    }
    onSupplied(
        agesMs.entrySet().stream()
            .map(run -> Sighting.hereAndNow(run.getKey(), run.getValue()))
            .toList());
    relay.tell(busy ? toTell : List.of());
    if (history.forgetBefore(nowMs - memoryMs)) {
      knownSinceMs = Math.max(knownSinceMs, nowMs - memoryMs);
    }
  }

  /** Whether the run's filters have had no event for so long that is now at least this old. */
  public boolean starved(long run, int forMs, long leastAgeMs) {
    long stepMs = memoryMs / STEPS;
    // The end of its step gives the same answer, and one that can be cached.
    long begunByMs = (Math.floorDiv(clockMs.getAsLong() - leastAgeMs, stepMs) + 1) * stepMs - 1;
    long sinceMs = clockMs.getAsLong() - forMs;
    return knownSinceMs <= sinceMs && history.lastOfAnyMs(takenWith(run), begunByMs) <= sinceMs;
  }

  long memoryMs() {
    return memoryMs;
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
