package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.WrappedByteBuf;
import org.evbuf.server.support.EarlyFingerprints;

/**
 * Bytes that passed their check as they arrived, which so need not be repeated. Their slices and
 * copies are plain buffers again, and so are bytes that failed: whoever uses those checks them.
 */
public final class CheckedBytes {
  private CheckedBytes() {}

  /** A put's values, each of which matches the hash in its row. */
  public static final class Values extends WrappedByteBuf {
    public final EarlyFingerprints fingerprints;
    private final int crc;

    public Values(ByteBuf values, EarlyFingerprints fingerprints) {
      this(values, fingerprints, crcOf(values));
    }

    private Values(ByteBuf values, EarlyFingerprints fingerprints, int crc) {
      super(values);
      this.fingerprints = fingerprints;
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
    return values instanceof Values checked
        ? new Values(into, checked.fingerprints, checked.crc)
        : into;
  }

  static int crcOf(ByteBuf values) {
    return values instanceof Values checked
        ? checked.crc
        : Checksums.of(values, values.readerIndex(), values.readableBytes());
  }
}
