package org.evbuf.protocol;

/** {@link Placement#slotOf} for events that mostly lie in the range of the one before. */
public final class SlotFinder {
  private final Placement placement;

  /** The first event of the last range. */
  private long first;

  private int slot = -1;

  public SlotFinder(Placement placement) {
    this.placement = placement;
  }

  public boolean isOf(Placement other) {
    return placement.equals(other);
  }

  public int slotOf(long event) {
    if (slot < 0
        || Long.compareUnsigned(event, first) < 0
        || Long.compareUnsigned(event - first, placement.rangeWidth()) >= 0) {
      long range = placement.rangeOf(event);
      first = range * placement.rangeWidth();
      slot = placement.slotOfRange(range);
    }
    return slot;
  }
}
