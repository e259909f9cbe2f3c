package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/**
 * Events past their retry window whose numbers are too far apart for a bitmap: their ordinals in
 * order, from {@link #from} up to the next list's.
 */
final class FinishedList extends FinishedBlock {
  private static final int MAX_SIZE = 256;
  private static final int GROWTH = 16;
  private static final int OVERHEAD_BYTES = 128;

  final long share;
  final long from;
  private long[] ordinals;
  private int size;

  FinishedList(long share, long from, long[] ordinals) {
    this.share = share;
    this.from = from;
    this.ordinals = ordinals;
    size = ordinals.length;
  }

  @Override
  long first() {
    return ordinals[0];
  }

  @Override
  long last() {
    return ordinals[size - 1];
  }

  long get(int at) {
    return ordinals[at];
  }

  @Override
  long size() {
    return size;
  }

  @Override
  long sizeBetween(long low, long high) {
    int start = Arrays.binarySearch(ordinals, 0, size, low);
    int to = Arrays.binarySearch(ordinals, 0, size, high);
    return (to < 0 ? -1L - to : to + 1L) - (start < 0 ? -1L - start : start);
  }

  @Override
  long above(long ordinal) {
    return ordinals[Math.abs(Arrays.binarySearch(ordinals, 0, size, ordinal) + 1)];
  }

  boolean full() {
    return size == MAX_SIZE;
  }

  @Override
  long bytes() {
    return OVERHEAD_BYTES + (long) Long.BYTES * ordinals.length;
  }

  boolean contains(long ordinal) {
    return Arrays.binarySearch(ordinals, 0, size, ordinal) >= 0;
  }

  void add(long ordinal) {
    int at = -1 - Arrays.binarySearch(ordinals, 0, size, ordinal);
    if (size == ordinals.length) {
      ordinals = Arrays.copyOf(ordinals, size + GROWTH);
    }
    System.arraycopy(ordinals, at, ordinals, at + 1, size++ - at);
    ordinals[at] = ordinal;
  }

  /** Gives up its upper half, as a new list. */
  FinishedList split() {
    long[] upper = Arrays.copyOfRange(ordinals, size / 2, size);
    size /= 2;
    ordinals = Arrays.copyOf(ordinals, size);
    return new FinishedList(share, upper[0], upper);
  }

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.FINISHED_LIST.ordinal())
        .writeLong(share)
        .writeLong(from)
        .writeShort(size);
    for (int i = 0; i < size; i++) {
      out.writeLong(ordinals[i]);
    }
  }

  /** Reads what {@link #write} wrote after the kind and the share. */
  static FinishedList read(long share, ByteBuf in) {
    long from = in.readLong();
    long[] ordinals = new long[in.readUnsignedShort()];
    Arrays.setAll(ordinals, i -> in.readLong());
    return new FinishedList(share, from, ordinals);
  }
}
