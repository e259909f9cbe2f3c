package org.evbuf.client.core.put;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The latest large puts that ended in doubt. On a slow link they are saved after their deadlines,
 * and repeats that carried their values again would make every later put as late.
 */
final class DoubtedPuts {
  /** The first may arrive just behind a send that the owner has yet to commit. */
  static final int COMPARISONS = 2;

  private static final int MAX_PUTS = 1024;

  private record Key(long run, long event, int subdetector) {
    Key(PendingPut put) {
      this(put.run, put.event, put.subdetector);
    }
  }

  /** Oldest first. A count outlasts its call, as one deadline may have no time for them all. */
  private final Map<Key, Integer> comparisonsDue = new LinkedHashMap<>();

  void add(PendingPut put, int comparisons) {
    if (isLarge(put) && comparisons > 0) {
      comparisonsDue.put(new Key(put), comparisons);
    }
    if (comparisonsDue.size() > MAX_PUTS) {
      comparisonsDue.remove(comparisonsDue.keySet().iterator().next());
    }
  }

  /** Returns how many comparisons must be answered before this put is sent, and forgets it. */
  int take(PendingPut put) {
    return isLarge(put) ? Objects.requireNonNullElse(comparisonsDue.remove(new Key(put)), 0) : 0;
  }

  /** Such a put has a batch to itself. */
  private static boolean isLarge(PendingPut put) {
    return put.length >= PutBatch.FULL_BYTES;
  }
}
