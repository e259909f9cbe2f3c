package org.evbuf.protocol;

/**
 * Deals a run's ranges to the seats of its deck. Each round of {@code seats} ranges gives every
 * seat one, starting from a seat that a hash picks, so no stride of event numbers favours a seat.
 * Event numbers are unsigned.
 */
public record Placement(long run, int rangeWidth, int seats) {
  public long rangeOf(long event) {
    return Long.divideUnsigned(event, rangeWidth);
  }

  public int seatOf(long event) {
    return seatOfRange(rangeOf(event));
  }

  public int seatOfRange(long range) {
    long round = Long.divideUnsigned(range, seats);
    long start = Long.remainderUnsigned(mix(round + mix(run)), seats);
    return (int) ((Long.remainderUnsigned(range, seats) + start) % seats);
  }

  /** Whether the seat has an event of the span. It looks at two rounds at most. */
  public boolean seatHasAny(int seat, long firstEvent, long lastEvent) {
    long lastRange = rangeOf(lastEvent);
    long range = rangeOf(firstEvent);
    while (seatOfRange(range) != seat) {
      if (Long.compareUnsigned(range++, lastRange) >= 0) {
        return false;
      }
    }
    return true;
  }

  /** Numbers the events of one seat without the gaps that the other seats' ranges leave. */
  public long ordinalInSeat(long event) {
    return Long.divideUnsigned(rangeOf(event), seats) * rangeWidth
        + Long.remainderUnsigned(event, rangeWidth);
  }

  /** How many of the seat's events are below this event, which may be any seat's. */
  public long ordinalsBelow(int seat, long event) {
    long range = rangeOf(event);
    long place = Long.remainderUnsigned(range, seats);
    long seatsPlace = Math.floorMod(place + seat - seatOfRange(range), seats);
    return place == seatsPlace
        ? ordinalInSeat(event)
        : (Long.divideUnsigned(range, seats) + (seatsPlace < place ? 1 : 0)) * rangeWidth;
  }

  /** SplitMix64's finalizer. Stored data depends on it. */
  private static long mix(long value) {
    long z = value + 0x9e3779b97f4a7c15L;
    z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
