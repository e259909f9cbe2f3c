package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;

/** The layout of a record that is {@link Convertible}. */
record ConvertingLayout(Layout plain, int level) implements Layout {
  /** The plain layout is all of it for any other record. */
  static Layout around(Layout plain, Class<?> type, int level) {
    return Convertible.class.isAssignableFrom(type) ? new ConvertingLayout(plain, level) : plain;
  }

  @Override
  public int size(Object value) {
    return plain.size(value);
  }

  @Override
  public void write(ByteBuf out, Object value, Splicer splicer) {
    plain.write(out, ((Convertible<?>) value).at(level), splicer);
  }

  @Override
  public Object read(ByteBuf in) {
    return plain.read(in);
  }

  @Override
  public Object blank() {
    return plain.blank();
  }
}
