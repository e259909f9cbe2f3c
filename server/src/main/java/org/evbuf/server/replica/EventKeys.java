package org.evbuf.server.replica;

import static org.evbuf.server.events.Queries.wordOf;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** A set of events. Neighbours share a word of bits, so it stays small and makes no garbage. */
final class EventKeys {

  private final Long2ObjectOpenHashMap<Long2LongOpenHashMap> wordsByRun =
      new Long2ObjectOpenHashMap<>(2);

  private long lastRun;
  private long lastKey;
  private long lastWord;

  static boolean shareWord(long event, long other) {
    return wordOf(event) == wordOf(other);
  }

  /** Returns whether it is new. */
  boolean add(long run, long event) {
    if (contains(run, event)) {
      return false;
    }
    wordsByRun
        .computeIfAbsent(run, first -> new Long2LongOpenHashMap(2))
        .addTo(wordOf(event), 1L << event);
    lastWord |= 1L << event;
    return true;
  }

  boolean contains(long run, long event) {
    return (around(run, event) & (1L << event)) != 0;
  }

  /** The word with the event's bit, as in {@link org.evbuf.server.events.Queries#begunAround}. */
  long around(long run, long event) {
    if (run != lastRun || wordOf(event) != lastKey) {
      Long2LongOpenHashMap words = wordsByRun.get(run);
      lastRun = run;
      lastKey = wordOf(event);
      lastWord = words == null ? 0 : words.get(lastKey);
    }
    return lastWord;
  }

  /** It must be there. */
  void remove(long run, long event) {
    Long2LongOpenHashMap words = wordsByRun.get(run);
    long bit = 1L << event;
    lastWord = around(run, event) & ~bit;
    if (words.addTo(wordOf(event), -bit) == bit) {
      words.remove(wordOf(event));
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
    lastWord = 0;
  }
}
