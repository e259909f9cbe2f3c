package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;

/** One bit for each event past its retry window, for a million of a group's event numbers. */
final class FinishedPage extends FinishedBlock {
  private static final int BITS = 20;
  private static final int OVERHEAD_BYTES = 160;

  /** The bitmap's own estimate leaves out its objects, which is most of it if events are sparse. */
  private static final int CONTAINER_BYTES = 56;

  final long share;
  final long number;
  private final RoaringBitmap ordinals = new RoaringBitmap();

  FinishedPage(long share, long number) {
    this.share = share;
    this.number = number;
  }

  static long numberOf(long ordinal) {
    return ordinal >>> BITS;
  }

  void add(long ordinal) {
    ordinals.add(bitOf(ordinal));
  }

  boolean contains(long ordinal) {
    return ordinals.contains(bitOf(ordinal));
  }

  @Override
  long first() {
    return number << BITS | ordinals.first();
  }

  @Override
  long last() {
    return number << BITS | ordinals.last();
  }

  @Override
  long size() {
    return ordinals.getLongCardinality();
  }

  @Override
  long sizeBetween(long low, long high) {
    long from = Math.max(low, number << BITS);
    long to = Math.min(high, number << BITS | bitOf(-1));
    return from > to ? 0 : ordinals.rangeCardinality(bitOf(from), bitOf(to) + 1L);
  }

  @Override
  long above(long ordinal) {
    return numberOf(ordinal) == number
        ? number << BITS | ordinals.nextValue(bitOf(ordinal) + 1)
        : first();
  }

  @Override
  long bytes() {
    return OVERHEAD_BYTES
        + (long) CONTAINER_BYTES * ordinals.getContainerCount()
        + ordinals.getLongSizeInBytes();
  }

  private static int bitOf(long ordinal) {
    return (int) ordinal & ((1 << BITS) - 1);
  }

  @Override
  public void write(ByteBuf out) {
    ByteBuffer bytes = ByteBuffer.allocate(ordinals.serializedSizeInBytes());
    ordinals.serialize(bytes);
    out.writeByte(ItemKind.FINISHED.ordinal()).writeLong(share).writeLong(number);
    out.writeInt(bytes.capacity()).writeBytes(bytes.array());
  }

  /** Reads what {@link #write} wrote after the kind and the share. */
  static FinishedPage read(long share, ByteBuf in) {
    FinishedPage page = new FinishedPage(share, in.readLong());
    try {
      page.ordinals.deserialize(in.readSlice(in.readInt()).nioBuffer());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return page;
  }
}
