package org.evbuf.server.store;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.BitSet;
import java.util.Collection;

/**
 * Items as they were at one instant, written a slice at a time while the state goes on changing. An
 * item that it still owes is written just before it changes. Only those that are {@link
 * Item#touchedBeforeChanges} can be owed.
 */
abstract class Image {
  private static final class Owed {
    final Chunk chunk;
    final BitSet places = new BitSet();
    int next;

    Owed(Chunk chunk) {
      this.chunk = chunk;
      places.set(0, chunk.items.size());
    }
  }

  /** By the number of the chunk. */
  private final Int2ObjectLinkedOpenHashMap<Owed> owed = new Int2ObjectLinkedOpenHashMap<>();

  /** It owes what the chunks hold now. */
  Image(Collection<Chunk> chunks) {
    chunks.forEach(chunk -> owed.put(chunk.number, new Owed(chunk)));
  }

  /** Returns how much it wrote. */
  abstract int writeItem(Item item);

  final boolean owesAny() {
    return !owed.isEmpty();
  }

  /** Writes until it owes nothing or has written about this much, and returns how much it wrote. */
  final long writeOwed(long maxBytes) {
    long bytes = 0;
    while (owesAny() && bytes < maxBytes) {
      Owed first = owed.get(owed.firstIntKey());
      for (; first.next < first.places.length() && bytes < maxBytes; first.next++) {
        Item item = first.chunk.items.get(first.next);
        bytes += item != null && take(first, item) ? writeItem(item) : 0;
      }
      if (first.next >= first.places.length()) {
        owed.removeFirst();
      }
    }
    return bytes;
  }

  /** Call it before the item changes or leaves its chunk. Returns whether it was owed. */
  final boolean writeIfOwed(Item item) {
    Owed ofChunk = owed.get(item.chunk);
    if (ofChunk == null || !take(ofChunk, item)) {
      return false;
    }
    writeItem(item);
    return true;
  }

  private static boolean take(Owed from, Item item) {
    boolean wasOwed = from.places.get(item.placeInChunk) && item.touchedBeforeChanges();
    from.places.clear(item.placeInChunk);
    return wasOwed;
  }
}
