package org.evbuf.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.evbuf.protocol.wire.AtMost;
import org.evbuf.protocol.wire.Convertible;
import org.evbuf.protocol.wire.MalformedException;

/**
 * Fragments of one run, as a table and their values end to end, so that a batch needs no object per
 * fragment.
 *
 * <pre>
 * row: event u64 | subdetector u16 | trigger type u8 | has a CRC u1 | length u23 | checksum u64
 * </pre>
 */
public record Fragments(
    @AtMost(Limits.MAX_TABLE_BYTES) byte[] table, @AtMost(Limits.MAX_BATCH_BYTES) ByteBuf values)
    implements Convertible<Fragments> {
  public static final Fragments NONE = new Fragments(new byte[0], Unpooled.EMPTY_BUFFER);

  public Fragments {
    if (new FragmentTable(table).valueBytes() != values.readableBytes()) {
      throw new MalformedException("a fragment table disagrees with the size of its values");
    }
  }

  public FragmentTable rows() {
    return new FragmentTable(table);
  }

  /** With each {@link Checksum} in that level's form, which costs a pass over those that aren't. */
  @Override
  public Fragments at(int level) {
    boolean withCrc = level >= Checksum.CRC_LEVEL;
    FragmentTable rows = rows();
    int first = 0;
    while (first < rows.count() && rows.hasCrc(first) == withCrc) {
      first++;
    }
    if (first == rows.count()) {
      return this;
    }
    FragmentHasher hasher = new FragmentHasher();
    byte[] converted = table.clone();
    for (int row = 0, at = values.readerIndex(); row < rows.count(); at += rows.length(row++)) {
      if (rows.hasCrc(row) != withCrc) {
        int length = rows.length(row);
        Checksum other = hasher.converted(rows.checksum(row), values, at, length);
        FragmentTable.setRow(
            converted, row, rows.event(row), rows.subdetector(row), rows.type(row), length, other);
      }
    }
    return new Fragments(converted, values);
  }
}
