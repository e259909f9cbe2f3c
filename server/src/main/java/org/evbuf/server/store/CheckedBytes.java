package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.WrappedByteBuf;

/**
 * Bytes that passed their check as they arrived, which so need not be repeated. Their slices and
 * copies are plain buffers again, and so are bytes that failed: whoever uses those checks them.
 */
public final class CheckedBytes {
  private CheckedBytes() {}

  /** A put's values, each of which matches the hash in its row. */
  public static final class Values extends WrappedByteBuf {
    private final int crc;

    public Values(ByteBuf values) {
      this(values, crcOf(values));
    }

    private Values(ByteBuf values, int crc) {
      super(values);
      this.crc = crc;
    }
  }

  /** {@link Frame}s end to end, whose heads and values all match their CRCs. */
  public static final class Frames extends WrappedByteBuf {
    public Frames(ByteBuf span) {
      super(span);
    }
  }

  /** Copies values into an empty buffer, and keeps what is known of them. */
  public static ByteBuf copy(ByteBuf values, ByteBuf into) {
    into.writeBytes(values, values.readerIndex(), values.readableBytes());
    return values instanceof Values checked ? new Values(into, checked.crc) : into;
  }

  static int crcOf(ByteBuf values) {
    return values instanceof Values checked
        ? checked.crc
        : Checksums.of(values, values.readerIndex(), values.readableBytes());
  }
}
