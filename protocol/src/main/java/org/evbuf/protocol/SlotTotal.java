package org.evbuf.protocol;

/**
 * How many of a slot's events have begun, and the lowest and highest of them. There is one at
 * least, and the run has judges.
 */
public record SlotTotal(long begun, long lowest, long highest) {
  /** Adds that of the slot's other group. No event begins in both. */
  public SlotTotal plus(SlotTotal other) {
    return new SlotTotal(
        begun + other.begun, lower(lowest, other.lowest), higher(highest, other.highest));
  }

  /** Whether each of the slot's numbers from the lowest to the highest has begun. */
  public boolean isGapless(Placement placement) {
    return placement.ordinalInSlot(highest) - placement.ordinalInSlot(lowest) == begun - 1;
  }

  /** How many of those numbers lie in the span. */
  public long numbersIn(Placement placement, long firstEvent, long lastEvent) {
    long first = higher(firstEvent, lowest);
    long last = lower(lastEvent, highest);
    int slot = placement.slotOf(lowest);
    return Long.compareUnsigned(first, last) > 0
        ? 0
        : placement.ordinalsBelow(slot, last)
            - placement.ordinalsBelow(slot, first)
            + (placement.slotOf(last) == slot ? 1 : 0);
  }

  private static long lower(long one, long other) {
    return Long.compareUnsigned(one, other) <= 0 ? one : other;
  }

  private static long higher(long one, long other) {
    return lower(one, other) == one ? other : one;
  }
}
