package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
 * <p>A codec writes one {@link Release level}: the lowest of this release, unless it was got from
 * {@link #at}. A <i>unit</i> is a value that is sent or stored by itself. It begins with a byte
 * that names its level, and is read at that one. Any other value is read at its codec's level. A
 * {@link Leveled} unit is written at its own, and {@code at} sets the highest that it may have.
 *
 * <p>A decoded {@code ByteBuf} is a slice of the input, valid only as long as the input is. Codecs
 * are immutable and may be shared between threads.
 */
public final class Codec<T> {
  /**
   * A unit's first byte is this plus its level. Before levels, units began with no negative byte
   * but the marks of {@link FormerComponents}, which are greater.
   */
  private static final int LEVEL_ZERO = Byte.MIN_VALUE;

  private final Class<T> type;
  private final boolean unit;
  private final boolean leveled;
  private final Release release;
  private final int level;
  private final Layout layout;

  /** This one and its kin, from {@link Release#NO_LEVEL} up, as stored data may be of any. */
  private final List<Codec<T>> byLevel;

  private Codec(Class<T> type, boolean unit, Release release, int level, List<Codec<T>> byLevel) {
    this.type = type;
    this.unit = unit;
    this.leveled = Leveled.class.isAssignableFrom(type);
    this.release = release;
    this.level = level;
    this.layout = Layouts.at(level).of(type);
    this.byLevel = byLevel;
  }

  public static <T> Codec<T> of(Class<T> type) {
    return of(type, false, Release.OWN);
  }

  public static <T> Codec<T> ofUnit(Class<T> type) {
    return ofUnit(type, Release.OWN);
  }

  /** As another release would have it. */
  public static <T> Codec<T> ofUnit(Class<T> type, Release release) {
    return of(type, true, release);
  }

  private static <T> Codec<T> of(Class<T> type, boolean unit, Release release) {
    List<Codec<T>> byLevel = new ArrayList<>();
    for (int level = Release.NO_LEVEL; level <= release.highestLevel(); level++) {
      byLevel.add(new Codec<>(type, unit, release, level, byLevel));
    }
    Codec<T> any = byLevel.get(0);
    return any.at(any.leveled ? release.highestLevel() : release.lowestLevel());
  }

  /** The codec of a level, which must not be later than the release. */
  public Codec<T> at(int level) {
    if (level > release.highestLevel()) {
      throw new IllegalArgumentException("release " + release + " lacks level " + level);
    }
    return byLevel.get(level - Release.NO_LEVEL);
  }

  public Class<T> type() {
    return type;
  }

  public boolean isOfUnit() {
    return unit;
  }

  /** The level of a unit that begins with this byte. */
  public static int levelOf(byte first) {
    return namesLevel(first) ? first - LEVEL_ZERO : Release.NO_LEVEL;
  }

  /** Whether a unit that begins with this byte was written since there are levels. */
  public static boolean namesLevel(byte first) {
    return first >= markOf(Release.FIRST_LEVEL) && first < -Release.FIRST_LEVEL;
  }

  /** The first byte of a unit of this level. */
  static byte markOf(int level) {
    return (byte) (LEVEL_ZERO + level);
  }

  /** The exact number of bytes that {@link #write} adds. Both throw {@link LevelException}. */
  public int size(T value) {
    return (unit ? 1 : 0) + writerOf(value).layout.size(value);
  }

  /** Whether this level has a form for the value. */
  public boolean canWrite(T value) {
    try {
      return size(value) >= 0;
    } catch (LevelException newer) {
      return false;
    }
  }

  private Codec<T> writerOf(T value) {
    int own = leveled ? ((Leveled) value).level() : level;
    if (own > level) {
      throw new LevelException("this " + type.getSimpleName(), own, level);
    }
    return own == level ? this : at(own);
  }

  public void write(ByteBuf out, T value) {
    write(out, value, Splicer.COPYING);
  }

  public void write(ByteBuf out, T value, Splicer splicer) {
    Codec<T> writer = writerOf(value);
    writer.layout.write(unit ? out.writeByte(markOf(writer.level)) : out, value, splicer);
  }

  public byte[] encode(T value) {
    byte[] bytes = new byte[size(value)];
    write(Unpooled.wrappedBuffer(bytes).clear(), value);
    return bytes;
  }

  /** A hash that is the same in every process, which a record's own need not be. */
  public int digest(T value) {
    return Arrays.hashCode(encode(value));
  }

  /** Reads one value and leaves {@code in} after it. Throws only {@link MalformedException}. */
  public T read(ByteBuf in) {
    try {
      return type.cast((unit ? readLevel(in) : this).layout.read(in));
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedException("malformed " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  private Codec<T> readLevel(ByteBuf in) {
    byte first = in.getByte(in.readerIndex());
    if (namesLevel(first)) {
      in.skipBytes(1);
    }
    return at(levelOf(first));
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
