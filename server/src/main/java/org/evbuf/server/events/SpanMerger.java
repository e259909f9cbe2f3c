package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evbuf.protocol.Placement;
import org.evbuf.server.events.Command.Ordinals;

/**
 * Merges a run's old finished numbers into spans, so that their memory is bounded.
 *
 * <p>A span also shuts out the events in it that never came. So it reaches only from one finished
 * ordinal to another, holds no live event, and lies where nothing has finished for a long time. It
 * covers no wide gap, which may be all the future of a series of numbers that rests. A run whose
 * numbers come in no order has no such place, and is never merged.
 */
final class SpanMerger {
  private SpanMerger() {}

  /** For the owner: about so many spans at most to propose, in order. */
  static List<Ordinals> choose(Share share, int max) {
    List<FinishedStretch> cold =
        withoutLiveEvents(share, coldStretches(share), FinishedStretch::ordinals);
    long usualGap = cold.isEmpty() ? 0 : usualGap(share.finished);
    List<List<Ordinals>> oldestFirst =
        cold.stream()
            .sorted(Comparator.comparingLong(FinishedStretch::lastAddition))
            .map(stretch -> stretch.withoutWideGaps(usualGap))
            .filter(parts -> !parts.isEmpty())
            .toList();
    // The oldest quarter alone, which spares late events.
    return oldestFirst.stream()
        .limit(Math.min(1 + max / FinishedStretch.ORDINALS_PER_SPAN, (oldestFirst.size() + 3) / 4))
        .flatMap(List::stream)
        .sorted(Comparator.comparingLong(Ordinals::first))
        .toList();
  }

  /** About the median gap between the events that are remembered one by one. */
  private static long usualGap(Finished finished) {
    NavigableMap<Long, Long> eventsByGap = new TreeMap<>();
    for (FinishedBlock block : finished.blocks().filter(each -> each.size() > 1).toList()) {
      Ordinals all = new Ordinals(block.first(), block.last());
      eventsByGap.merge(
          new FinishedStretch(all, List.of(block), 0).usualGap(), block.size(), Long::sum);
    }
    long toMiddle = eventsByGap.values().stream().mapToLong(Long::longValue).sum() / 2;
    for (Map.Entry<Long, Long> events : eventsByGap.entrySet()) {
      toMiddle -= events.getValue();
      if (toMiddle <= 0) {
        return events.getKey();
      }
    }
    return 1;
  }

  /** Applies the entry, but for spans in which an event has begun since it was proposed. */
  static void merge(Share share, List<Ordinals> spans) {
    share.run.onChange();
    share.finished.merge(withoutLiveEvents(share, spans, span -> span));
  }

  /**
   * In order, the stretches from one block's start to the next one's that have gained nothing while
   * the last quarter of events finished.
   */
  private static List<FinishedStretch> coldStretches(Share share) {
    long coldBefore = share.finished.additions() - share.finished.events() / 4;
    List<FinishedBlock> blocks =
        share.finished.blocks().sorted(Comparator.comparingLong(FinishedBlock::first)).toList();
    List<FinishedStretch> stretches = new ArrayList<>();
    List<FinishedBlock> within = new ArrayList<>();
    long warmThrough = Long.MIN_VALUE;
    long mergedThrough = Long.MIN_VALUE;
    for (int i = 0; i + 1 < blocks.size(); i++) {
      FinishedBlock block = blocks.get(i);
      FinishedBlock next = blocks.get(i + 1);
      if (block instanceof FinishedSpan) {
        mergedThrough = block.last();
      } else {
        within.add(block);
        if (block.lastAddition >= coldBefore) {
          warmThrough = Math.max(warmThrough, block.last());
        }
      }
      long first = Math.max(block.first(), mergedThrough);
      within.removeIf(each -> each.last() <= first);
      long lastAddition = Math.max(block.lastAddition, next.lastAddition);
      // Ordinals are unsigned but sorted as signed, so from below 0 to above is past the highest.
      boolean wraps = first < 0 && next.first() >= 0;
      // Nothing is left to tell whether a gap that follows a span is wide.
      boolean afterSpan =
          first == mergedThrough
              && within.stream().allMatch(each -> each.above(first) >= next.first());
      if (first < next.first()
          && !wraps
          && !afterSpan
          && lastAddition < coldBefore
          && warmThrough <= first) {
        stretches.add(
            new FinishedStretch(
                new Ordinals(first, next.first()), List.copyOf(within), lastAddition));
      }
    }
    return stretches;
  }

  /** The items must be in order, and overlap only at their ends. */
  private static <T> List<T> withoutLiveEvents(
      Share share, List<T> items, Function<T, Ordinals> ordinalsOf) {
    long[] firsts = items.stream().map(ordinalsOf).mapToLong(Ordinals::first).toArray();
    Placement placement = share.run.config().placement();
    BitSet live = new BitSet();
    for (Iterator<Event> events = share.run.events.all().iterator();
        firsts.length > 0 && events.hasNext(); ) {
      long event = events.next().number;
      long ordinal = placement.ordinalInSlot(event);
      int found = Arrays.binarySearch(firsts, ordinal);
      int at = found >= 0 ? found : -2 - found;
      if (at >= 0 && ordinal <= ordinalsOf.apply(items.get(at)).last() && share.has(event)) {
        live.set(at);
      }
    }
    return IntStream.range(0, firsts.length)
        .filter(at -> !live.get(at))
        .mapToObj(items::get)
        .toList();
  }
}
