package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.stream.Stream;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.server.store.Item;

/**
 * How many events each of the group's latest marks and take-backs has changed, over all its sends.
 * They are replicated, so any owner can answer a call whose reply was lost.
 */
final class Receipts extends Item {
  private static final int HEAD_BYTES = 1 + Long.BYTES + Integer.BYTES;

  /** By the order's id, the oldest first. */
  private final Long2LongLinkedOpenHashMap counts = new Long2LongLinkedOpenHashMap(0);

  private long forgotten;

  void add(long orderId, long events) {
    counts.addTo(orderId, events);
    if (counts.size() > Limits.MAX_RECEIPTS) {
      counts.removeFirstLong();
      forgotten++;
    }
  }

  long written() {
    return forgotten + counts.size();
  }

  Reply.Receipt of(long orderId) {
    return new Reply.Receipt(counts.get(orderId), forgotten);
  }

  Stream<Item> items() {
    return counts.isEmpty() ? Stream.empty() : Stream.of(this);
  }

  long snapshotBytes() {
    return counts.isEmpty() ? 0 : HEAD_BYTES + 2L * Long.BYTES * counts.size();
  }

  long digest() {
    return 31 * forgotten + counts.hashCode();
  }

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.RECEIPTS.ordinal()).writeLong(forgotten).writeInt(counts.size());
    counts.forEach((orderId, events) -> out.writeLong(orderId).writeLong(events));
  }

  void read(ByteBuf in) {
    forgotten = in.readLong();
    counts.clear();
    for (int left = in.readInt(); left > 0; left--) {
      counts.put(in.readLong(), in.readLong());
    }
  }
}
