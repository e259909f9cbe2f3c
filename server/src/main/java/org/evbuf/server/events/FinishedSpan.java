package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;

/** Ordinals at which no event may begin. Which of their events ever came is forgotten. */
final class FinishedSpan extends FinishedBlock {
  private static final int BYTES = 112;

  private final long share;
  private final long first;
  private final long last;

  FinishedSpan(long share, long first, long last) {
    this.share = share;
    this.first = first;
    this.last = last;
  }

  @Override
  long first() {
    return first;
  }

  @Override
  long last() {
    return last;
  }

  @Override
  long size() {
    return 0;
  }

  @Override
  long sizeBetween(long low, long high) {
    return 0;
  }

  @Override
  long above(long ordinal) {
    return Math.max(first, ordinal + 1);
  }

  @Override
  long bytes() {
    return BYTES;
  }

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.FINISHED_SPAN.ordinal())
        .writeLong(share)
        .writeLong(first)
        .writeLong(last);
  }

  /** Reads what {@link #write} wrote after the kind and the share. */
  static FinishedSpan read(long share, ByteBuf in) {
    return new FinishedSpan(share, in.readLong(), in.readLong());
  }
}
