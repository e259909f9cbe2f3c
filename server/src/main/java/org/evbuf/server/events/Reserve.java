package org.evbuf.server.events;

/**
 * What a node that refuses new events can lend to one group's {@link Front}.
 *
 * @param last whether the room for all fragments of begun events has gone
 * @param furthest the highest event that it holds of a run with half-built ones
 */
public record Reserve(boolean last, long diskBytes, long heapBytes, Command.Key furthest) {
  /** No event comes before it. */
  public static final Command.Key FIRST_KEY = new Command.Key(0, 0);

  public static Command.Key later(Command.Key one, Command.Key other) {
    return precedes(one.run(), one.event(), other) ? other : one;
  }

  private static boolean precedes(long run, long event, Command.Key key) {
    return run == key.run() ? Long.compareUnsigned(event, key.event()) < 0 : run < key.run();
  }

  /** Whether readouts may have to put this event before they get to the half-built ones. */
  boolean isAheadOf(long run, long event) {
    return precedes(run, event, furthest);
  }

  public Reserve worst(Reserve other) {
    return new Reserve(
        last || other.last,
        Math.min(diskBytes, other.diskBytes),
        Math.min(heapBytes, other.heapBytes),
        later(furthest, other.furthest));
  }
}
