package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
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
 *
 * @param start where in {@code buffer} it begins
 */
public record Frame(ByteBuf buffer, int start) {
  public static final int HEADER_BYTES = 16;

  /** The record at {@code index}, if its head is intact and all of it lies before {@code end}. */
  public static @Nullable Frame at(ByteBuf buffer, int index, int end) {
    if (end - index < HEADER_BYTES) {
      return null;
    }
    long headEnd = end - buffer.getUnsignedInt(index + 8);
    return headEnd < index ? null : withHeadAt(buffer, index, (int) headEnd);
  }

  /** The record at {@code index}, if its head is intact. Its values may be cut off. */
  public static @Nullable Frame withHeadAt(ByteBuf buffer, int index, int end) {
    if (end - index < HEADER_BYTES) {
      return null;
    }
    long valuesOffset = HEADER_BYTES + buffer.getUnsignedInt(index + 4);
    boolean intact =
        valuesOffset <= end - index
            && (buffer instanceof CheckedBytes.Frames
                || buffer.getInt(index) == Checksums.of(buffer, index + 4, (int) valuesOffset - 4));
    return intact ? new Frame(buffer, index) : null;
  }

  /** The records that lie end to end in each span. Throws {@link MalformedException}. */
  public static List<Frame> allIn(List<ByteBuf> spans) {
    List<Frame> frames = new ArrayList<>();
    for (ByteBuf span : spans) {
      for (int index = 0; index < span.readableBytes(); ) {
        Frame frame = at(span, index, span.readableBytes());
        if (frame == null) {
          throw new MalformedException("an entry was damaged on its way");
        }
        frames.add(frame);
        index += frame.length();
      }
    }
    return frames;
  }

  /** Adds a record to what has been written to {@code out}. */
  public static <T> Frame write(ByteBuf out, Codec<T> codec, T head, ByteBuf values) {
    int start = out.writerIndex();
    codec.write(out.writerIndex(start + HEADER_BYTES), head);
    int valuesStart = out.writerIndex();
    int valueBytes = values.readableBytes();
    out.writeBytes(values, values.readerIndex(), valueBytes);
    out.setInt(start + 4, valuesStart - start - HEADER_BYTES).setInt(start + 8, valueBytes);
    out.setInt(start + 12, CheckedBytes.crcOf(values));
    out.setInt(start, Checksums.of(out, start + 4, valuesStart - start - 4));
    return new Frame(out, start);
  }

  public int length() {
    return valuesOffset() + valueBytes();
  }

  public int valuesOffset() {
    return HEADER_BYTES + buffer.getInt(start + 4);
  }

  private int valueBytes() {
    return buffer.getInt(start + 8);
  }

  public <T> T head(Codec<T> codec) {
    return codec.decode(buffer.slice(start + HEADER_BYTES, buffer.getInt(start + 4)));
  }

  /** That of its head. */
  public int level() {
    return Codec.levelOf(buffer.getByte(start + HEADER_BYTES));
  }

  public boolean valuesIntact() {
    return buffer instanceof CheckedBytes.Frames
        || buffer.getInt(start + 12) == Checksums.of(buffer, start + valuesOffset(), valueBytes());
  }

  /** It covers the head and the values' CRC, so it tells this record from another intact one. */
  public int crc() {
    return buffer.getInt(start);
  }
}
