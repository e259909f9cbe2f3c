package org.evbuf.server.events;

/**
 * What a node that refuses new events can lend to one group's {@link Front}.
 *
 * @param last whether the room for all fragments of begun events has gone
 * @param furthest the last event that it holds of a run with half-built ones
 */
public record Reserve(boolean last, long diskBytes, long heapBytes, Position furthest) {
  /** Whether readouts may have to put this event before they get to the half-built ones. */
  boolean isAheadOf(Position event) {
    return event.precedes(furthest);
  }

  public Reserve worst(Reserve other) {
    return new Reserve(
        last || other.last,
        Math.min(diskBytes, other.diskBytes),
        Math.min(heapBytes, other.heapBytes),
        furthest.orLater(other.furthest));
  }
}
