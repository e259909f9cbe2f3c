package org.evbuf.protocol;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.evbuf.protocol.wire.MalformedException;

/** A view of the rows of {@link Fragments}. */
public final class FragmentTable {
  public static final int ROW_BYTES = 22;

  private final ByteBuffer rows;

  public FragmentTable(byte[] table) {
    if (table.length % ROW_BYTES != 0) {
      throw new MalformedException("a fragment table ends inside a row");
    }
    rows = ByteBuffer.wrap(table);
  }

  public static void addRow(ByteBuf table, long event, int subdetector, int length, long hash) {
    table.writeLong(event).writeShort(subdetector).writeInt(length).writeLong(hash);
  }

  public int count() {
    return rows.capacity() / ROW_BYTES;
  }

  public long event(int row) {
    return rows.getLong(row * ROW_BYTES);
  }

  public int subdetector(int row) {
    return rows.getChar(row * ROW_BYTES + 8);
  }

  public int length(int row) {
    return rows.getInt(row * ROW_BYTES + 10);
  }

  public long hash(int row) {
    return rows.getLong(row * ROW_BYTES + 14);
  }

  public long valueBytes() {
    long bytes = 0;
    for (int row = 0; row < count(); row++) {
      bytes += Integer.toUnsignedLong(length(row));
    }
    return bytes;
  }
}
