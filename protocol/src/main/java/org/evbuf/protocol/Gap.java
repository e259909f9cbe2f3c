package org.evbuf.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * A group was salvaged before the replica that carried on had seen a run's end. Fragments and whole
 * events that were put into its ranges before then may be gone, and no count has them.
 *
 * @param salvagedMs when that last happened, since 1970
 * @param builtFrom the replica had built every one of its numbers from here up to {@code
 *     firstEvent}. A lower one may have lost what was put out of order
 * @param firstEvent the lowest that was filling there, or else one more than the highest that it
 *     knew
 */
public record Gap(
    int group, long salvagedMs, long builtFrom, long firstEvent, Placement placement, int slot) {
  /** A salvage lists the gaps of all unclosed runs, and of so many of the highest closed ones. */
  public static final int LISTED_CLOSED_RUNS = 32;

  /** Event numbers, unsigned, with both ends. */
  public record Range(long firstEvent, long lastEvent) {}

  /** The group's first ranges from {@link #firstEvent} on, or from a later event. */
  public List<Range> ranges(long fromEvent, long throughEvent, int most) {
    List<Range> ranges = new ArrayList<>();
    long first = Long.compareUnsigned(fromEvent, firstEvent) > 0 ? fromEvent : firstEvent;
    boolean more = Long.compareUnsigned(first, throughEvent) <= 0;
    while (more && ranges.size() < most) {
      long rest =
          placement.rangeWidth() - 1 - Long.remainderUnsigned(first, placement.rangeWidth());
      more = Long.compareUnsigned(rest, throughEvent - first) < 0;
      if (placement.slotOf(first) == slot) {
        ranges.add(new Range(first, more ? first + rest : throughEvent));
      }
      first += rest + 1;
    }
    return ranges;
  }

  /** Whether the span has a number of the group's that is not known to have been built. */
  public boolean mayHaveLost(long fromEvent, long throughEvent) {
    long lastBelow =
        Long.compareUnsigned(throughEvent, builtFrom) < 0 ? throughEvent : builtFrom - 1;
    return !ranges(fromEvent, throughEvent, 1).isEmpty()
        || (Long.compareUnsigned(fromEvent, builtFrom) < 0
            && placement.slotHasAny(slot, fromEvent, lastBelow));
  }
}
