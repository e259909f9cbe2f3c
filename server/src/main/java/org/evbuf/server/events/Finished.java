package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Share}'s events that are past their retry window, by their ordinals in its slot. A page
 * of bits is cheapest when they are close, but takes 230 bytes for its first. So pages are
 * rationed, and an event without one goes in a list, for 8 bytes. When they take too much, {@link
 * SpanMerger} replaces old pages and lists with spans.
 */
final class Finished {
  private static final int FREE_PAGES = 4;
  private static final int EVENTS_PER_PAGE = 256;

  private final long share;
  private final IncrementalSnapshot snapshot;
  private final Long2ObjectOpenHashMap<FinishedPage> pages =
      new Long2ObjectOpenHashMap<>(FREE_PAGES);
  private final NavigableMap<Long, FinishedList> lists = new TreeMap<>();

  /** By first ordinal. No two overlap, and none holds a live event. */
  private final NavigableMap<Long, FinishedSpan> spans = new TreeMap<>();

  private long mergedThrough = Long.MIN_VALUE;
  private long additions;
  private long events;
  private long bytes;

  Finished(long share, IncrementalSnapshot snapshot) {
    this.share = share;
    this.snapshot = snapshot;
  }

  /** How many events have finished since this replica loaded the state: the blocks' clock. */
  long additions() {
    return additions;
  }

  /** Those in pages and lists. */
  long events() {
    return events;
  }

  long bytes() {
    return bytes;
  }

  /** Whether it is known to have finished. */
  boolean contains(long ordinal) {
    FinishedPage page = pages.get(FinishedPage.numberOf(ordinal));
    if (page != null && page.contains(ordinal)) {
      return true;
    }
    FinishedList list = listOf(ordinal);
    return list != null && list.contains(ordinal);
  }

  /** Whether it lies in a span, where it may have finished or never have come. */
  boolean merged(long ordinal) {
    return spanOf(ordinal) != null;
  }

  /** The ordinal must be new. */
  void add(long ordinal) {
    additions++;
    FinishedPage page = pages.get(FinishedPage.numberOf(ordinal));
    if (page == null && pages.size() < FREE_PAGES + events / EVENTS_PER_PAGE) {
      page = put(new FinishedPage(share, FinishedPage.numberOf(ordinal)));
    }
    if (page == null) {
      addToList(ordinal);
    } else {
      snapshot.touch(page);
      bytes -= page.bytes();
      page.add(ordinal);
      page.lastAddition = additions;
      bytes += page.bytes();
    }
    events++;
  }

  private void addToList(long ordinal) {
    FinishedList found = listOf(ordinal);
    FinishedList list =
        found != null ? found : put(new FinishedList(share, Long.MIN_VALUE, new long[0]));
    snapshot.touch(list);
    bytes -= list.bytes();
    list.add(ordinal);
    list.lastAddition = additions;
    FinishedList upper = list.full() ? list.split() : null;
    bytes += list.bytes();
    if (upper != null) {
      upper.lastAddition = additions;
      events -= upper.size();
      snapshot.touch(put(upper));
      dropIfMerged(upper);
      dropIfMerged(list);
    }
  }

  /** Shuts every ordinal of these spans out, and forgets which of them have finished. */
  void merge(List<Command.Ordinals> merged) {
    merged.forEach(
        span -> snapshot.touch(join(new FinishedSpan(share, span.first(), span.last()))));
    dropMerged();
  }

  /** Adds the span, widened by those that it overlaps, in place of them. */
  private FinishedSpan join(FinishedSpan span) {
    FinishedSpan below = spanOf(span.first());
    FinishedSpan above = spanOf(span.last());
    long first = (below == null ? span : below).first();
    long last = (above == null ? span : above).last();
    Map<Long, FinishedSpan> replaced = spans.subMap(first, true, last, true);
    replaced.values().forEach(this::drop);
    replaced.clear();
    mergedThrough = Math.max(mergedThrough, last);
    FinishedSpan joined = new FinishedSpan(share, first, last);
    return replace(spans.put(first, joined), joined);
  }

  /**
   * Drops the pages and lists that spans have replaced. Call it also after loading, because their
   * old copies may stay in a checkpoint.
   */
  void dropMerged() {
    for (FinishedPage page : new ArrayList<>(pages.values())) {
      FinishedSpan span = spanOf(page.first());
      if (span != null && page.last() <= span.last()) {
        pages.remove(page.number);
        drop(page);
      }
    }
    new ArrayList<>(lists.descendingMap().values()).forEach(this::dropIfMerged);
  }

  /** An old copy may be from before a split, so only the ordinals below the next list count. */
  private void dropIfMerged(FinishedList list) {
    Long nextFrom = lists.higherKey(list.from);
    FinishedSpan span = null;
    for (int at = 0; at < list.size() && (nextFrom == null || list.get(at) < nextFrom); at++) {
      span = span != null && list.get(at) <= span.last() ? span : spanOf(list.get(at));
      if (span == null) {
        return;
      }
    }
    lists.remove(list.from);
    drop(list);
  }

  private @Nullable FinishedSpan spanOf(long ordinal) {
    // New events are as a rule above every span, and this spares them the search and its garbage.
    if (spans.isEmpty() || ordinal > mergedThrough) {
      return null;
    }
    Map.Entry<Long, FinishedSpan> entry = spans.floorEntry(ordinal);
    return entry != null && ordinal <= entry.getValue().last() ? entry.getValue() : null;
  }

  private @Nullable FinishedList listOf(long ordinal) {
    Map.Entry<Long, FinishedList> entry = lists.isEmpty() ? null : lists.floorEntry(ordinal);
    return entry == null ? null : entry.getValue();
  }

  /** Reads a page, a list or a span, in place of any earlier copy. */
  Item read(ItemKind kind, ByteBuf in) {
    return switch (kind) {
      case FINISHED -> put(FinishedPage.read(share, in));
      case FINISHED_SPAN -> join(FinishedSpan.read(share, in));
      default -> put(FinishedList.read(share, in));
    };
  }

  private FinishedPage put(FinishedPage page) {
    return replace(pages.put(page.number, page), page);
  }

  private FinishedList put(FinishedList list) {
    return replace(lists.put(list.from, list), list);
  }

  private <B extends FinishedBlock> B replace(@Nullable B old, B block) {
    if (old != null) {
      drop(old);
    }
    events += block.size();
    bytes += block.bytes();
    return block;
  }

  private void drop(FinishedBlock block) {
    snapshot.remove(block);
    events -= block.size();
    bytes -= block.bytes();
  }

  List<Command.Ordinals> mergedSpans() {
    return spans.values().stream()
        .map(span -> new Command.Ordinals(span.first(), span.last()))
        .toList();
  }

  /** How many ordinals of the span it holds one by one. */
  long eventsIn(Command.Ordinals span) {
    long count = 0;
    for (FinishedPage page : pages.values()) {
      count += page.sizeBetween(span.first(), span.last());
    }
    for (FinishedList list : lists.values()) {
      count += list.sizeBetween(span.first(), span.last());
    }
    return count;
  }

  /** The first stretches between two ordinals, neither negative, of which it holds none. */
  List<Command.Ordinals> holes(long first, long last, int most) {
    List<Command.Ordinals> holes = new ArrayList<>();
    addHoles(first, last, most, holes);
    return holes;
  }

  private void addHoles(long first, long last, int most, List<Command.Ordinals> holes) {
    long held = eventsIn(new Command.Ordinals(first, last));
    if (holes.size() == most || held > last - first) {
      return;
    } else if (held > 0) {
      long middle = first + (last - first) / 2;
      addHoles(first, middle, most, holes);
      addHoles(middle + 1, last, most, holes);
    } else {
      boolean joins = !holes.isEmpty() && holes.get(holes.size() - 1).last() == first - 1;
      holes.add(new Command.Ordinals(joins ? holes.remove(holes.size() - 1).first() : first, last));
    }
  }

  Stream<FinishedBlock> blocks() {
    return Stream.concat(
        Stream.concat(pages.values().stream(), lists.values().stream()), spans.values().stream());
  }

  void clear() {
    blocks().forEach(this::drop);
    pages.clear();
    pages.trim();
    lists.clear();
    spans.clear();
  }
}
