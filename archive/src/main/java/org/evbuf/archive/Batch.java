package org.evbuf.archive;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Runs;

/** The events of one file, each once and in order. */
final class Batch {
  /** Which events share a file. */
  record Key(long run, long runIdentity, String stream) {
    /**
     * For the rest of an event with {@link Damage}. Its own streams get it only whole, so that a
     * reader of those can take any copy of it.
     */
    static Key ofDamaged(Grant grant) {
      return of(grant, DAMAGED);
    }

    /** Whether the buffer knows the stream, so that a claim can pass over it. */
    boolean canBeShunned() {
      return !stream.equals(DAMAGED);
    }

    static Key of(Grant grant, String stream) {
      return new Key(grant.run(), grant.runIdentity(), stream);
    }

    static List<Key> allOf(Grant grant) {
      List<String> streams =
          grant.streams().isEmpty()
              ? List.of(Runs.nameOfNoStream(grant.quarantined()))
              : grant.streams();
      return streams.stream().map(stream -> of(grant, stream)).toList();
    }
  }

  static final String DAMAGED = "_damaged";

  private static final long PAGE_BYTES = 4 << 20;

  private final Key key;
  private final long dueMs;
  private final NavigableMap<Long, Event> events = new TreeMap<>(Long::compareUnsigned);
  private long weightBytes;

  Batch(Key key, long dueMs) {
    this.key = key;
    this.dueMs = dueMs;
  }

  /** An event that we claimed again, after losing its lease, replaces its earlier entry. */
  void add(Event event) {
    Event stale = events.put(event.grant().event(), event);
    weightBytes += event.weightBytes() - (stale == null ? 0 : stale.weightBytes());
  }

  Key key() {
    return key;
  }

  long dueMs() {
    return dueMs;
  }

  long weightBytes() {
    return weightBytes;
  }

  /** Of giants, what has been read so far. */
  long payloadBytes() {
    return events.values().stream().mapToLong(Event::payloadBytes).sum();
  }

  /** The heap that writing it takes. A giant is read meanwhile, a page at a time. */
  long heldBytes() {
    return weightBytes + (events.firstEntry().getValue().isGiant() ? PAGE_BYTES : 0);
  }

  List<Event> events() {
    return List.copyOf(events.values());
  }
}
