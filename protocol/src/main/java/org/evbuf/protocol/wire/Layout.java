package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** How the values of one Java type are laid out in bytes. */
interface Layout {
  int size(Object value);

  void write(ByteBuf out, Object value, Splicer splicer);

  Object read(ByteBuf in);

  /** What a component reads as at a level that lacks it. For most, that is what zeros read as. */
  default Object blank() {
    return read(Unpooled.wrappedBuffer(new byte[Long.BYTES]));
  }

  /** For a record's constructor that threw. */
  static MalformedException refused(Throwable cause, String record) {
    return new MalformedException(record + " refused: " + cause, cause);
  }
}
