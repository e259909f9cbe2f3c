package org.evbuf.server.events;

import java.util.List;
import java.util.stream.Stream;

/**
 * What a node that refuses new events can lend to one group's {@link Front}.
 *
 * @param last whether the room for all fragments of begun events has gone
 * @param heapBytes for new events; at 0 a few may still begin, below that none
 * @param furthest where the events end that it holds of each run with {@link HalfBuilt} ones
 * @param next of those runs, the half-built event that has the first call on the last reserve
 */
public record Reserve(
    boolean last,
    long diskBytes,
    long heapBytes,
    List<Command.Key> furthest,
    List<Command.Key> next) {
  /**
   * Events that the filters have finished hold all the loans. A deleted one stays in the index for
   * a while, and a kept one stays whole until it is archived.
   */
  public static final long OVERDRAWN = -1;

  /** Held events have taken all that the node lets its groups and runs overdraw together. */
  public static final long EXHAUSTED = -2;

  /** For how long a node names one event as {@link #next}: halfway to the last resort. */
  public static int turnMs(int fullAfterMs) {
    return fullAfterMs / 2;
  }

  /** Whether the run's readouts may have to put this event to get to its half-built ones. */
  boolean isAheadOf(long run, long event) {
    return furthest.stream()
        .anyMatch(end -> end.run() == run && Long.compareUnsigned(event, end.event()) < 0);
  }

  /** Whether a lower event, of whichever group, is to be built first. */
  boolean isBehindNext(long run, long event) {
    return next.stream()
        .anyMatch(first -> first.run() == run && Long.compareUnsigned(event, first.event()) > 0);
  }

  public Reserve worst(Reserve other) {
    return new Reserve(
        last || other.last,
        Math.min(diskBytes, other.diskBytes),
        Math.min(heapBytes, other.heapBytes),
        Stream.concat(furthest.stream(), other.furthest.stream()).distinct().toList(),
        Stream.concat(next.stream(), other.next.stream()).distinct().toList());
  }
}
