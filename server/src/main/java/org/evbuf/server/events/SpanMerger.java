package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evbuf.protocol.Placement;
import org.evbuf.server.events.Command.Ordinals;

/**
 * Merges a run's old finished numbers into spans, so that their memory is bounded.
 *
 * <p>A span also shuts out the events in it that never came. So it reaches only from one finished
 * ordinal to another, holds no live event, and lies where nothing has finished for a long time. A
 * run whose numbers come in no order has no such place, and is never merged.
 */
final class SpanMerger {
  /** From the start of one block to the start of the next, with the later of their additions. */
  private record Stretch(Ordinals ordinals, long lastAddition) {
    long width() {
      return ordinals.last() - ordinals.first();
    }
  }

  private SpanMerger() {}

  /** For the owner: up to so many spans to propose, in order. */
  static List<Ordinals> choose(Run run, int max) {
    List<Stretch> stretches = withoutLiveEvents(run, coldStretches(run), Stretch::ordinals);
    // The older half spares late events. The narrower half of that spares the space between the
    // run and any stray number far ahead of it.
    return stretches.stream()
        .sorted(Comparator.comparingLong(Stretch::lastAddition))
        .limit((stretches.size() + 1) / 2)
        .sorted(Comparator.comparingLong(Stretch::width))
        .limit(Math.min(max, (stretches.size() + 3) / 4))
        .map(Stretch::ordinals)
        .sorted(Comparator.comparingLong(Ordinals::first))
        .toList();
  }

  /** Applies the entry, but for spans in which an event has begun since it was proposed. */
  static void merge(Run run, List<Ordinals> spans) {
    run.finished.merge(withoutLiveEvents(run, spans, span -> span));
  }

  /** In order, those whose blocks have gained nothing while the last quarter of events finished. */
  private static List<Stretch> coldStretches(Run run) {
    long coldBefore = run.finished.additions() - run.finished.events() / 4;
    List<FinishedBlock> blocks =
        run.finished.blocks().sorted(Comparator.comparingLong(FinishedBlock::first)).toList();
    List<Stretch> stretches = new ArrayList<>();
    long warmThrough = Long.MIN_VALUE;
    long mergedThrough = Long.MIN_VALUE;
    for (int i = 0; i + 1 < blocks.size(); i++) {
      FinishedBlock block = blocks.get(i);
      FinishedBlock next = blocks.get(i + 1);
      if (block instanceof FinishedSpan) {
        mergedThrough = block.last();
      } else if (block.lastAddition >= coldBefore) {
        warmThrough = Math.max(warmThrough, block.last());
      }
      long first = Math.max(block.first(), mergedThrough);
      long lastAddition = Math.max(block.lastAddition, next.lastAddition);
      // Ordinals are unsigned but sorted as signed, so from below 0 to above is past the highest.
      boolean wraps = first < 0 && next.first() >= 0;
      if (first < next.first() && !wraps && lastAddition < coldBefore && warmThrough <= first) {
        stretches.add(new Stretch(new Ordinals(first, next.first()), lastAddition));
      }
    }
    return stretches;
  }

  /** The items must be in order, and overlap only at their ends. */
  private static <T> List<T> withoutLiveEvents(
      Run run, List<T> items, Function<T, Ordinals> ordinalsOf) {
    long[] firsts = items.stream().map(ordinalsOf).mapToLong(Ordinals::first).toArray();
    Placement placement = run.config().placement();
    BitSet live = new BitSet();
    for (LongIterator events = run.events.keySet().iterator();
        firsts.length > 0 && events.hasNext(); ) {
      long ordinal = placement.ordinalInSlot(events.nextLong());
      int found = Arrays.binarySearch(firsts, ordinal);
      int at = found >= 0 ? found : -2 - found;
      if (at >= 0 && ordinal <= ordinalsOf.apply(items.get(at)).last()) {
        live.set(at);
      }
    }
    return IntStream.range(0, firsts.length)
        .filter(at -> !live.get(at))
        .mapToObj(items::get)
        .toList();
  }
}
