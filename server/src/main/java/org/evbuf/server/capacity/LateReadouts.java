package org.evbuf.server.capacity;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Fronts;
import org.evbuf.server.events.LastResort;
import org.evbuf.server.peer.NewsRelay;
import org.evbuf.server.peer.PeerMessage.HeldUp;
import org.evbuf.server.peer.PeerMessage.Sighting;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replicas;

/**
 * When each run's readouts have been {@link Fronts#holdUps held up}, anywhere in the cluster. The
 * {@link LastResort} waits for those readouts.
 */
public final class LateReadouts implements Fronts.Readouts, LastResort.Filters {
  private static final int SURVEY_MS = 400;

  /** A readout takes up the room of the events that were given up, and is held up again. */
  private static final int LEAST_GAP_MS = 10_000;

  private record Spell(long sinceMs, long lastMs) {}

  private final LongSupplier clockMs;
  private final MapMachine cachedMap;
  private final NewsRelay relay;
  private final Replicas replicas;
  private final FilterSupply supply;
  private final Map<Long, Spell> spells = new TreeMap<>();
  private long surveyedMs;

  public LateReadouts(
      LongSupplier clockMs,
      MapMachine cachedMap,
      PeerTable peers,
      Replicas replicas,
      FilterSupply supply) {
    this.clockMs = clockMs;
    this.cachedMap = cachedMap;
    relay = new NewsRelay(clockMs, peers, HeldUp::new);
    this.replicas = replicas;
    this.supply = supply;
  }

  public void tick(List<Long> toTell) {
    long nowMs = clockMs.getAsLong();
    if (nowMs - surveyedMs < SURVEY_MS) {
      return;
    }
    surveyedMs = nowMs;
    onHeldUp(
        replicas.ownerStates().stream()
            .flatMap(owner -> owner.fronts.holdUps(this).stream())
            .map(holdUp -> new Sighting(holdUp.run(), 0, holdUp.agoMs(), 0))
            .toList());
    relay.tell(toTell);
    spells.values().removeIf(spell -> nowMs - spell.lastMs > supply.memoryMs());
  }

  public void onHeldUp(List<Sighting> sightings) {
    long nowMs = clockMs.getAsLong();
    for (Sighting sighting : sightings) {
      long atMs = nowMs - sighting.agoMs();
      Spell spell = spells.get(sighting.subject());
      if (relay.takeIfNews(sighting, spell == null ? Long.MIN_VALUE : spell.lastMs)) {
        long sinceMs = spell != null && lasts(sighting.subject(), spell) ? spell.sinceMs : nowMs;
        spells.put(sighting.subject(), new Spell(sinceMs, atMs));
      }
    }
  }

  /**
   * For as long as it holds the last resort off. So however seldom a readout tries, it ends in
   * {@link #blocked} or in {@link #starved}.
   */
  private boolean lasts(long run, Spell spell) {
    int afterMs = cachedMap.map().run(run).map(found -> found.settings().fullAfterMs()).orElse(0);
    return clockMs.getAsLong() - spell.lastMs <= Math.max(LEAST_GAP_MS, afterMs);
  }

  @Override
  public long[] reach(long run, int subdetectors) {
    long[] reach = new long[subdetectors];
    for (EventReplica replica : replicas.ofEvents()) {
      replica.queries().extendReach(run, reach);
    }
    return reach;
  }

  @Override
  public long meanHalfBuiltBytes(long run) {
    long bytes = 0;
    for (EventReplica replica : replicas.ofEvents()) {
      bytes += replica.queries().halfBuiltBytes(run);
    }
    return bytes / Math.max(1, replicas.ofEvents().size());
  }

  @Override
  public boolean blocked(long run, int forMs, long leastAgeMs) {
    Spell spell = spells.get(run);
    return spell != null
        && lasts(run, spell)
        && spell.lastMs - spell.sinceMs >= forMs
        && supply.starved(run, forMs, leastAgeMs);
  }

  @Override
  public boolean starved(long run, int forMs, long leastAgeMs) {
    Spell spell = spells.get(run);
    return (spell == null || clockMs.getAsLong() - spell.lastMs >= forMs)
        && supply.starved(run, forMs, leastAgeMs);
  }
}
