package org.evbuf.server.events;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.evbuf.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Payloads that an owner has fetched and has no room to store. It serves them from here, since only
 * their events' deletes can make room. They still count as lacking.
 */
final class PayloadCache {
  /** A few replies' worth. The oldest make way. */
  static final long MAX_BYTES = 4L * Limits.MAX_BATCH_BYTES;

  /** The heap of a key, its place in the map and its array's header. */
  private static final int ENTRY_BYTES = 96;

  record Key(Event event, int subdetector) {}

  private final Map<Key, byte[]> values = new LinkedHashMap<>();
  private long bytes;

  byte @Nullable [] get(Event event, int subdetector) {
    return values.isEmpty() ? null : values.get(new Key(event, subdetector));
  }

  long heapBytes() {
    return bytes + (long) ENTRY_BYTES * values.size();
  }

  void put(Event event, int subdetector, byte[] value) {
    remove(event, subdetector);
    values.put(new Key(event, subdetector), value);
    bytes += value.length;
    for (Iterator<byte[]> oldest = values.values().iterator();
        heapBytes() > MAX_BYTES;
        oldest.remove()) {
      bytes -= oldest.next().length;
    }
  }

  void remove(Event event, int subdetector) {
    byte[] removed = values.isEmpty() ? null : values.remove(new Key(event, subdetector));
    bytes -= removed == null ? 0 : removed.length;
  }

  void clear() {
    values.clear();
    bytes = 0;
  }
}
