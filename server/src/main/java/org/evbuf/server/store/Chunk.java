package org.evbuf.server.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Items that were written together, or that wait to be written. An item is in one at a time. */
final class Chunk {
  final int number;

  /** Null where an item has changed or gone, so that old copies take no heap. */
  final List<@Nullable Item> items = new ArrayList<>();

  /** Empty until it is written. One that fills a whole segment goes on in the next. */
  List<Extent> extents = List.of();

  int current;

  /** How many of those are not {@link Item#touchedBeforeChanges}. */
  int eager;

  /** The bytes of all its copies, and of those that are current. */
  long bytes;

  long currentBytes;

  Chunk(int number) {
    this.number = number;
  }

  boolean holds(Item item) {
    return item.chunk == number;
  }

  boolean sparse() {
    return currentBytes * 3 < bytes;
  }

  void add(Item item, int savedBytes) {
    item.savedBytes = savedBytes;
    bytes += savedBytes;
    currentBytes += savedBytes;
    item.chunk = number;
    item.placeInChunk = items.size();
    items.add(item);
    current++;
    eager += item.touchedBeforeChanges() ? 0 : 1;
  }

  void remove(Item item) {
    items.set(item.placeInChunk, null);
    current--;
    eager -= item.touchedBeforeChanges() ? 0 : 1;
    currentBytes -= item.savedBytes;
    item.chunk = 0;
  }
}
