package org.evbuf.client.core.put;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Digests;
import org.jspecify.annotations.Nullable;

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

  /**
   * @param label that of the sends in doubt
   * @param sha256 shows whether a later put has the same value, and so may go by that label
   * @param comparisons how many must be answered before it is sent again
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Doubt(long label, byte[] sha256, int comparisons) {}

  /** Oldest first. A count outlasts its call, as one deadline may have no time for them all. */
  private final Map<Key, Doubt> doubts = new LinkedHashMap<>();

  /** Call it before the put is answered, after which its value may change. */
  void add(PendingPut put, long label, int comparisons) {
    if (put.value != null && isLarge(put) && comparisons > 0) {
      doubts.put(new Key(put), new Doubt(label, Digests.hash(put.value), comparisons));
    }
    if (doubts.size() > MAX_PUTS) {
      doubts.remove(doubts.keySet().iterator().next());
    }
  }

  /** Returns the doubt that this put repeats, if any, and forgets it. */
  @Nullable Doubt take(PendingPut put) {
    Doubt doubt = isLarge(put) ? doubts.remove(new Key(put)) : null;
    return doubt != null
            && Arrays.equals(doubt.sha256, Digests.hash(Objects.requireNonNull(put.value)))
        ? doubt
        : null;
  }

  /** Whoever could guess one could give it to another value. */
  static long newLabel(PendingPut put) {
    return isLarge(put) ? ByteBuffer.wrap(Digests.random()).getLong() : Request.Put.NO_LABEL;
  }

  /** Such a put has a batch to itself. */
  private static boolean isLarge(PendingPut put) {
    return put.length >= PutBatch.FULL_BYTES;
  }
}
