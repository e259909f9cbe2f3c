package org.evbuf.server.capacity;

import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Runs;
import org.evbuf.server.events.Fronts;
import org.evbuf.server.events.LastResort;
import org.evbuf.server.peer.PeerMessage.HeldUp;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replicas;

/**
 * When {@link Fronts abandoned events} have held up each run's readouts, in this node's groups or
 * its neighbours'. The {@link LastResort} waits for those readouts.
 */
public final class LateReadouts implements Fronts.Readouts, LastResort.Filters {
  private static final int SURVEY_MS = 400;

  /** A readout takes up the room of the events that were given up, and is held up again. */
  private static final int LONGEST_GAP_MS = 10_000;

  private record Spell(long sinceMs, long lastMs) {}

  private final LongSupplier clockMs;
  private final PeerTable peers;
  private final Replicas replicas;
  private final FilterSupply supply;
  private final NavigableMap<Long, Spell> spells = new TreeMap<>();
  private long surveyedMs;

  public LateReadouts(
      LongSupplier clockMs, PeerTable peers, Replicas replicas, FilterSupply supply) {
    this.clockMs = clockMs;
    this.peers = peers;
    this.replicas = replicas;
    this.supply = supply;
  }

  public void tick(Set<Long> neighbours) {
    long nowMs = clockMs.getAsLong();
    if (nowMs - surveyedMs < SURVEY_MS) {
      return;
    }
    surveyedMs = nowMs;
    List<Long> runs =
        replicas.ownerStates().stream()
            .flatMap(owner -> owner.fronts.heldUpRuns(this).stream())
            .distinct()
            .toList();
    onHeldUp(runs);
    if (!runs.isEmpty()) {
      neighbours.forEach(neighbour -> peers.send(neighbour, new HeldUp(runs)));
    }
    spells.values().removeIf(spell -> nowMs - spell.lastMs > supply.memoryMs());
  }

  public void onHeldUp(List<Long> runs) {
    long nowMs = clockMs.getAsLong();
    for (long run : runs) {
      Spell spell = spells.get(run);
      spells.put(run, new Spell(spell != null && lasts(spell) ? spell.sinceMs : nowMs, nowMs));
    }
  }

  private boolean lasts(Spell spell) {
    return clockMs.getAsLong() - spell.lastMs <= LONGEST_GAP_MS;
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
  public boolean blocked(long run, int forMs, long leastAgeMs) {
    Spell spell = spells.get(run);
    return spell != null
        && lasts(spell)
        && spell.lastMs - spell.sinceMs >= forMs
        && supply.starved(run, forMs, leastAgeMs);
  }

  /** A readout that is held up in an earlier run will come to this one. */
  @Override
  public boolean starved(long run, int forMs, long leastAgeMs) {
    Runs taken = supply.takenWith(run);
    return supply.starved(run, forMs, leastAgeMs)
        && spells.subMap(taken.first(), true, run, true).values().stream()
            .allMatch(spell -> clockMs.getAsLong() - spell.lastMs >= forMs);
  }
}
