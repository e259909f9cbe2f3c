package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.server.events.Command.Ordinals;

/** The ordinals from one finished event to a later one, and the blocks with those in between. */
record FinishedStretch(Ordinals ordinals, List<FinishedBlock> blocks, long lastAddition) {
  /** Random arrivals leave a gap of so many medians with a chance of 2^-64. */
  private static final int WIDE_GAP = 64;

  private static final int SAMPLED_GAPS = 64;

  /** A span takes the room of about so many ordinals in a list. */
  static final int ORDINALS_PER_SPAN = 16;

  /** The median of its first gaps. */
  long usualGap() {
    LongArrayList gaps = new LongArrayList();
    for (long at = ordinals.first(); at < ordinals.last() && gaps.size() < SAMPLED_GAPS; ) {
      long next = above(at);
      gaps.add(next - at);
      at = next;
    }
    gaps.sort(null);
    return gaps.getLong((gaps.size() - 1) / 2);
  }

  /**
   * Its parts between the gaps that are wide, for the run or for this stretch. There are none if so
   * many spans would save no memory, as a page goes only for one that covers all of it.
   */
  List<Ordinals> withoutWideGaps(long usualGapOfRun) {
    long usualGap = Math.min(usualGapOfRun, usualGap());
    long widest = WIDE_GAP * Math.min(usualGap, Long.MAX_VALUE / WIDE_GAP);
    long listed =
        blocks.stream()
            .filter(FinishedList.class::isInstance)
            .mapToLong(list -> list.sizeBetween(ordinals.first(), ordinals.last()))
            .sum();
    List<Ordinals> parts = new ArrayList<>();
    long first = ordinals.first();
    long last = endOfPart(first, widest);
    for (; last < ordinals.last(); last = endOfPart(first, widest)) {
      if (parts.size() >= listed / ORDINALS_PER_SPAN) {
        return List.of();
      }
      parts.add(new Ordinals(first, last));
      first = above(last);
    }
    if (first < last) {
      parts.add(new Ordinals(first, last));
    }
    return parts;
  }

  /** It leaps where it can, since a page may hold a million. */
  private long endOfPart(long first, long widestGap) {
    long at = first;
    while (at < ordinals.last()) {
      long far = above(at + Math.min(widestGap, ordinals.last() - at) / 2);
      long next = far - at <= widestGap ? far : above(at);
      if (next - at > widestGap) {
        break;
      }
      at = next;
    }
    return at;
  }

  private long above(long ordinal) {
    long next = ordinals.last();
    for (FinishedBlock block : blocks) {
      next = ordinal < block.last() ? Math.min(next, block.above(ordinal)) : next;
    }
    return next;
  }
}
