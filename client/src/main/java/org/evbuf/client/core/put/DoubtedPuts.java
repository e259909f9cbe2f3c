package org.evbuf.client.core.put;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The latest large puts that ended in doubt. On a slow link they are saved after their deadlines,
 * and repeats that carried their values again would make every later put as late.
 */
final class DoubtedPuts {
  private static final int MAX_PUTS = 1024;

  private record Key(long run, long event, int subdetector) {
    Key(PendingPut put) {
      this(put.run, put.event, put.subdetector);
    }
  }

  private final Set<Key> oldestFirst = new LinkedHashSet<>();

  void add(PendingPut put) {
    if (isLarge(put) && oldestFirst.add(new Key(put)) && oldestFirst.size() > MAX_PUTS) {
      oldestFirst.remove(oldestFirst.iterator().next());
    }
  }

  /** Returns whether this put repeats one, which is then forgotten. */
  boolean take(PendingPut put) {
    return isLarge(put) && oldestFirst.remove(new Key(put));
  }

  /** Such a put has a batch to itself. */
  private static boolean isLarge(PendingPut put) {
    return put.length >= PutBatch.FULL_BYTES;
  }
}
