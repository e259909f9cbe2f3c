package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.evbuf.protocol.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * One record of the log. An entry's bytes are the same on every replica and on the wire, so they
 * are encoded and checksummed once, by the owner.
 *
 * <pre>
 * head CRC u32 | head length u32 | values length u32 | values CRC u32 | head | values
 * </pre>
 *
 * The head's CRC covers everything between it and the values, so damaged values leave the head
 * usable.
 */
public record Frame(ByteBuf bytes) {
  public static final int HEADER_BYTES = 16;

  /** The record at {@code index}, if its head is intact and all of it lies before {@code end}. */
  public static @Nullable Frame at(ByteBuf buffer, int index, int end) {
    if (end - index < HEADER_BYTES) {
      return null;
    }
    long headBytes = buffer.getUnsignedInt(index + 4);
    long length = HEADER_BYTES + headBytes + buffer.getUnsignedInt(index + 8);
    if (length > end - index
        || buffer.getInt(index)
            != Checksums.of(buffer, index + 4, HEADER_BYTES - 4 + (int) headBytes)) {
      return null;
    }
    return new Frame(buffer.slice(index, (int) length));
  }

  /** Fills {@code into}, which has exactly the record's size. */
  static <T> Frame write(ByteBuf into, Codec<T> codec, T head, ByteBuf values) {
    codec.write(into.setIndex(0, HEADER_BYTES), head);
    int valuesOffset = into.writerIndex();
    int valueBytes = values.readableBytes();
    into.writeBytes(values, values.readerIndex(), valueBytes);
    into.setInt(4, valuesOffset - HEADER_BYTES).setInt(8, valueBytes);
    into.setInt(12, Checksums.of(into, valuesOffset, valueBytes));
    return new Frame(into.setInt(0, Checksums.of(into, 4, valuesOffset - 4)));
  }

  /** A record without values, in a buffer of its own. */
  public static <T> Frame of(Codec<T> codec, T head) {
    return write(
        Unpooled.buffer(HEADER_BYTES + codec.size(head)), codec, head, Unpooled.EMPTY_BUFFER);
  }

  /** The head of the record that these bytes begin, if it is intact. Its values may be cut off. */
  public static <T> @Nullable T headOf(ByteBuf start, Codec<T> codec) {
    boolean intact = start.getInt(0) == Checksums.of(start, 4, start.capacity() - 4);
    return intact ? new Frame(start).head(codec) : null;
  }

  public int length() {
    return bytes.capacity();
  }

  public int valuesOffset() {
    return HEADER_BYTES + bytes.getInt(4);
  }

  public <T> T head(Codec<T> codec) {
    return codec.decode(bytes.slice(HEADER_BYTES, bytes.getInt(4)));
  }

  public boolean valuesIntact() {
    return bytes.getInt(12) == Checksums.of(bytes, valuesOffset(), bytes.getInt(8));
  }

  int crc() {
    return bytes.getInt(0);
  }
}
