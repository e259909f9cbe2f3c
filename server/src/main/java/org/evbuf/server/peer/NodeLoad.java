package org.evbuf.server.peer;

/**
 * What a node says of its load, by which others choose followers and owners.
 *
 * @param atMs when it sent this, by its own clock
 * @param waitMs how long payloads wait there at present
 * @param putMs how long its own puts have lately taken
 * @param rangeMs how long it takes to read a range, which shows how quick a machine it is
 * @param syncMs its slowest recent sync
 * @param groups how many it owns
 * @param clients how many have a link to it, and hear of the groups that it takes
 * @param cold true just after a restart, when its code is slow and its figures say nothing yet
 * @param shedding true for some seconds after it handed a group over as too much
 * @param reachable false for some minutes after most of its clients couldn't reach it
 */
public record NodeLoad(
    long atMs,
    int waitMs,
    int putMs,
    int rangeMs,
    int syncMs,
    int groups,
    int clients,
    boolean cold,
    boolean shedding,
    boolean reachable) {
  public static final NodeLoad UNKNOWN = new NodeLoad(0, 0, 0, 0, 0, 0, 0, false, false, true);

  /** How long it would take over a range that it was sent now. */
  public int expectedMs() {
    return waitMs + Math.max(putMs / 2, 2 * rangeMs) + syncMs;
  }

  public boolean takesGroups() {
    return reachable && !shedding;
  }
}
