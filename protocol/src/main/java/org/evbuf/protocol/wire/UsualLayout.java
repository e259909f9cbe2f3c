package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;

/** The layout of a component that is marked {@link Usually}. */
record UsualLayout(Layout plain, Field constant) implements Layout {
  /** The plain layout is all of it, unless the component is marked. */
  static Layout around(Layout plain, RecordComponent component) throws NoSuchFieldException {
    Usually usually = component.getAnnotation(Usually.class);
    if (usually == null) {
      return plain;
    }
    Field constant = component.getDeclaringRecord().getDeclaredField(usually.value());
    constant.setAccessible(true);
    return new UsualLayout(plain, constant);
  }

  @Override
  public int size(Object value) {
    return value.equals(usual()) ? 1 : 1 + plain.size(value);
  }

  @Override
  public void write(ByteBuf out, Object value, Splicer splicer) {
    boolean differs = !value.equals(usual());
    out.writeBoolean(differs);
    if (differs) {
      plain.write(out, value, splicer);
    }
  }

  @Override
  public Object read(ByteBuf in) {
    return in.readBoolean() ? plain.read(in) : usual();
  }

  /** Read late, since a record may be laid out while its class is being initialised. */
  private Object usual() {
    try {
      return constant.get(null);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + constant, e);
    }
  }
}
