package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;

/** How the values of one Java type are laid out in bytes. */
interface Layout {
  int size(Object value);

  void write(ByteBuf out, Object value, Splicer splicer);

  Object read(ByteBuf in);

  /** For a record's constructor that threw. */
  static MalformedException refused(Throwable cause, String record) {
    return new MalformedException(record + " refused: " + cause, cause);
  }
}
