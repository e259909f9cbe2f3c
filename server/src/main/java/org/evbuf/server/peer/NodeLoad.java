package org.evbuf.server.peer;

import java.util.List;
import org.evbuf.protocol.Fitness;
import org.evbuf.server.fitness.Supply;

/**
 * What a node says of its load and its fitness, by which others choose followers and owners.
 *
 * @param waitMs how long payloads wait there at present
 * @param putMs how long its own puts have lately taken
 * @param roomPercent what its load leaves over, from 100 when idle to 0 when saturated
 * @param groups how many it owns
 * @param clients how many have a link to it, and hear of the groups that it takes
 * @param cold true just after a restart, when its code is slow and its figures say nothing yet
 * @param probeBytes if not 0, its uplink is congested, and it asks how others carry so much
 * @param unreached the neighbours that it takes to be down
 */
public record NodeLoad(
    int waitMs,
    int putMs,
    int roomPercent,
    int groups,
    int clients,
    boolean cold,
    Supply supply,
    Fitness fitness,
    int probeBytes,
    List<Long> unreached) {
  public static final NodeLoad UNKNOWN =
      new NodeLoad(0, 0, 0, 0, 0, false, Supply.UNKNOWN, Fitness.USUAL, 0, List.of());

  /** How long it would take over a range that it was sent now. */
  public int expectedMs() {
    return waitMs + putMs / 2 + syncMs();
  }

  public int syncMs() {
    return supply.syncMs();
  }
}
