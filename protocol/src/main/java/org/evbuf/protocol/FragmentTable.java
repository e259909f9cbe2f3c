package org.evbuf.protocol;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.evbuf.protocol.wire.MalformedException;

/**
 * A view of the rows of {@link Fragments}. What only some tables have lies beside them in a column
 * of its own, so that the others pay nothing for it.
 */
public final class FragmentTable {
  public static final int ROW_BYTES = 22;

  /** No value has this fingerprint. */
  public static final long NO_FINGERPRINT = 0;

  private static final long[] NO_COLUMN = {};

  private static final int SUBDETECTOR_AT = 8;
  private static final int LENGTH_AT = 10;
  private static final int TYPE_SHIFT = 24;
  private static final int HAS_CRC = 1 << 23;
  private static final int CHECKSUM_AT = 14;

  private static final VarHandle CHAR = bigEndian(char[].class);
  private static final VarHandle INT = bigEndian(int[].class);
  private static final VarHandle LONG = bigEndian(long[].class);

  private final byte[] rows;
  private final int offset;
  private final int count;
  private final long[] fingerprints;

  public FragmentTable(byte[] table) {
    this(table, 0, table.length);
  }

  /** A table that lies within a larger array. */
  public FragmentTable(byte[] bytes, int offset, int length) {
    this(bytes, offset, length, NO_COLUMN);
  }

  private FragmentTable(byte[] bytes, int offset, int length, long[] fingerprints) {
    if (length % ROW_BYTES != 0) {
      throw new MalformedException("a fragment table ends inside a row");
    }
    rows = bytes;
    this.offset = offset;
    count = length / ROW_BYTES;
    this.fingerprints = fingerprints;
  }

  /** The column is empty, or has one for each row. Only nodes have fingerprints. */
  public FragmentTable withFingerprints(long[] column) {
    if (column.length != 0 && column.length != count) {
      throw new MalformedException(column.length + " fingerprints for " + count + " rows");
    }
    return new FragmentTable(rows, offset, count * ROW_BYTES, column);
  }

  private static VarHandle bigEndian(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.BIG_ENDIAN);
  }

  public static void addRow(ByteBuf table, long event, int subdetector, int length, long hash) {
    addRow(table, event, subdetector, length, Checksum.ofHash(hash));
  }

  public static void addRow(
      ByteBuf table, long event, int subdetector, int length, Checksum checksum) {
    byte[] row = new byte[ROW_BYTES];
    setRow(row, 0, event, subdetector, TriggerTypes.UNTYPED, length, checksum);
    table.writeBytes(row);
  }

  /** Quicker than {@link #addRow}, where the number of rows is known. */
  public static void setRow(
      byte[] table, int row, long event, int subdetector, int length, long hash) {
    setRow(table, row, event, subdetector, TriggerTypes.UNTYPED, length, hash);
  }

  /** Only the rows of puts have a {@link TriggerTypes type}. */
  public static void setRow(
      byte[] table, int row, long event, int subdetector, int type, int length, long hash) {
    setRow(table, row, event, subdetector, type, length, Checksum.ofHash(hash));
  }

  public static void setRow(
      byte[] table, int row, long event, int subdetector, int type, int length, Checksum checksum) {
    int at = ROW_BYTES * row;
    LONG.set(table, at, event);
    CHAR.set(table, at + SUBDETECTOR_AT, (char) subdetector);
    INT.set(table, at + LENGTH_AT, type << TYPE_SHIFT | (checksum.hasCrc() ? HAS_CRC : 0) | length);
    LONG.set(table, at + CHECKSUM_AT, checksum.bits());
  }

  public int count() {
    return count;
  }

  public long event(int row) {
    return (long) LONG.get(rows, offset + row * ROW_BYTES);
  }

  public int subdetector(int row) {
    return (char) CHAR.get(rows, offset + row * ROW_BYTES + SUBDETECTOR_AT);
  }

  public int length(int row) {
    return lengthWord(row) & (HAS_CRC - 1);
  }

  private int lengthWord(int row) {
    return (int) INT.get(rows, offset + row * ROW_BYTES + LENGTH_AT);
  }

  public int type(int row) {
    return Byte.toUnsignedInt(rows[offset + row * ROW_BYTES + LENGTH_AT]);
  }

  public boolean hasCrc(int row) {
    return (lengthWord(row) & HAS_CRC) != 0;
  }

  public Checksum checksum(int row) {
    return new Checksum(hash(row), hasCrc(row));
  }

  /** The bits of its {@link #checksum}. */
  public long hash(int row) {
    return (long) LONG.get(rows, offset + row * ROW_BYTES + CHECKSUM_AT);
  }

  public long fingerprint(int row) {
    return fingerprints.length == 0 ? NO_FINGERPRINT : fingerprints[row];
  }

  public long valueBytes() {
    long bytes = 0;
    for (int row = 0; row < count(); row++) {
      bytes += length(row);
    }
    return bytes;
  }
}
