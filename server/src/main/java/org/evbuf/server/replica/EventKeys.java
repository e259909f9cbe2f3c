package org.evbuf.server.replica;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** A set of events. Neighbours share a word of bits, so it stays small and makes no garbage. */
final class EventKeys {
  private static final int WORD_BITS = 6;
  private static final long NO_KEY = -1;

  private final Long2ObjectOpenHashMap<Long2LongOpenHashMap> wordsByRun =
      new Long2ObjectOpenHashMap<>(2);

  private long lastRun;
  private long lastKey = NO_KEY;
  private long lastWord;

  static boolean shareWord(long event, long other) {
    return (event ^ other) >>> WORD_BITS == 0;
  }

  /** Returns whether it is new. */
  boolean add(long run, long event) {
    if (contains(run, event)) {
      return false;
    }
    wordsByRun
        .computeIfAbsent(run, first -> new Long2LongOpenHashMap(2))
        .addTo(event >>> WORD_BITS, 1L << event);
    lastKey = NO_KEY;
    return true;
  }

  boolean contains(long run, long event) {
    return (around(run, event) & (1L << event)) != 0;
  }

  /** The word with the event's bit, as in {@link org.evbuf.server.events.Queries#begunAround}. */
  long around(long run, long event) {
    if (run != lastRun || event >>> WORD_BITS != lastKey) {
      Long2LongOpenHashMap words = wordsByRun.get(run);
      lastRun = run;
      lastKey = event >>> WORD_BITS;
      lastWord = words == null ? 0 : words.get(lastKey);
    }
    return lastWord;
  }

  /** It must be there. */
  void remove(long run, long event) {
    Long2LongOpenHashMap words = wordsByRun.get(run);
    long bit = 1L << event;
    lastKey = NO_KEY;
    if (words.addTo(event >>> WORD_BITS, -bit) == bit) {
      words.remove(event >>> WORD_BITS);
      if (words.isEmpty()) {
        wordsByRun.remove(run);
      }
    }
  }

  boolean isEmpty() {
    return wordsByRun.isEmpty();
  }

  void clear() {
    wordsByRun.clear();
    lastKey = NO_KEY;
  }
}
