package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/**
 * The binary form of a record, or of a sealed interface of records, on the wire and on disk.
 *
 * <pre>
 * boolean, enum                     1 byte (an enum's ordinal, so only append constants)
 * int, long                         4 and 8 bytes, big-endian
 * String, ByteBuf, arrays, List     a 4-byte count, then the elements (strings in UTF-8)
 * List that is {@link Packed}       a 4-byte length with its bits inverted, then its own form
 * Optional                          a boolean, then the value if there is one
 * value that is {@link Usually}     a boolean, then the value if it is not the usual one
 * record                            its components in order
 * record that has changed           1 byte (see {@link FormerComponents}), then its components
 * sealed interface                  the record's {@link Tag} in 1 byte, then the record
 * </pre>
 *
 * <p>A decoded {@code ByteBuf} is a slice of the input, valid only as long as the input is. Codecs
 * are immutable and may be shared between threads.
 */
public final class Codec<T> {
  private final Class<T> type;
  private final Layout layout;

  private Codec(Class<T> type) {
    this.type = type;
    this.layout = Layouts.of(type);
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type);
  }

  /** The exact number of bytes that {@link #write} adds. */
  public int size(T value) {
    return layout.size(value);
  }

  public void write(ByteBuf out, T value) {
    write(out, value, Splicer.COPYING);
  }

  public void write(ByteBuf out, T value, Splicer splicer) {
    layout.write(out, value, splicer);
  }

  public byte[] encode(T value) {
    byte[] bytes = new byte[size(value)];
    write(Unpooled.wrappedBuffer(bytes).clear(), value);
    return bytes;
  }

  /** Reads one value and leaves {@code in} after it. Throws only {@link MalformedException}. */
  public T read(ByteBuf in) {
    try {
      return type.cast(layout.read(in));
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedException("malformed " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  /** Reads a value that must fill {@code in}. */
  public T decode(ByteBuf in) {
    T value = read(in);
    if (in.isReadable()) {
      throw new MalformedException(in.readableBytes() + " bytes follow a " + type.getSimpleName());
    }
    return value;
  }

  public T decode(byte[] bytes) {
    return decode(Unpooled.wrappedBuffer(bytes));
  }
}
