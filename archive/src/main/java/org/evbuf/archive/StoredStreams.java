package org.evbuf.archive;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.evbuf.protocol.Grant;

/**
 * The streams in which this archiver has stored events that are still in the buffer. Such an event
 * comes back for as long as another of its streams fails. Any thread may call it.
 */
final class StoredStreams {
  /** They take an eighth of the heap at most. To forget one only costs a repeat. */
  private static final long MOST_COPIES = Runtime.getRuntime().maxMemory() / 8 / 100;

  private record Copy(Batch.Key stream, long event) {}

  /** Numbers alone prove nothing, as after a salvage they may name another event. */
  private final Map<Copy, Long> hashes = new LinkedHashMap<>();

  /** For an event that has just been written. */
  void add(Batch.Key stream, Event event) throws IOException {
    long hash = event.contentHash();
    synchronized (this) {
      hashes.put(new Copy(stream, event.grant().event()), hash);
      if (hashes.size() > MOST_COPIES) {
        hashes.remove(hashes.keySet().iterator().next());
      }
    }
  }

  /** Whether the stream has these very bytes. It may have to read a very large event. */
  boolean has(Batch.Key stream, Event event) throws IOException {
    Long stored;
    synchronized (this) {
      stored = hashes.get(new Copy(stream, event.grant().event()));
    }
    return stored != null && stored == event.contentHash();
  }

  synchronized void forget(Grant grant) {
    hashes.remove(new Copy(Batch.Key.ofDamaged(grant), grant.event()));
    Batch.Key.allOf(grant).forEach(stream -> hashes.remove(new Copy(stream, grant.event())));
  }
}
