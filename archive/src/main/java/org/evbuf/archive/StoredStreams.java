package org.evbuf.archive;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Grant;
import org.roaringbitmap.longlong.Roaring64Bitmap;

/**
 * The streams in which this archiver has stored events that are still in the buffer. Such an event
 * comes back for as long as another of its streams fails. Any thread may call it.
 */
final class StoredStreams {
  private final Map<Batch.Key, Roaring64Bitmap> events = new HashMap<>();

  synchronized void add(Batch.Key stream, long event) {
    events.computeIfAbsent(stream, first -> new Roaring64Bitmap()).addLong(event);
  }

  /** The event's streams that have yet to get it. */
  synchronized List<Batch.Key> lacking(Grant grant) {
    return Batch.Key.allOf(grant).stream()
        .filter(key -> !events.containsKey(key) || !events.get(key).contains(grant.event()))
        .toList();
  }

  synchronized void forget(Grant grant) {
    for (Batch.Key key : Batch.Key.allOf(grant)) {
      events.computeIfPresent(
          key,
          (same, stored) -> {
            stored.removeLong(grant.event());
            return stored.isEmpty() ? null : stored;
          });
    }
  }
}
