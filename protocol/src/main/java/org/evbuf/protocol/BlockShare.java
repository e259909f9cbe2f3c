package org.evbuf.protocol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.protocol.EventSpans.Span;
import org.evbuf.protocol.wire.Since;

/**
 * One group's part of a {@link BlockLedger}.
 *
 * @param ledger without its lists of events, which follow, one for each slot that the group holds
 */
public record BlockShare(
    BlockLedger ledger,
    List<OfSlot> begun,
    List<OfSlot> incomplete,
    @Since(value = Ending.KEPT_FROM_LEVEL, droppable = true) Tail tail) {

  /**
   * How many of the block's numbers lie after its last event, and after the highest that began.
   * Each is 0 if the group doesn't know that event.
   */
  public record Tail(long afterLast, long afterBegun) {
    public static final Tail UNKNOWN = new Tail(0, 0);

    /** One group's word is enough for the last event, but any may hold a later one. */
    Tail and(Tail other) {
      return new Tail(Math.max(afterLast, other.afterLast), Math.min(afterBegun, other.afterBegun));
    }
  }

  /**
   * Those of a slot's event numbers that lie in these spans. The other slots' ranges therefore cut
   * no span in two.
   *
   * @param within absent if they are more than {@link BlockCounts.Events#MAX_SPANS}
   */
  public record OfSlot(int slot, Optional<EventSpans> within) {}

  /** Of a group that has lost all that it had of a closed run. */
  public static BlockShare lost(Blocks blocks, long block) {
    Span span = new Span(blocks.firstEvent(block), blocks.lastEvent(block));
    BlockCounts.Events none = BlockCounts.Events.NONE;
    BlockCounts counts = new BlockCounts(none, none, 0, 0, 0, 0, 0, List.of());
    return new BlockShare(
        new BlockLedger(span, true, true, counts), List.of(), List.of(), Tail.UNKNOWN);
  }

  /** Adds up the groups' shares, of which there is one at least. */
  public static BlockLedger sum(Placement placement, List<BlockShare> shares) {
    BlockCounts counts =
        BlockCounts.sum(shares.stream().map(share -> share.ledger.counts()).toList());
    Tail tail = shares.stream().map(BlockShare::tail).reduce(Tail::and).orElseThrow();
    return new BlockLedger(
        shares.get(0).ledger.span(),
        shares.stream().allMatch(share -> share.ledger.closed()),
        shares.stream().anyMatch(share -> share.ledger.salvaged()),
        counts.withNumbers(
            join(placement, shares.stream().flatMap(share -> share.begun.stream())),
            join(placement, shares.stream().flatMap(share -> share.incomplete.stream()))),
        Math.min(tail.afterLast, tail.afterBegun));
  }

  private static Optional<EventSpans> join(Placement placement, Stream<OfSlot> lists) {
    Map<Integer, List<Span>> bySlot = new TreeMap<>();
    for (OfSlot list : lists.toList()) {
      if (list.within.isEmpty()) {
        return Optional.empty();
      }
      bySlot
          .computeIfAbsent(list.slot, first -> new ArrayList<>())
          .addAll(list.within.get().spans());
    }
    NavigableMap<Long, List<Integer>> edges = edgesOf(bySlot);
    long most = 2L * BlockCounts.Events.MAX_SPANS * placement.slots();
    List<Span> joined = new ArrayList<>();
    BitSet slots = new BitSet();
    for (Map.Entry<Long, List<Integer>> edge : edges.entrySet()) {
      edge.getValue().forEach(slots::flip);
      Long next = edges.higherKey(edge.getKey());
      Span stretch = new Span(edge.getKey(), next == null ? -1 : next - 1);
      if (slots.cardinality() == placement.slots()) {
        append(joined, stretch);
      } else if (!slots.isEmpty()) {
        rangesOf(placement, stretch)
            .takeWhile(part -> joined.size() <= most)
            .filter(part -> slots.get(placement.slotOf(part.first())))
            .forEach(part -> append(joined, part));
      }
    }
    return joined.size() > most ? Optional.empty() : Optional.of(new EventSpans(joined));
  }

  /** By event number, the slots that have a span that starts there, or ends just before. */
  private static NavigableMap<Long, List<Integer>> edgesOf(Map<Integer, List<Span>> bySlot) {
    NavigableMap<Long, List<Integer>> edges = new TreeMap<>(Long::compareUnsigned);
    bySlot.forEach(
        (slot, spans) -> {
          for (Span span : EventSpans.union(spans.stream()).spans()) {
            edges.computeIfAbsent(span.first(), at -> new ArrayList<>(1)).add(slot);
            if (span.last() != -1) {
              edges.computeIfAbsent(span.last() + 1, at -> new ArrayList<>(1)).add(slot);
            }
          }
        });
    return edges;
  }

  /** The span, cut where ranges end. */
  private static Stream<Span> rangesOf(Placement placement, Span all) {
    long first = placement.rangeOf(all.first());
    long last = placement.rangeOf(all.last());
    long width = placement.rangeWidth();
    return Stream.iterate(first, range -> range != last + 1, range -> range + 1)
        .map(
            range ->
                new Span(
                    range == first ? all.first() : range * width,
                    range == last ? all.last() : (range + 1) * width - 1));
  }

  private static void append(List<Span> spans, Span next) {
    int end = spans.size() - 1;
    if (end >= 0 && spans.get(end).last() + 1 == next.first()) {
      spans.set(end, new Span(spans.get(end).first(), next.last()));
    } else {
      spans.add(next);
    }
  }
}
