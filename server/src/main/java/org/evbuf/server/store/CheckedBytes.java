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
    private final boolean kept;

    public Values(ByteBuf values, boolean kept) {
      this(values, crcOf(values), kept);
    }

    private Values(ByteBuf values, int crc, boolean kept) {
      super(values);
      this.crc = crc;
      this.kept = kept;
    }
  }

  /** {@link Frame}s end to end, whose heads and values all match their CRCs. */
  public static final class Frames extends WrappedByteBuf {
    private final boolean kept;

    public Frames(ByteBuf span, boolean kept) {
      super(span);
      this.kept = kept;
    }
  }

  /** Whether they are known to stay as they are for as long as they are retained. */
  static boolean areKept(ByteBuf bytes) {
    return bytes instanceof Values values
        ? values.kept
        : bytes instanceof Frames frames && frames.kept;
  }

  /** The same values and what is known of them, until the caller releases them. */
  public static ByteBuf keep(ByteBuf values, Store store) {
    if (areKept(values)) {
      return values.retain();
    }
    ByteBuf into = store.buffer(values.readableBytes());
    into.writeBytes(values, values.readerIndex(), values.readableBytes());
    return values instanceof Values checked ? new Values(into, checked.crc, false) : into;
  }

  static int crcOf(ByteBuf values) {
    return values instanceof Values checked
        ? checked.crc
        : Checksums.of(values, values.readerIndex(), values.readableBytes());
  }
}
