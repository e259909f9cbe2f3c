package org.evbuf.server.replica;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** A set of events. Neighbours share a word of bits, so it stays small and makes no garbage. */
final class EventKeys {
  private static final int WORD_BITS = 6;

  private final Long2ObjectOpenHashMap<Long2LongOpenHashMap> wordsByRun =
      new Long2ObjectOpenHashMap<>(2);

  /** Returns whether it is new. */
  boolean add(long run, long event) {
    if (contains(run, event)) {
      return false;
    }
    wordsByRun
        .computeIfAbsent(run, first -> new Long2LongOpenHashMap(2))
        .addTo(event >>> WORD_BITS, 1L << event);
    return true;
  }

  boolean contains(long run, long event) {
    Long2LongOpenHashMap words = wordsByRun.get(run);
    return words != null && (words.get(event >>> WORD_BITS) & (1L << event)) != 0;
  }

  /** It must be there. */
  void remove(long run, long event) {
    Long2LongOpenHashMap words = wordsByRun.get(run);
    long bit = 1L << event;
    if (words.addTo(event >>> WORD_BITS, -bit) == bit) {
      words.remove(event >>> WORD_BITS);
      if (words.isEmpty()) {
        wordsByRun.remove(run);
      }
    }
  }

  void clear() {
    wordsByRun.clear();
  }
}
