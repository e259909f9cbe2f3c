package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.evbuf.protocol.Limits;
import org.evbuf.server.store.Gatherer;
import org.evbuf.server.store.Reader;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * A replica's copies that have failed a read. Their payloads count as lacking, but the error may
 * pass, and they may be the last. So each keeps its place until a good copy has replaced it.
 */
public final class DamagedCopies {
  private static final int MAX_BATCH_EVENTS = 1024;

  private record Copy(Event event, int subdetector, long position) {}

  private final Payloads payloads;
  private final Segments segments;

  /** In the order in which to read them again. One that is mended is dropped in its turn. */
  private final Set<Event> events = new LinkedHashSet<>();

  /** Of the first event. */
  private int nextSubdetector;

  private long bytes;

  DamagedCopies(Payloads payloads, Segments segments) {
    this.payloads = payloads;
    this.segments = segments;
  }

  public long bytes() {
    return bytes;
  }

  void retain(Event event, int subdetector) {
    segments.pin(event.damagedPosition(subdetector), event.length(subdetector));
    bytes += event.length(subdetector);
    events.add(event);
  }

  void release(Event event, int subdetector) {
    segments.unpin(event.damagedPosition(subdetector), event.length(subdetector));
    bytes -= event.length(subdetector);
    if (bytes == 0) {
      events.clear();
      nextSubdetector = 0;
    }
  }

  Iterable<Event> events() {
    return events;
  }

  /** Takes them all for intact, for a check of a stopped node that reads every copy anyway. */
  public void trustAll() {
    for (Event event : List.copyOf(events)) {
      for (int subdetector = 0; subdetector < event.subdetectors; subdetector++) {
        if (event.hasDamaged(subdetector)) {
          payloads.move(event, subdetector, event.damagedPosition(subdetector));
        }
      }
    }
  }

  /** Those whose turn it is to be read again. */
  public Batch next(int maxBytes) {
    Batch batch = new Batch();
    for (int left = Math.min(events.size(), MAX_BATCH_EVENTS); left > 0; left--) {
      Event event = events.iterator().next();
      for (; nextSubdetector < event.subdetectors; nextSubdetector++) {
        if (event.hasDamaged(nextSubdetector) && !batch.add(event, nextSubdetector, maxBytes)) {
          return batch;
        }
      }
      nextSubdetector = 0;
      events.remove(event);
      if (IntStream.range(0, event.subdetectors).anyMatch(event::hasDamaged)) {
        events.add(event);
      }
    }
    return batch;
  }

  /** Damaged copies that are read together. */
  public final class Batch {
    private final List<Copy> copies = new ArrayList<>();
    private final LongArrayList positions = new LongArrayList();
    private final IntArrayList lengths = new IntArrayList();
    private long bytes;

    private boolean add(Event event, int subdetector, int maxBytes) {
      if (bytes >= maxBytes || copies.size() == Limits.MAX_BATCH_FRAGMENTS) {
        return false;
      }
      copies.add(new Copy(event, subdetector, event.damagedPosition(subdetector)));
      positions.add(event.damagedPosition(subdetector));
      lengths.add(event.length(subdetector));
      bytes += event.length(subdetector);
      return true;
    }

    public void read(Gatherer disk, Reader.Sink sink) {
      disk.gather(positions, lengths, sink);
    }

    /**
     * Takes back those that have read right, and returns how many.
     *
     * @param store where to copy them, away from blocks that have failed once; null if it has no
     *     room, and they are to stay
     */
    public int restore(ByteBuf values, @Nullable Store store) {
      int restored = 0;
      for (int i = 0, at = 0; i < copies.size(); at += lengths.getInt(i++)) {
        Copy copy = copies.get(i);
        if (!payloads.ended()
            && copy.event.damagedPosition(copy.subdetector) == copy.position
            && payloads.matches(copy.event, copy.subdetector, values, at)) {
          payloads.takeIfLacking(copy.event, copy.subdetector, copy.position);
          if (store != null) {
            payloads.rewrite(copy.event, copy.subdetector, store, values, at);
          }
          restored++;
        }
      }
      return restored;
    }
  }
}
