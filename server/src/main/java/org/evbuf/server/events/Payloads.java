package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Deque;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.server.store.Image;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.Rare;
import org.jspecify.annotations.Nullable;

/**
 * Where a replica's payloads are on its own disk, and which it lacks. None of this is replicated: a
 * payload may move, or be lost and fetched again, while the event stays the same.
 */
public final class Payloads {
  private final Segments segments;
  private final Image image;
  private final FragmentHasher hasher = new FragmentHasher();

  /** Events that may lack payloads, the newest first, since the oldest are about to be deleted. */
  private final Deque<Event> lacking = new ArrayDeque<>();

  private long storedBytes;
  private long lackingBytes;
  private long damagedFragments;
  private boolean released;

  Payloads(Segments segments, Image image) {
    this.segments = segments;
    this.image = image;
  }

  public long storedBytes() {
    return storedBytes;
  }

  public long lackingBytes() {
    return lackingBytes;
  }

  /** How many fragments were found damaged since the last call. */
  public long takeDamagedFragments() {
    long count = damagedFragments;
    damagedFragments = 0;
    return count;
  }

  /** Retains new payloads, which lie in one segment. */
  void retain(long position, int bytes) {
    segments.retain(position, bytes);
    storedBytes += bytes;
  }

  void retain(Event event) {
    if (retain(event, 0, event.subdetectors)) {
      lacking.addFirst(event);
    }
  }

  /** Returns whether any of these fragments is lacking. */
  private boolean retain(Event event, int from, int to) {
    long lackedBefore = lackingBytes;
    for (int subdetector = from; subdetector < to; subdetector++) {
      int length = Math.max(0, event.length(subdetector));
      long position = event.position(subdetector);
      if (position == Event.LACKING) {
        lackingBytes += length;
      } else if (length > 0) {
        retain(position, length);
      }
    }
    return lackingBytes > lackedBefore;
  }

  void release(Event event) {
    release(event, 0, event.subdetectors);
  }

  void release(Event event, int from, int to) {
    for (int subdetector = from; subdetector < to; subdetector++) {
      int length = Math.max(0, event.length(subdetector));
      long position = event.position(subdetector);
      if (position == Event.LACKING) {
        lackingBytes -= length;
      } else if (length > 0) {
        segments.release(position, length);
        storedBytes -= length;
      }
    }
    if (lackingBytes == 0) {
      lacking.clear();
    }
  }

  /** The whole state has been given up. Reads that are still under way must change nothing. */
  void end() {
    released = true;
  }

  boolean ended() {
    return released;
  }

  /** Whether the payload is still where a read found it. */
  boolean isAt(Event event, int subdetector, long position) {
    return !released && event.stores(subdetector) && event.position(subdetector) == position;
  }

  boolean matches(Event event, int subdetector, ByteBuf values, int index) {
    return hasher.hash(values, index, event.length(subdetector)) == event.hash(subdetector);
  }

  void damaged(Event event, int subdetector) {
    Rare.PAYLOAD_DAMAGED.reached();
    damagedFragments++;
    move(event, subdetector, Event.LACKING);
    lacking.addFirst(event);
  }

  /**
   * Gives the payload a new home. The old one stays intact until a checkpoint has recorded this.
   */
  void rewrite(Event event, int subdetector, Store store, ByteBuf values, int index) {
    int length = event.length(subdetector);
    long position = store.keep(values, index, length);
    move(event, subdetector, position);
    segments.release(position, length);
  }

  private void move(Event event, int subdetector, long position) {
    image.touch(event);
    release(event, subdetector, subdetector + 1);
    event.setPosition(subdetector, position);
    retain(event, subdetector, subdetector + 1);
  }

  /** Keys of one run, as rows of a fragment table. */
  public record Wanted(long run, byte[] table) {}

  /**
   * The next payloads to ask a peer for. Those that don't come are asked for again in their turn.
   */
  public @Nullable Wanted nextWanted(int maxBytes) {
    ByteBuf table = Unpooled.buffer();
    Run run = null;
    long bytes = 0;
    for (int left = lacking.size(); left > 0 && bytes < maxBytes; left--) {
      Event event = lacking.element();
      if (run != null && event.run != run) {
        break;
      }
      lacking.remove();
      long before = bytes;
      for (int subdetector = 0;
          subdetector < event.subdetectors && bytes < maxBytes;
          subdetector++) {
        if (event.lacks(subdetector)) {
          FragmentTable.addRow(
              table, event.number, subdetector, event.length(subdetector), event.hash(subdetector));
          bytes += event.length(subdetector) + FragmentTable.ROW_BYTES;
        }
      }
      if (bytes > before) {
        run = event.run;
        lacking.add(event);
      }
    }
    return run == null ? null : new Wanted(run.number, ByteBufUtil.getBytes(table));
  }

  /** Stores those of a peer's fragments that are lacking here, and returns their size. */
  long fill(Run run, Fragments fragments, Store store) {
    FragmentTable rows = fragments.rows();
    long before = lackingBytes;
    for (int row = 0, at = fragments.values().readerIndex();
        row < rows.count();
        at += rows.length(row++)) {
      Event event = run.events.get(rows.event(row));
      int subdetector = rows.subdetector(row);
      if (event != null
          && event.lacks(subdetector)
          && event.length(subdetector) == rows.length(row)
          && matches(event, subdetector, fragments.values(), at)) {
        Rare.PAYLOAD_FETCHED.reached();
        rewrite(event, subdetector, store, fragments.values(), at);
      }
    }

    return before - lackingBytes;
  }
}
