package org.evbuf.server.admission;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Values by <em>bucket</em>: 64 consecutive event numbers, whatever the run's own range width. A
 * message asks for the same bucket with each of its fragments, so the last answer is kept.
 */
final class BucketMap<V> {
  /** So that a set of a bucket's events fits a {@code long}. */
  static final int EVENTS = Long.SIZE;

  private record Key(long run, long bucket) {
    static Key of(long run, long event) {
      return new Key(run, bucketOf(event));
    }
  }

  private final Map<Key, V> values = new LinkedHashMap<>();
  private @Nullable Key lastKey;
  private @Nullable V lastValue;

  static long bucketOf(long event) {
    return Math.floorDiv(event, EVENTS);
  }

  /** The event's place in its bucket. */
  static int offsetOf(long event) {
    return Math.floorMod(event, EVENTS);
  }

  @Nullable V get(long run, long event) {
    if (lastKey == null || lastKey.run != run || lastKey.bucket != bucketOf(event)) {
      lastKey = Key.of(run, event);
      lastValue = values.get(lastKey);
    }
    return lastValue;
  }

  /** The bucket becomes the newest. */
  void put(long run, long event, V value) {
    remove(run, event);
    values.put(Key.of(run, event), value);
  }

  void remove(long run, long event) {
    lastKey = null;
    values.remove(Key.of(run, event));
  }

  void removeOldestWhile(Predicate<V> test) {
    Iterator<V> oldestFirst = values.values().iterator();
    while (oldestFirst.hasNext() && test.test(oldestFirst.next())) {
      lastKey = null;
      oldestFirst.remove();
    }
  }

  int size() {
    return values.size();
  }
}
