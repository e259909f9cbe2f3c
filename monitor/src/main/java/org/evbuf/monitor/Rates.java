package org.evbuf.monitor;

/**
 * Changes per second over the last 3 to 15 seconds: the fewer the events, the longer.
 *
 * @param events begun
 * @param built that stopped filling, complete or not
 * @param filtered that filters deleted or kept
 * @param shedFragments those of the refused that were refused in an overload
 * @param storedBytes the growth of live payload from puts, every copy counted; negative while
 *     draining
 * @param repairedBytes fetched by the nodes that are repairing
 */
public record Rates(
    double events,
    double built,
    double filtered,
    double archived,
    double fragments,
    double bytes,
    double refusedFragments,
    double shedFragments,
    double storedBytes,
    double repairedBytes) {
  static final Rates NONE = new Rates(0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
}
