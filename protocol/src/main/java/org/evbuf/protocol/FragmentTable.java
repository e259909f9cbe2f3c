package org.evbuf.protocol;

import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.evbuf.protocol.wire.MalformedException;

/** A view of the rows of {@link Fragments}. */
public final class FragmentTable {
  public static final int ROW_BYTES = 22;

  private static final VarHandle CHAR = bigEndian(char[].class);
  private static final VarHandle INT = bigEndian(int[].class);
  private static final VarHandle LONG = bigEndian(long[].class);

  private final byte[] rows;

  public FragmentTable(byte[] table) {
    if (table.length % ROW_BYTES != 0) {
      throw new MalformedException("a fragment table ends inside a row");
    }
    rows = table;
  }

  private static VarHandle bigEndian(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.BIG_ENDIAN);
  }

  public static void addRow(ByteBuf table, long event, int subdetector, int length, long hash) {
    table.writeLong(event).writeShort(subdetector).writeInt(length).writeLong(hash);
  }

  public int count() {
    return rows.length / ROW_BYTES;
  }

  public long event(int row) {
    return (long) LONG.get(rows, row * ROW_BYTES);
  }

  public int subdetector(int row) {
    return (char) CHAR.get(rows, row * ROW_BYTES + 8);
  }

  public int length(int row) {
    return (int) INT.get(rows, row * ROW_BYTES + 10);
  }

  public long hash(int row) {
    return (long) LONG.get(rows, row * ROW_BYTES + 14);
  }

  public long valueBytes() {
    long bytes = 0;
    for (int row = 0; row < count(); row++) {
      bytes += Integer.toUnsignedLong(length(row));
    }
    return bytes;
  }
}
