package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.server.store.Image;
import org.evbuf.server.store.Item;
import org.jspecify.annotations.Nullable;

/**
 * A run's events in one group that are past their retry window, by their ordinals in its seat. A
 * page of bits is cheapest when they are close, but takes 230 bytes for its first. So pages are
 * rationed, and an event without one goes in a list, for 8 bytes.
 */
final class Finished {
  private static final int FREE_PAGES = 16;
  private static final int EVENTS_PER_PAGE = 256;

  private final long run;
  private final Image image;
  private final Long2ObjectOpenHashMap<FinishedPage> pages = new Long2ObjectOpenHashMap<>();
  private final NavigableMap<Long, FinishedList> lists = new TreeMap<>();
  private long events;
  private long bytes;

  Finished(long run, Image image) {
    this.run = run;
    this.image = image;
  }

  long events() {
    return events;
  }

  long bytes() {
    return bytes;
  }

  boolean contains(long ordinal) {
    FinishedPage page = pages.get(FinishedPage.numberOf(ordinal));
    if (page != null && page.contains(ordinal)) {
      return true;
    }
    FinishedList list = listOf(ordinal);
    return list != null && list.contains(ordinal);
  }

  /** The ordinal must be new. */
  void add(long ordinal) {
    FinishedPage page = pages.get(FinishedPage.numberOf(ordinal));
    if (page == null && pages.size() < FREE_PAGES + events / EVENTS_PER_PAGE) {
      page = put(new FinishedPage(run, FinishedPage.numberOf(ordinal)));
    }
    if (page == null) {
      addToList(ordinal);
    } else {
      image.touch(page);
      bytes -= page.bytes();
      page.add(ordinal);
      bytes += page.bytes();
    }
    events++;
  }

  private void addToList(long ordinal) {
    FinishedList found = listOf(ordinal);
    FinishedList list =
        found != null ? found : put(new FinishedList(run, Long.MIN_VALUE, new long[0]));
    image.touch(list);
    bytes -= list.bytes();
    list.add(ordinal);
    if (list.full()) {
      FinishedList upper = list.split();
      events -= upper.size();
      image.touch(put(upper));
    }
    bytes += list.bytes();
  }

  private @Nullable FinishedList listOf(long ordinal) {
    Map.Entry<Long, FinishedList> entry = lists.isEmpty() ? null : lists.floorEntry(ordinal);
    return entry == null ? null : entry.getValue();
  }

  /** Reads a page or a list, in place of any earlier copy. */
  Item read(ItemKind kind, ByteBuf in) {
    return kind == ItemKind.FINISHED
        ? put(FinishedPage.read(run, in))
        : put(FinishedList.read(run, in));
  }

  private FinishedPage put(FinishedPage page) {
    FinishedPage old = pages.put(page.number, page);
    if (old != null) {
      drop(old, old.size(), old.bytes());
    }
    events += page.size();
    bytes += page.bytes();
    return page;
  }

  private FinishedList put(FinishedList list) {
    FinishedList old = lists.put(list.from, list);
    if (old != null) {
      drop(old, old.size(), old.bytes());
    }
    events += list.size();
    bytes += list.bytes();
    return list;
  }

  private void drop(Item item, long itsEvents, long itsBytes) {
    image.remove(item);
    events -= itsEvents;
    bytes -= itsBytes;
  }

  Stream<Item> items() {
    return Stream.concat(pages.values().stream(), lists.values().stream());
  }

  void clear() {
    items().forEach(image::remove);
    pages.clear();
    pages.trim();
    lists.clear();
    events = 0;
    bytes = 0;
  }
}
