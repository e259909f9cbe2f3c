package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.server.store.Gatherer;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/** Fragments chosen at one instant, to be read from memory or disk. */
public final class FragmentSet {
  private final Payloads payloads;
  private final List<Event> events;
  private final IntArrayList subdetectors;
  private final LongArrayList positions;
  private final IntArrayList lengths;

  /** An event that is deleted during the read has them no more. */
  private final LongArrayList hashes;

  private long bytes;
  private boolean lacking;
  private boolean more;

  FragmentSet(Payloads payloads) {
    this(payloads, 0);
  }

  FragmentSet(Payloads payloads, int expectedCount) {
    this.payloads = payloads;
    events = new ArrayList<>(expectedCount);
    subdetectors = new IntArrayList(expectedCount);
    positions = new LongArrayList(expectedCount);
    lengths = new IntArrayList(expectedCount);
    hashes = new LongArrayList(expectedCount);
  }

  public int count() {
    return events.size();
  }

  public long bytes() {
    return bytes;
  }

  /** Whether a fragment was turned away for want of room. */
  public boolean more() {
    return more;
  }

  /** Adds a fragment, unless it isn't the first and the set is full. */
  boolean add(Event event, int subdetector, long maxBytes) {
    int length = event.length(subdetector);
    if (count() > 0 && (bytes + length > maxBytes || count() == Limits.MAX_BATCH_FRAGMENTS)) {
      more = true;
      return false;
    }
    events.add(event);
    subdetectors.add(subdetector);
    positions.add(event.position(subdetector));
    lengths.add(length);
    hashes.add(event.hash(subdetector));
    bytes += length;
    lacking |= event.lacks(subdetector);
    return true;
  }

  /**
   * Reads the values, which last only for the call. Gives null if one is damaged, or lacking and
   * not cached: it will be fetched from a peer. Call this in the turn in which the set was made.
   */
  public void read(Gatherer reader, Consumer<@Nullable Fragments> then) {
    if (lacking) {
      readWithCache(reader, then);
      return;
    }
    reader.gather(
        positions,
        lengths,
        (values, fromDisk) ->
            then.accept(!fromDisk || intact(values) ? new Fragments(table(), values) : null));
  }

  /** Whether a read of it has failed for more than a fetch that is under way. */
  public boolean hasLostPayload() {
    return IntStream.range(0, count())
        .anyMatch(i -> payloads.seemsLost(events.get(i), subdetectors.getInt(i)));
  }

  private void readWithCache(Gatherer reader, Consumer<@Nullable Fragments> then) {
    byte[][] cached = new byte[count()][];
    IntArrayList storedLengths = new IntArrayList(lengths);
    List<PayloadCache.Key> missed = new ArrayList<>();
    for (int i = 0; i < count(); i++) {
      if (events.get(i).lacks(subdetectors.getInt(i))) {
        storedLengths.set(i, 0);
        cached[i] = payloads.cache.get(events.get(i), subdetectors.getInt(i));
        if (cached[i] == null) {
          missed.add(new PayloadCache.Key(events.get(i), subdetectors.getInt(i)));
        }
      }
    }
    if (!missed.isEmpty()) {
      payloads.misses.add(missed);
      then.accept(null);
      return;
    }
    reader.gather(
        positions,
        storedLengths,
        (stored, fromDisk) -> {
          ByteBuf values = Unpooled.buffer((int) bytes);
          for (int i = 0, at = 0; i < count(); at += storedLengths.getInt(i++)) {
            if (cached[i] == null) {
              values.writeBytes(stored, at, lengths.getInt(i));
            } else {
              values.writeBytes(cached[i]);
            }
          }
          then.accept(intact(values) ? new Fragments(table(), values) : null);
        });
  }

  /**
   * Copies values that were just read forward, for those fragments that haven't gone or moved
   * since.
   */
  public void rewrite(Fragments read, Store store) {
    for (int i = 0, at = 0; i < count(); at += lengths.getInt(i++)) {
      if (payloads.isAt(events.get(i), subdetectors.getInt(i), positions.getLong(i))) {
        CoverageMark.SURVIVOR_COPIED.reached();
        payloads.rewrite(events.get(i), subdetectors.getInt(i), store, read.values(), at);
      }
    }
  }

  /** Checks the values of a stopped node, and counts the damaged ones. */
  public void check(Recovery disk) {
    ByteBuf values = Unpooled.buffer();
    for (int i = 0; i < count(); i++) {
      values.writeBytes(disk.read(positions.getLong(i), lengths.getInt(i)));
    }
    intact(values);
  }

  private boolean intact(ByteBuf values) {
    FragmentHasher hasher = new FragmentHasher();
    boolean intact = true;
    for (int i = 0, at = 0; i < count(); at += lengths.getInt(i++)) {
      Event event = events.get(i);
      int subdetector = subdetectors.getInt(i);
      if (hasher.hash(values, at, lengths.getInt(i)) != hashes.getLong(i)) {
        intact = false;
        if (payloads.isAt(event, subdetector, positions.getLong(i))) {
          payloads.damaged(event, subdetector);
        }
      }
    }
    return intact;
  }

  private byte[] table() {
    byte[] table = new byte[count() * FragmentTable.ROW_BYTES];

    for (int i = 0; i < count(); i++) {
      FragmentTable.setRow(
          table,
          i,
          events.get(i).number,
          subdetectors.getInt(i),
          lengths.getInt(i),
          hashes.getLong(i));
    }
    return table;
  }
}
