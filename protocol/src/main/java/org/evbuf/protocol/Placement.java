package org.evbuf.protocol;

/**
 * Assigns a run's ranges to the slots of its group list. Each round of {@code slots} ranges gives
 * every slot one, starting from a slot that a hash picks, so no stride of event numbers favours a
 * slot. Event numbers are unsigned.
 */
public record Placement(long run, long rangeWidth, int slots) {
  public long rangeOf(long event) {
    return Long.divideUnsigned(event, rangeWidth);
  }

  /** A slot has one range in each round. */
  public long roundOf(long event) {
    return Long.divideUnsigned(rangeOf(event), slots);
  }

  public int slotOf(long event) {
    return slotOfRange(rangeOf(event));
  }

  public int slotOfRange(long range) {
    long round = Long.divideUnsigned(range, slots);
    long start = Long.remainderUnsigned(mix(round + mix(run)), slots);
    return (int) ((Long.remainderUnsigned(range, slots) + start) % slots);
  }

  /** The slot's range in that round. */
  public long rangeOfSlot(int slot, long round) {
    long first = round * slots;
    return first + Math.floorMod(slot - slotOfRange(first), slots);
  }

  /** The first event of the slot's range in that round. */
  public long firstEventOf(int slot, long round) {
    return rangeOfSlot(slot, round) * rangeWidth;
  }

  /** The last round in which the slot's range starts at or below the event, which may be any. */
  public long lastRoundOf(int slot, long event) {
    long round = roundOf(event);
    return Long.compareUnsigned(rangeOfSlot(slot, round), rangeOf(event)) > 0 ? round - 1 : round;
  }

  /** Whether the slot has an event of the span. It looks at two rounds at most. */
  public boolean slotHasAny(int slot, long firstEvent, long lastEvent) {
    long lastRange = rangeOf(lastEvent);
    long range = rangeOf(firstEvent);
    while (slotOfRange(range) != slot) {
      if (Long.compareUnsigned(range++, lastRange) >= 0) {
        return false;
      }
    }
    return true;
  }

  public boolean inOneRange(long event, long other) {
    return rangeOf(event) == rangeOf(other);
  }

  /** Numbers the events of one slot without the gaps that the other slots' ranges leave. */
  public long ordinalInSlot(long event) {
    return roundOf(event) * rangeWidth + Long.remainderUnsigned(event, rangeWidth);
  }

  /** How many of the slot's events are below this event, which may be any slot's. */
  public long ordinalsBelow(int slot, long event) {
    long range = rangeOf(event);
    long place = Long.remainderUnsigned(range, slots);
    long slotsPlace = Math.floorMod(place + slot - slotOfRange(range), slots);
    return place == slotsPlace
        ? ordinalInSlot(event)
        : (Long.divideUnsigned(range, slots) + (slotsPlace < place ? 1 : 0)) * rangeWidth;
  }

  /** SplitMix64's finalizer. Stored data depends on it. */
  static long mix(long value) {
    long z = value + 0x9e3779b97f4a7c15L;
    z = (z ^ (z >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }
}
