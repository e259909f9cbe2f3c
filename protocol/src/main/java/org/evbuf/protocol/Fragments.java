package org.evbuf.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.evbuf.protocol.wire.MalformedException;

/**
 * Fragments of one run, as a table and their values end to end, so that a batch needs no object per
 * fragment.
 *
 * <pre>
 * row: event u64 | subdetector u16 | trigger type u8 | length u24 | XXH3-64 of the value
 * </pre>
 */
public record Fragments(byte[] table, ByteBuf values) {
  public static final Fragments NONE = new Fragments(new byte[0], Unpooled.EMPTY_BUFFER);

  public Fragments {
    if (new FragmentTable(table).valueBytes() != values.readableBytes()) {
      throw new MalformedException("a fragment table disagrees with the size of its values");
    }
  }

  public FragmentTable rows() {
    return new FragmentTable(table);
  }
}
